#include "platform/io/lane_table.h"

#include "platform/io/lane_port.h"

namespace framealign::io {
namespace {

constexpr size_t kWeightOfARead = kWeightOfACall / 2;  // which wakes nobody
constexpr size_t kWeightOfAByte = 2;
constexpr size_t kLightTrain = 4096;  // mostly reports, which should not wait

}  // namespace

std::unique_ptr<PacketPort> LaneTable::open(const LaneOrigin& origin, uint64_t id, PacketPort::Handler& handler) {
  if (!Ocb::available() || ports_.contains(static_cast<Id>(id))) return nullptr;
  auto port = std::make_unique<LanePort>(*this, origin, id, handler);
  ports_.emplace(static_cast<Id>(id), port.get());
  return port;
}

LanePort* LaneTable::find(Id lane) const {
  const auto port = ports_.find(lane);
  return port == ports_.end() ? nullptr : port->second;
}

bool LaneTable::take_stray(ByteView packet, const asio::ip::udp::endpoint& from, MachineTime arrived) {
  const std::optional<Id> lane = PacketSeal::lane_of(packet);
  LanePort* const port = lane ? find(*lane) : nullptr;
  return port != nullptr && port->take_stray(packet, from, arrived);
}

MachineTime LaneTable::next_work() const {
  if (ready_.has_any()) return MachineTime::min();
  return to_read_.empty() ? MachineTime::max() : to_read_.begin()->first;
}

void LaneTable::read_all() {
  due_.clear();
  ready_.take(due_);
  while (!to_read_.empty() && to_read_.begin()->first <= loop_.turn_began())
    std::ranges::copy(to_read_.extract(to_read_.begin()).mapped(), std::back_inserter(due_));
  if (due_.empty()) return;
  std::ranges::sort(due_);
  due_.erase(std::ranges::unique(due_).begin(), due_.end());
  const size_t helpers = helpers_for_reading();
  helpers > 0 ? read_with(helpers) : read_here();
}

size_t LaneTable::helpers_for_reading() const {
  if (workers_.size() == 0) return 0;
  size_t weight = 0;
  for (const Id lane : due_) {
    if (const LanePort* port = find(lane); port != nullptr && !port->is_lent())
      weight += kWeightOfARead + kWeightOfAByte * port->last_read_bytes();
  }
  return workers_.helpers_for(due_.size(), weight, loop_.overworked());
}

void LaneTable::read_here() {
  for (const Id lane : due_) {
    LanePort* const port = find(lane);
    if (port == nullptr) continue;
    if (punctual_ && lane != due_.front() && loop_.timer_fell_due()) {
      read_at(MachineTime::min(), lane);
    } else {
      port->read();
    }
  }
}

// Helpers read, open and put together the frames of some lanes, while the loop handles those of others.
void LaneTable::read_with(size_t helpers) {
  const auto loans = std::make_shared<std::vector<LanePort::Loan>>();
  loans->reserve(due_.size());
  std::erase_if(due_, [&](Id lane) {
    LanePort* const port = find(lane);
    std::optional<LanePort::Loan> loan = port == nullptr ? std::nullopt : port->lend_reading();
    if (loan) loans->push_back(std::move(*loan));
    return loan.has_value();
  });
  const auto read = [loans](size_t index) { (*loans)[index].read(); };
  const auto finish = [this, loans](size_t index) {
    if (LanePort* port = find((*loans)[index].lane); port != nullptr && port->is_lent()) port->finish_reading();
  };
  const auto finish_late = [this, finish](size_t index) { loop_.post([=] { finish(index); }); };
  workers_.share(loans->size(), helpers, {read, finish, finish_late});
  read_here();
}

// A call costs a busy loop about as much for one small packet as for a train, so it hands over all of them.
void LaneTable::send(const std::shared_ptr<TrainSender>& sender, Train& train) {
  if (!sender->has_queue() && (workers_.size() == 0 || !loop_.overworked())) {
    sender->send(train);
    return train.clear();
  }
  Batch& batch = train.size() < kLightTrain ? light_ : heavy_;
  batch.weight += kWeightOfACall + kWeightOfAByte * train.size();
  if (sender->enqueue(train)) batch.senders.push_back(sender);
  if (batch.weight >= kWorthAThread) hand_off(batch);
}

void LaneTable::hand_off(Batch& batch) {
  batch.weight = 0;
  if (batch.senders.empty()) return;
  auto job = [senders = std::exchange(batch.senders, {})] {
    for (const auto& sender : senders) sender->send_queue();
  };
  &batch == &light_ ? workers_.hand_off_first(job) : workers_.hand_off(std::move(job));
}

void LaneTable::write_all() {
  for (Batch* batch : {&light_, &heavy_}) {
    if (batch->weight < kWorthAThread / 4) {
      for (const auto& sender : batch->senders) sender->send_queue();
      batch->senders.clear();
    }
    hand_off(*batch);
  }
}

}  // namespace framealign::io
