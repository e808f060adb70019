#include "cluster/lane/receiver.h"

#include <algorithm>

#include "cluster/lane/parity.h"

namespace framealign::lane {
namespace {

constexpr Duration kReportInterval = 3ms;  // within a train
constexpr Duration kHoleMemory = 2s;
constexpr Duration kOutage = 50ms;  // a loss that lasts so long says nothing of the path's rate
constexpr Duration kOvertakingMemory = 5s;
constexpr Duration kLongestOvertaking = 100ms;
constexpr size_t kMostBlocks = 64;

uint32_t in_us(Duration span) { return static_cast<uint32_t>(span / 1us); }

}  // namespace

Result<> Receiver::take(ByteView bytes, size_t size, MachineTime arrived) {
  const size_t absent = size - bytes.size();
  PacketHead head;
  if (!wire::take(bytes, head) || head.kind > PacketKind::shard) return failure("a packet is malformed");
  if (stream_.waiting_bytes() > 2 * kLongestSpan) return failure("too much has come out of turn");
  if (const int64_t number = unwrap(head.number, end_); number >= end_) {
    note_newest(number, head, size, arrived);
  } else {
    note_overtaken(number, arrived);
  }
  if (budget_ && budget_->feeds_one_output) {
    budget_->arrived_bytes += static_cast<uint32_t>(size);
    arrived_bytes_ += static_cast<uint32_t>(size);
    report_.beside_bytes = budget_->arrived_bytes - arrived_bytes_;
  }
  note_asking(head.asks, arrived);
  if (head.kind == PacketKind::probe || head.stream != report_.stream) return {};
  last_data_ = arrived;
  if (head.kind == PacketKind::shard) return take_shard(bytes);
  PieceHead piece;
  if (!wire::take(bytes, piece)) return failure("a packet is malformed");
  return stream_.take({unwrap(piece.offset, stream_.in_order()), bytes.size() + absent}, bytes);
}

void Receiver::note_asking(Asks asks, MachineTime arrived) {
  std::optional<MachineTime>& since = asks == Asks::at_leisure ? at_leisure_since_ : unreported_since_;
  if (!since) since = arrived;
  asked_ |= asks == Asks::at_once || arrived > unreported_since_.value_or(arrived) + kReportInterval;
}

void Receiver::note_newest(int64_t number, const PacketHead& head, size_t size, MachineTime arrived) {
  if (number > end_) {
    // Each hole is in several reports, however much is read at once.
    if (unreported_holes_ == kMostHoles / 4) early_reports_.push_back(make_report(last_arrival_));
    missing_.push_back({end_, number, arrived});
    ++unreported_holes_;
    asked_ = true;
  }
  const bool after_outage = number > end_ && arrived - last_arrival_ > kOutage;
  if (std::exchange(train_, head.train) == head.train && end_ > 0 && !after_outage && arrived >= last_arrival_) {
    report_.train_bytes += static_cast<uint32_t>(size);
    report_.train_us += in_us(arrived.time_since_epoch()) - in_us(last_arrival_.time_since_epoch());
  }
  if (std::exchange(report_.stream, head.stream) != head.stream) {
    stream_.begin_again();
    blocks_.clear();
  }
  end_ = number + 1;
  last_arrival_ = arrived;
}

void Receiver::note_overtaken(int64_t number, MachineTime arrived) {
  const auto hole = std::ranges::upper_bound(missing_, number, {}, &Missing::end);
  if (hole == missing_.end() || number < hole->first) return;
  const Duration by = std::min(arrived - hole->since, kLongestOvertaking);
  if (2 * by > overtaken_by_) overtaken_at_ = arrived;
  overtaken_by_ = std::max(overtaken_by_, by);
  asked_ = true;
  const Missing before{hole->first, number, hole->since};
  hole->first = number + 1;
  const auto after = hole->first == hole->end ? missing_.erase(hole) : hole;
  if (before.first < before.end) missing_.insert(after, before);
}

Result<> Receiver::take_shard(ByteView bytes) {
  ShardHead head;
  if (!wire::take(bytes, head) || bytes.empty() || bytes.size() > kLargestShard || head.needed == 0 ||
      head.needed > kMostDataShards)
    return failure("a shard is malformed");
  if (blocks_.size() > kMostBlocks) blocks_.erase(blocks_.begin());
  const int64_t newest = blocks_.empty() ? 0 : blocks_.rbegin()->first;
  const int64_t number = newest + static_cast<int16_t>(head.block - newest);
  Block& block = blocks_.try_emplace(number, Block{head.needed, bytes.size()}).first->second;
  if (block.needed != head.needed || block.shard_bytes != bytes.size()) return failure("a block's shards disagree");
  if (block.rebuilt) return {};
  block.shards.try_emplace(head.row, bytes.begin(), bytes.end());
  block.rebuilt = block.shards.size() == block.needed;
  return block.rebuilt ? take_block(rebuild(std::exchange(block.shards, {}))) : Result<>();
}

Result<> Receiver::take_block(ByteView bytes) {
  for (PieceInBlock piece; wire::take(bytes, piece) && piece.size > 0; bytes = bytes.subspan(piece.size)) {
    if (piece.size > bytes.size()) return failure("a block is malformed");
    Result<> taken = stream_.take({unwrap(piece.offset, stream_.in_order()), piece.size}, bytes.first(piece.size));
    if (!taken) return taken;
  }
  return {};
}

MachineTime Receiver::report_if_asked(MachineTime now, MachineTime next_ride) {
  for (const Report& report : std::exchange(early_reports_, {})) send(report);
  const Duration leisure = kLeisure + report_.more_leisure_ms * 1ms;
  const MachineTime due = at_leisure_since_ ? std::min(next_ride, *at_leisure_since_ + leisure) : MachineTime::max();
  if (!asked_ && now < due) return due;
  last_report_ = now;
  send(make_report(now));
  return MachineTime::max();
}

const Report& Receiver::make_report(MachineTime now) {
  asked_ = false;
  unreported_since_.reset();
  at_leisure_since_.reset();
  unreported_holes_ = 0;
  for (; !missing_.empty() && (missing_.size() > kMostHoles || missing_.front().since < now - kHoleMemory);
       missing_.pop_front())
    known_from_ = missing_.front().end;
  known_from_ = std::max<int64_t>(known_from_, end_ - INT32_MAX / 2);
  if (now > overtaken_at_ + kOvertakingMemory) overtaken_by_ = 0ns;
  report_.in_order = static_cast<uint32_t>(stream_.in_order());
  report_.known_from = static_cast<uint32_t>(known_from_);
  report_.end = static_cast<uint32_t>(end_);
  report_.held_us = in_us(std::max(now - last_arrival_, 0ns));
  report_.overtaken_us = in_us(overtaken_by_);
  report_.more_leisure_ms = static_cast<uint8_t>(more_leisure_ / 1ms);
  report_.holes.clear();
  for (const Missing& hole : missing_)
    report_.holes.push_back({static_cast<uint32_t>(hole.first), static_cast<uint32_t>(hole.end - hole.first)});
  return report_;
}

void Receiver::send(const Report& report) {
  std::array<std::byte, kSafePacketBytes> packet;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const size_t size = wire::encoded_size(report);
  invariant(size <= packet.size());
  wire::encode_into(report, packet.data());
  port_.send(std::array{ByteView(packet.data(), size)}, size);
}

}  // namespace framealign::lane
