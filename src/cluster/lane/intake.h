#pragma once

#include <optional>
#include <vector>

#include "cluster/lane/receiver.h"

namespace framealign::lane {

// Takes a batch of a lane's packets, and keeps what they brought until its link collects that. It touches nothing
// else of the link, so a driver may fill it on another thread.
class Intake final : public PacketPort::Reader {
 public:
  Intake(PacketPort& port, std::shared_ptr<WireBudget> budget) : receiver_(port, std::move(budget)) {}

  void on_packet(ByteView bytes, size_t size, MachineTime arrived) override {
    if (!health_ || bytes.empty()) return;
    heard_at_ = arrived;
    if (bytes.front() == static_cast<std::byte>(PacketKind::report)) {
      reports_.push_back({bytes.size(), arrived});
      report_bytes_.insert(report_bytes_.end(), bytes.begin(), bytes.end());
    } else {
      health_ = receiver_.take(bytes, size, arrived);
    }
  }

  // Calls `take(ByteView, MachineTime arrived)` for each of the peer's reports, and forgets them.
  void collect_reports(const auto& take) {
    ByteView rest = report_bytes_;
    for (const auto& [size, arrived] : reports_) {
      if (health_) health_ = take(rest.first(size), arrived);
      rest = rest.subspan(size);
    }
    reports_.clear();
    report_bytes_.clear();
  }

  Receiver& receiver() { return receiver_; }
  std::optional<MachineTime> heard_at() const { return heard_at_; }
  const Result<>& health() const { return health_; }  // after an error it takes no more

 private:
  struct KeptReport {
    size_t size = 0;
    MachineTime arrived;
  };

  Receiver receiver_;
  std::vector<KeptReport> reports_;
  std::vector<std::byte> report_bytes_;
  std::optional<MachineTime> heard_at_;
  Result<> health_;
};

}  // namespace framealign::lane
