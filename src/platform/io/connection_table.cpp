#include "platform/io/connection_table.h"

#include <algorithm>

#include "base/core/limits.h"
#include "platform/io/authorizer.h"

namespace framealign::io {
namespace {

// Weights are in plain bytes, and a megabyte takes about half a millisecond. Waking a thread for little costs more than
// it saves.
constexpr size_t kHeavyWrite = size_t{2} << 20;
constexpr size_t kWorthAThread = size_t{512} << 10;  // of one link or several
constexpr size_t kLightWrite = size_t{64} << 10;

constexpr size_t kReadWeight = size_t{8} << 20;  // that the loop takes on itself; each helper gets as much
constexpr Duration kCoreCountInterval = 100ms;

// Links share what can be written in this time. So when the CPU is what runs short, each link is still served often,
// and the backlog forms in its queue, where its sender sees it just as it would a full wire.
constexpr Duration kLongestWriting = 35ms;
constexpr size_t kLeastBytesForALink = size_t{240} << 10;  // less would cost far more for each byte
constexpr size_t kMostBytesForALink = size_t{4} << 20;
constexpr double kRememberedBytes = 64e6;

constexpr Duration kPromptTime = 100ms;  // covers a heavy encoder's next frames
// Past this, even a refusal is not worth its descriptor.
constexpr size_t kMaxConnectionsWithRefused = kMaxConnectionsPerNode + 1024;

class ConnectionLink final : public Link {
 public:
  ConnectionLink(Loop& loop, std::shared_ptr<Connection> connection)
      : loop_(loop), connection_(std::move(connection)) {}
  ConnectionLink(const ConnectionLink&) = delete;
  ConnectionLink& operator=(const ConnectionLink&) = delete;
  ~ConnectionLink() override { connection_->release(); }

  void send(uint8_t type, ByteView body, Bytes payload) override { connection_->send(type, body, std::move(payload)); }
  void discard_unsent() override { connection_->discard(); }
  size_t queued_bytes() const override { return connection_->queued_bytes(); }
  LinkFacts facts() const override { return connection_->facts(); }
  void limit_rate(std::optional<double> bytes_per_second) override { connection_->limit_rate(bytes_per_second); }
  const Identity& peer() const override { return connection_->peer(); }
  std::string peer_address() const override { return connection_->peer_address(); }
  void read_promptly() override { no_gathering_ = loop_.forbid_gathering(); }
  void read_every(Duration period) override { connection_->read_every(period); }
  void limit_messages(size_t bytes) override { connection_->limit_messages(bytes); }

 private:
  Loop& loop_;
  std::shared_ptr<Connection> connection_;
  std::shared_ptr<const void> no_gathering_;
};

}  // namespace

ConnectionTable::ConnectionTable(Loop& loop, Authorizer* authorizer, const HostOptions& options)
    : loop_(loop),
      authorizer_(authorizer),
      punctual_(options.punctual),
      workers_(options.worker_threads),
      cores_counted_at_(loop.turn_began()) {}

ConnectionTable::~ConnectionTable() {
  workers_.finish();
  for (const Shared& connection : std::exchange(connections_, {})) connection->abandon();
}

const TlsContext* ConnectionTable::tls() const { return authorizer_ != nullptr ? &authorizer_->tls() : nullptr; }

ConnectionTable::Shared ConnectionTable::add() {
  return *connections_.insert(std::make_shared<Connection>(*this)).first;
}

std::unique_ptr<Link> ConnectionTable::connect(const Address& to, Link::Handler& handler) {
  const Shared connection = add();
  connection->set_handler(&handler);
  dialed_.insert(connection.get());
  connection->dial(to);
  return std::make_unique<ConnectionLink>(loop_, connection);
}

std::optional<std::string> ConnectionTable::reason_to_refuse(const Channel& channel) const {
  // Or those who fill the process could not be revoked. Each key still has its own limit.
  const bool keeps_order = channel.peer_key && (channel.peer.role == Role::admin || channel.peer.role == Role::node);
  if (accepted() >= kMaxConnectionsPerNode && !keeps_order) {
    return fmt::format("this process already has {} connections, which is the limit", kMaxConnectionsPerNode);
  }
  return reason_to_distrust(channel);
}

std::optional<std::string> ConnectionTable::reason_to_distrust(const Channel& channel) const {
  return channel.peer_key ? authorizer_->reason_to_refuse(*channel.peer_key, channel.peer.key_name) : std::nullopt;
}

void ConnectionTable::admit(Channel channel, const Listener::Accept& accept) {
  if (const auto reason = reason_to_refuse(channel)) {
    refuse(std::move(channel), *reason);
    return;
  }
  const Shared connection = add();
  connection->open(std::move(channel));
  auto link = std::make_unique<ConnectionLink>(loop_, connection);
  const Listener::Accept hand_over = accept;  // it may destroy its own listener
  connection->set_handler(hand_over(std::move(link)));
}

void ConnectionTable::refuse(Channel channel, const std::string& reason) {
  loop_.count("connection_refused");
  loop_.log(Severity::debug, fmt::format("refused {}: {}", channel.peer_address, reason));
  if (accepted() >= kMaxConnectionsWithRefused) return;
  channel.peer = {};  // so that the authorizer tells it nothing
  channel.peer_key.reset();
  const Shared connection = add();
  connection->open(std::move(channel));
  connection->refuse(reason);
}

MachineTime ConnectionTable::next_work() const {
  if (!to_read_.empty() || !to_write_.empty()) return MachineTime::min();
  return to_read_later_.empty() ? MachineTime::max() : to_read_later_.begin()->first;
}

void ConnectionTable::read_all() {
  in_step_.swap(to_read_);
  while (!to_read_later_.empty() && to_read_later_.begin()->first <= loop_.turn_began()) {
    std::ranges::move(to_read_later_.extract(to_read_later_.begin()).mapped(), std::back_inserter(in_step_));
  }
  std::erase_if(in_step_, [](const Shared& connection) { return !connection->begin_reading(); });
  if (in_step_.empty()) return;
  const bool by_the_clock = std::ranges::all_of(in_step_, &Connection::read_by_the_clock);
  size_t weight = 0;
  for (const Shared& connection : in_step_) weight += connection->read_weight();
  const size_t helpers = std::min({weight / kReadWeight, size_t{workers_.size()}, in_step_.size() - 1});
  if (helpers > 0) workers_.share(in_step_.size(), helpers, [this](size_t index) { in_step_[index]->read(nullptr); });
  for (const Shared& connection : in_step_) {
    if (punctual_ && &connection != &in_step_.front() && loop_.timer_fell_due()) {
      to_read_.push_back(connection);
      continue;
    }
    if (helpers == 0) connection->read(punctual_ || connection->read_by_the_clock() ? &inbox_ : nullptr);
    connection->finish_reading();
  }
  // A pause would hold up a sender that has little room, as on a local socket.
  const bool heavy =
      std::ranges::any_of(in_step_, punctual_ ? &Connection::is_amid_a_large_message : &Connection::read_much);
  if (std::ranges::any_of(in_step_, &Connection::held_up_its_sender)) prompt_until_ = loop_.turn_began() + kPromptTime;
  if (!by_the_clock && !heavy && loop_.turn_began() >= prompt_until_) loop_.note_traffic();
  in_step_.clear();
}

size_t ConnectionTable::bytes_for_each_link() const {
  const auto is_busy = [](const Shared& connection) { return connection->queued_bytes() >= kLightWrite; };
  const size_t links = writing_elsewhere_ + static_cast<size_t>(std::ranges::count_if(in_step_, is_busy));
  const auto by_a_thread = static_cast<size_t>(to_seconds(kLongestWriting) / seconds_per_byte_);
  const size_t share = by_a_thread * (workers_.size() + 1) / std::max<size_t>(links, 1);
  return std::clamp(share, kLeastBytesForALink, kMostBytesForALink);
}

void ConnectionTable::write_all() {
  if (to_write_.empty()) return;
  in_step_.swap(to_write_);
  const MachineTime now = loop_.turn_began();
  if (now >= cores_counted_at_ + kCoreCountInterval) {
    cores_counted_at_ = now;
    workers_.leave_a_core_for_the_caller();
    if (!loop_.may_gather()) workers_.start_all();
  }
  const size_t most_bytes = bytes_for_each_link();
  std::vector<Shared> batch;
  size_t batch_weight = 0;
  for (const Shared& connection : in_step_) {
    if (!connection->begin_writing(most_bytes)) continue;
    if (punctual_) loop_.note_traffic();
    const size_t weight = connection->write_weight();
    if (!is_for_another_thread(weight)) {
      write_here(*connection);
      continue;
    }
    batch.push_back(connection);
    batch_weight += weight;
    if (batch_weight < kWorthAThread) continue;
    write_elsewhere(std::exchange(batch, {}));
    batch_weight = 0;
  }
  for (const Shared& connection : batch) write_here(*connection);
  in_step_.clear();
}

// Only the loop can read and answer, so a busy one keeps just the light writes, which are mostly such answers.
bool ConnectionTable::is_for_another_thread(size_t weight) const {
  return workers_.size() > 0 && weight >= kLightWrite && (weight >= kHeavyWrite || loop_.overworked());
}

void ConnectionTable::write_here(Connection& connection) {
  const bool timed = connection.write_weight() >= kLightWrite;
  const Duration began = timed ? raw_now() : 0ns;
  const auto bytes = static_cast<double>(connection.write());
  if (timed) seconds_per_byte_ += (to_seconds(raw_now() - began) - bytes * seconds_per_byte_) / kRememberedBytes;
  connection.finish_writing();
}

void ConnectionTable::write_elsewhere(std::vector<Shared> batch) {
  writing_elsewhere_ += batch.size();
  workers_.hand_off([this, batch = std::move(batch)]() mutable {
    for (const Shared& connection : batch) connection->write();
    loop_.post([this, batch = std::move(batch)] {
      writing_elsewhere_ -= batch.size();
      for (const Shared& connection : batch) connection->finish_writing();
    });
  });
}

bool ConnectionTable::has_unsent() const {
  return std::ranges::any_of(connections_, [](const Shared& connection) { return connection->queued_bytes() > 0; });
}

void ConnectionTable::on_opened(Connection& connection) {
  if (authorizer_ != nullptr) authorizer_->on_opened(connection);
}

void ConnectionTable::on_closed(const Shared& connection) {
  if (authorizer_ != nullptr) authorizer_->on_closed(*connection);
  dialed_.erase(connection.get());
  connections_.erase(connection);
}

bool ConnectionTable::intercept(Connection& connection, const Message& message) {
  return authorizer_ != nullptr && authorizer_->intercept(connection, message);
}

}  // namespace framealign::io
