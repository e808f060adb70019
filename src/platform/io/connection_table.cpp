#include "platform/io/connection_table.h"

#include <algorithm>

#include "base/core/limits.h"
#include "platform/io/authorizer.h"

namespace framealign::io {
namespace {

constexpr Duration kLongestHelp = 2ms;  // from the start of a turn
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
  void set_urgency(std::optional<Urgency> urgency) override {
    if (urgency) loop_.note_deadline(urgency->due);
  }
  void read_every(Duration period) override { connection_->read_every(period); }
  void limit_messages(size_t bytes) override { connection_->limit_messages(bytes); }
  std::unique_ptr<PacketPort> open_lane(uint64_t id, PacketPort::Handler& handler) override {
    return connection_->open_lane(id, handler);
  }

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
      has_threads_(options.worker_threads > 0),
      shares_input_(options.huge_heap_bytes > 0),
      workers_(options.worker_threads),
      lanes_(loop, workers_, options),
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
  if (!to_read_.empty() || !to_write_.empty() || could_help_) return MachineTime::min();
  return std::min(lanes_.next_work(), to_read_later_.empty() ? MachineTime::max() : to_read_later_.begin()->first);
}

// Lanes come last, so that an agent's new frames take its reports along.
void ConnectionTable::read_all() {
  read_connections();
  lanes_.read_all();
}

void ConnectionTable::read_connections() {
  in_step_.swap(to_read_);
  while (!to_read_later_.empty() && to_read_later_.begin()->first <= loop_.turn_began()) {
    std::ranges::move(to_read_later_.extract(to_read_later_.begin()).mapped(), std::back_inserter(in_step_));
  }
  std::erase_if(in_step_, [](const Shared& connection) { return connection->is_reading(); });
  if (in_step_.empty()) return;

  const bool by_the_clock = std::ranges::all_of(in_step_, &Connection::read_by_the_clock);
  shares_input_ |= punctual_ || std::ranges::any_of(in_step_, &Connection::read_by_the_clock);
  const size_t helpers = helpers_for_reading();
  helpers > 0 ? read_with(helpers) : read_here();
  std::erase_if(in_step_, [](const Shared& connection) { return connection->is_reading(); });
  // A pause would hold up a sender that has little room, as on a local socket.
  const bool heavy =
      std::ranges::any_of(in_step_, punctual_ ? &Connection::is_amid_a_large_message : &Connection::read_much);
  if (std::ranges::any_of(in_step_, &Connection::held_up_its_sender)) prompt_until_ = loop_.turn_began() + kPromptTime;
  if (!by_the_clock && !heavy && loop_.turn_began() >= prompt_until_) loop_.note_traffic();
  in_step_.clear();
}

size_t ConnectionTable::helpers_for_reading() const {
  if (workers_.size() == 0) return 0;
  size_t weight = 0;
  for (const Shared& connection : in_step_) weight += connection->read_weight();
  return workers_.helpers_for(in_step_.size(), weight, loop_.overworked());
}

void ConnectionTable::read_into(Inbox& inbox, Connection& connection) const {
  connection.read(punctual_ || connection.read_by_the_clock() ? &inbox : nullptr);
}

void ConnectionTable::read_on_the_loop(Connection& connection) {
  const Duration began = has_threads_ ? raw_now() : 0ns;
  read_into(inbox_, connection);
  if (has_threads_) time_in_sockets_ += raw_now() - began;
}

void ConnectionTable::read_here() {
  for (const Shared& connection : in_step_) {
    if (punctual_ && &connection != &in_step_.front() && loop_.timer_fell_due()) {
      to_read_.push_back(connection);
    } else if (connection->begin_reading()) {
      read_on_the_loop(*connection);
      connection->finish_reading();
    }
  }
}

// Helpers read ahead while the loop handles the messages. A connection stays in the table for as long as it is read.
void ConnectionTable::read_with(size_t helpers) {
  const auto readers = std::make_shared<std::vector<Connection*>>();
  for (const Shared& connection : in_step_) {
    if (connection->begin_reading()) readers->push_back(connection.get());
  }
  const auto read = [this, readers](size_t index) {
    thread_local Inbox helpers_inbox;
    Connection& connection = *(*readers)[index];
    WorkerPool::is_this_thread() ? read_into(helpers_inbox, connection) : read_on_the_loop(connection);
  };
  const auto finish = [readers](size_t index) { (*readers)[index]->shared_from_this()->finish_reading(); };
  const auto finish_late = [this, finish](size_t index) { loop_.post([=] { finish(index); }); };
  workers_.share(readers->size(), helpers, {read, finish, finish_late});
}

size_t ConnectionTable::bytes_for_each_link() const {
  const size_t links =
      writing_elsewhere_ + static_cast<size_t>(std::ranges::count_if(in_step_, &Connection::has_much_to_write));
  const auto by_a_thread = static_cast<size_t>(to_seconds(kLongestWriting) / seconds_per_byte_);
  const size_t share = by_a_thread * (workers_.size() + 1) / std::max<size_t>(links, 1);
  return std::clamp(share, kLeastBytesForALink, kMostBytesForALink);
}

void ConnectionTable::write_all() {
  lanes_.write_all();
  if (!to_write_.empty()) write_what_is_wanted();
  if (has_threads_) help_until(loop_.turn_began() + kLongestHelp);
}

void ConnectionTable::write_what_is_wanted() {
  in_step_.swap(to_write_);
  const MachineTime now = loop_.turn_began();
  if (now >= cores_counted_at_ + kCoreCountInterval) {
    cores_counted_at_ = now;
    workers_.leave_a_core_for_the_caller();
    if (!loop_.may_gather()) workers_.start_all();
  }
  const size_t most_bytes = bytes_for_each_link();
  std::erase_if(in_step_, [&](const Shared& connection) { return !connection->begin_writing(most_bytes); });
  if (punctual_ && !in_step_.empty()) loop_.note_traffic();
  if (shares_writing()) {
    write_elsewhere();
  } else {
    for (const Shared& connection : in_step_) write_here(*connection);
  }
  in_step_.clear();
}

bool ConnectionTable::shares_writing() const {
  if (workers_.size() == 0) return false;
  size_t weight = 0;
  for (const Shared& connection : in_step_) weight += connection->write_weight();
  // Threads that are at work already cost nothing to wake.
  return weight >= kHeavyTurn || (loop_.overworked() && (weight >= kWorthAThread / 4 || writing_elsewhere_ > 0));
}

void ConnectionTable::write_here(Connection& connection) {
  const bool is_large = connection.has_much_to_write();
  const Duration began = is_large || has_threads_ ? raw_now() : 0ns;
  const auto bytes = static_cast<double>(connection.write());
  const Duration took = is_large || has_threads_ ? raw_now() - began : 0ns;
  time_in_sockets_ += took;
  if (is_large) seconds_per_byte_ += (to_seconds(took) - bytes * seconds_per_byte_) / kRememberedBytes;
  connection.finish_writing();
}

// Light writes are mostly answers that somebody waits for, so they go first.
void ConnectionTable::write_elsewhere() {
  for (const bool are_light : {true, false}) {
    std::vector<Shared> batch;
    size_t weight = 0;
    const auto hand_off = [&] {
      auto job = job_for(std::exchange(batch, {}));
      are_light ? workers_.hand_off_first(job) : workers_.hand_off(std::move(job));
      weight = 0;
    };
    for (Shared& connection : in_step_) {
      if (!connection || (are_light && connection->has_much_to_write())) continue;
      weight += connection->write_weight();
      batch.push_back(std::exchange(connection, nullptr));
      if (weight >= kWorthAThread) hand_off();
    }
    if (!batch.empty()) hand_off();
  }
}

std::function<void()> ConnectionTable::job_for(std::vector<Shared> batch) {
  writing_elsewhere_ += batch.size();
  size_t bytes = 0;
  for (const Shared& connection : batch) bytes += connection->bytes_to_write();
  bytes_elsewhere_ += bytes;
  return [this, bytes, batch = std::move(batch)]() mutable {
    for (const Shared& connection : batch) connection->write();
    loop_.post([this, bytes, batch = std::move(batch)] {
      bytes_elsewhere_ -= bytes;
      writing_elsewhere_ -= batch.size();
      for (const Shared& connection : batch) connection->finish_writing();
    });
  };
}

// Where frames are large, the loop has little else to do, and its core would be wasted.
void ConnectionTable::help_until(MachineTime time) {
  const Duration began = raw_now();
  for (could_help_ = workers_.is_behind(); could_help_ && loop_.now() < time; could_help_ = workers_.is_behind())
    workers_.run_one_here();
  time_in_sockets_ += raw_now() - began;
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
