#include "platform/io/lane_table.h"

#include "platform/io/lane_port.h"

namespace framealign::io {
namespace {

constexpr size_t kWorthAThread = size_t{256} << 10;
constexpr size_t kLightTrain = 4096;  // mostly reports, which should not wait

}  // namespace

std::unique_ptr<PacketPort> LaneTable::open(const LaneOrigin& origin, uint64_t id, PacketPort::Handler& handler) {
  if (!Ocb::available() || ports_.contains(static_cast<Id>(id))) return nullptr;
  auto port = std::make_unique<LanePort>(*this, origin, id, handler);
  ports_.emplace(static_cast<Id>(id), port.get());
  return port;
}

bool LaneTable::take_stray(ByteView packet, const asio::ip::udp::endpoint& from, MachineTime arrived) {
  const std::optional<Id> lane = PacketSeal::lane_of(packet);
  const auto port = lane ? ports_.find(*lane) : ports_.end();
  return port != ports_.end() && port->second->take_stray(packet, from, arrived);
}

void LaneTable::read_all() {
  std::vector<Id> due;
  while (next_work() <= loop_.turn_began())
    std::ranges::copy(to_read_.extract(to_read_.begin()).mapped(), std::back_inserter(due));
  for (const Id lane : due) {
    const auto port = ports_.find(lane);
    if (port == ports_.end()) continue;
    if (punctual_ && lane != due.front() && loop_.timer_fell_due()) {
      read_at(MachineTime::min(), lane);
    } else {
      port->second->read();
    }
  }
}

void LaneTable::send(const std::shared_ptr<TrainSender>& sender, Train train) {
  if (!sender->has_queue() && (workers_.size() == 0 || train.size() < kLightTrain || !loop_.overworked()))
    return sender->send(train);
  bytes_to_write_ += train.size();
  if (sender->enqueue(std::move(train))) to_write_.push_back(sender);
  if (bytes_to_write_ >= kWorthAThread) write_all();
}

void LaneTable::write_all() {
  bytes_to_write_ = 0;
  if (to_write_.empty()) return;
  workers_.hand_off([batch = std::exchange(to_write_, {})] {
    for (const auto& sender : batch) sender->send_queue();
  });
}

}  // namespace framealign::io
