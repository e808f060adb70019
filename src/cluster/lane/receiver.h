#pragma once

#include <deque>
#include <map>
#include <memory>

#include "cluster/lane/inbound_stream.h"
#include "cluster/lane/wire_budget.h"

namespace framealign::lane {

// The receiving end of one direction of a lane: fills the stream from packets, and reports which have come, and when.
class Receiver {
 public:
  explicit Receiver(PacketPort& port, std::shared_ptr<WireBudget> budget = nullptr)
      : port_(port), budget_(std::move(budget)), stream_(port) {}

  // Any packet but a report, as PacketPort gives it. After an error it must get no more. It does not use the port.
  Result<> take(ByteView bytes, size_t size, MachineTime arrived);
  // A report that is asked for at leisure waits until `next_ride`, when this end expects to send something else.
  // Says when to call it again.
  MachineTime report_if_asked(MachineTime now, MachineTime next_ride = MachineTime::min());
  void take_more_leisure(Duration more) { more_leisure_ = more; }  // once a report has said so
  MachineTime last_report() const { return last_report_; }

  InboundStream& stream() { return stream_; }
  const InboundStream& stream() const { return stream_; }
  std::optional<MachineTime> last_data() const { return last_data_; }

 private:
  struct Missing {
    int64_t first = 0;
    int64_t end = 0;
    MachineTime since;
  };
  struct Block {
    uint8_t needed = 0;
    size_t shard_bytes = 0;
    bool rebuilt = false;
    std::map<uint8_t, std::vector<std::byte>> shards;
  };

  void note_asking(Asks asks, MachineTime arrived);
  void note_newest(int64_t number, const PacketHead& head, size_t size, MachineTime arrived);
  void note_overtaken(int64_t number, MachineTime arrived);
  Result<> take_shard(ByteView bytes);
  Result<> take_block(ByteView bytes);
  const Report& make_report(MachineTime now);
  void send(const Report& report);

  PacketPort& port_;
  std::shared_ptr<WireBudget> budget_;
  uint32_t arrived_bytes_ = 0;
  InboundStream stream_;
  std::map<int64_t, Block> blocks_;
  std::deque<Missing> missing_;
  int64_t known_from_ = 0;
  int64_t end_ = 0;
  size_t unreported_holes_ = 0;
  std::optional<MachineTime> unreported_since_;
  std::optional<MachineTime> at_leisure_since_;
  Duration more_leisure_{};
  MachineTime last_report_ = MachineTime::min();
  bool asked_ = false;
  uint8_t train_ = 0;
  MachineTime last_arrival_;
  std::optional<MachineTime> last_data_;
  Duration overtaken_by_{};
  MachineTime overtaken_at_;
  Report report_;
  std::vector<Report> early_reports_;  // made in the middle of a batch
};

}  // namespace framealign::lane
