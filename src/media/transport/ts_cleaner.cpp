#include "media/transport/ts_cleaner.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "media/common/bit_reader.h"

namespace framealign::media {
namespace {

constexpr int kNullPid = 0x1fff;
constexpr size_t kBytesBefore = 8;
constexpr Duration kRestartTakes = 200ms;
constexpr size_t kMaxNotes = 1024;
constexpr std::array<size_t, 3> kSpacings{188, 192, 204};  // some senders add a time or a checksum to each packet

}  // namespace

struct TsHeader {
  explicit TsHeader(ByteView packet) {
    BitReader bits(packet);
    broken = bits.skip(8).bits(1) != 0;
    starts = bits.bits(1) != 0;
    pid = static_cast<int>(bits.skip(1).bits(13));
    const bool adapted = bits.skip(2).bits(1) != 0;
    const bool has_payload = bits.bits(1) != 0;
    counter = bits.bits(4);
    const size_t adaptation = adapted ? 1 + bits.bits(8) : 0;
    const unsigned flags = adaptation > 1 ? bits.bits(8) : 0;
    discontinuous = (flags & 0x80) != 0;
    is_key = (flags & 0x40) != 0;
    if ((flags & 0x10) != 0) {
      const uint64_t high = bits.bits(32);
      pcr = high << 1 | bits.bits(1);
    }
    // The field is longer than its contents need, unless it has other contents than a PCR.
    padded = adapted && (flags & 0x0f) == 0 && (flags == 0 || adaptation > (pcr ? 8U : 2U));
    if (has_payload && 4 + adaptation < packet.size()) payload = packet.subspan(4 + adaptation);
  }

  bool broken = false;
  bool starts = false;
  bool discontinuous = false;
  bool is_key = false;
  bool padded = false;
  int pid = 0;
  unsigned counter = 0;
  std::optional<uint64_t> pcr;
  ByteView payload;
};

namespace {

bool is_filler(ByteView datagram) {
  constexpr size_t kPattern = 3;
  const ByteView payload = TsHeader(datagram.first(std::min(datagram.size(), kTsPacketBytes))).payload;
  return payload.size() > kPattern &&
         std::ranges::equal(payload.subspan(kPattern), payload.first(payload.size() - kPattern));
}

bool starts_pes(const TsHeader& header) { return header.starts && BitReader(header.payload).bits(24) == 1; }

// With its header. It is 0 if it states none.
int64_t size_of_pes(const TsHeader& start) {
  const int64_t length = BitReader(start.payload).skip(32).bits(16);
  return length == 0 ? 0 : 6 + length;
}

// Some muxers fill a PES packet's last packet after its payload, where the standard has them do it before.
void move_filling_to_adaptation_field(std::span<std::byte> packet, size_t payload, size_t filling) {
  const size_t start = kTsPacketBytes - payload;
  std::ranges::rotate(packet.subspan(start), packet.end() - static_cast<ptrdiff_t>(filling));
  packet[3] |= std::byte{0x20};
  packet[4] = std::byte(start + filling - 5);
  if (start <= 5 && start + filling > 5) packet[5] = std::byte{0};  // its flags
}

bool has_start_of_pes(ByteView datagram) {
  for (size_t at = 0; at + kTsPacketBytes <= datagram.size(); at += kTsPacketBytes) {
    if (starts_pes(TsHeader(datagram.subspan(at, kTsPacketBytes)))) return true;
  }
  return false;
}

unsigned counter_after(ByteView packet) { return (byte_at(packet, 3) + 1) & 0xf; }

std::vector<std::byte> empty_pes(int pid, unsigned counter) {
  constexpr std::array<uint8_t, 9> kPesHeader{0, 0, 1, 0xe0, 0, 0, 0x80, 0, 0};
  constexpr size_t kAdaptationBytes = kTsPacketBytes - 5 - kPesHeader.size();
  std::vector<std::byte> packet{kTsSync,
                                std::byte(0x40 | pid >> 8),
                                std::byte(pid),
                                std::byte(0x30 | (counter & 0xf)),
                                std::byte{kAdaptationBytes},
                                std::byte{0}};
  packet.resize(kTsPacketBytes - kPesHeader.size(), std::byte{0xff});
  std::ranges::copy(std::as_bytes(std::span(kPesHeader)), std::back_inserter(packet));
  return packet;
}

}  // namespace

void TsCleaner::Stream::lose() {
  if (!skipping && !notes.empty()) notes.back().cut_short = !notes.back().padded;
  lost = skipping = true;
}

void TsCleaner::note_loss() {
  unread_.clear();
  for (auto& [pid, stream] : streams_) stream.lose();
}

void TsCleaner::push_out_packets(MachineTime ended_by) {
  for (auto& [pid, stream] : streams_) {
    if (stream.notes.empty() || stream.skipping) continue;
    const PesNotes last = stream.notes.back();
    if (last.has_length || !last.padded || last.is_ours || last.arrival.time > ended_by) continue;
    stream.notes.push_back({.position = end_position(), .arrival = last.arrival, .padded = true, .is_ours = true});
    std::ranges::copy(empty_pes(pid, stream.next_counter++), std::back_inserter(clean_));
  }
}

bool TsCleaner::may_be_inside_pes(int pid) const {
  const auto stream = streams_.find(pid);
  if (stream == streams_.end() || stream->second.skipping || stream->second.notes.empty()) return false;
  return !stream->second.notes.back().padded;
}

// Within its PES packet, told by the count and by the bytes just before it. Empty unless its counter follows on.
std::optional<size_t> TsCleaner::place_in_its_stream(ByteView packet) const {
  const TsHeader header(packet);
  const auto stream = streams_.find(header.pid);
  if (!between_packets() || stream == streams_.end() || header.counter != counter_after(stream->second.last))
    return std::nullopt;
  return header.starts ? 0 : stream->second.packets + hash_of(ByteView(stream->second.last).last(kBytesBefore));
}

// A datagram can rightly equal a recent one if it is filler, or the same part of an equal frame, as of a steady tone.
// A frame's start has a stamp, so a datagram that holds one never does.
void TsCleaner::add_datagram(ByteView bytes, Arrival arrival) {
  const Datagram datagram{hash_of(bytes), place_in_its_stream(bytes)};
  const auto is_equal = [&](const Datagram& other) { return other.hash == datagram.hash; };
  const auto is_same_part = [&](const Datagram& other) { return is_equal(other) && other.place == datagram.place; };
  const bool is_meant =
      datagram.place &&
      (is_filler(bytes) || (!has_start_of_pes(bytes) && std::ranges::any_of(recent_datagrams_, is_same_part)));
  if (!is_meant && std::ranges::any_of(recent_datagrams_, is_equal)) return;
  recent_datagrams_[datagrams_++ % recent_datagrams_.size()] = datagram;
  add(bytes, arrival);
}

void TsCleaner::add_from_rtp(ByteView bytes, Arrival arrival) {
  if (bytes.size() < kTsPacketBytes || bytes.size() % kTsPacketBytes != 0 || !between_packets())
    return add(bytes, arrival);
  for (; !bytes.empty(); bytes = bytes.subspan(kTsPacketBytes)) {
    const ByteView packet = bytes.first(kTsPacketBytes);
    if (packet[0] != kTsSync) continue;
    const TsHeader header(packet);
    is_stuffed_ |= header.pid == kNullPid;
    const bool is_last = bytes.size() == kTsPacketBytes;
    Arrival own = arrival;
    if (const auto stream = streams_.find(header.pid); stream != streams_.end()) {
      std::optional<MachineTime>& last_came = stream->second.last_came;
      if (header.starts) last_came.reset();
      if (is_last) last_came = arrival.time;
      if (last_came && !is_stuffed_) own.buffered += arrival.time - *last_came;
    }
    add_packet(packet, own);
  }
}

void TsCleaner::add(ByteView bytes, Arrival arrival) {
  unread_.insert(unread_.end(), bytes.begin(), bytes.end());
  ByteView rest = unread_;
  while (rest.size() >= kTsPacketBytes) {
    // A packet that the next does not follow may be parts of two.
    const auto next_is_at = [&](size_t at) { return at == rest.size() || (at < rest.size() && rest[at] == kTsSync); };
    const bool whole = rest[0] == kTsSync && std::ranges::any_of(kSpacings, next_is_at);
    if (!whole && rest[0] == kTsSync && rest.size() < kSpacings.back()) break;
    if (whole) add_packet(rest.first(kTsPacketBytes), arrival);
    rest = rest.subspan(whole ? kTsPacketBytes : 1);
  }
  unread_.erase(unread_.begin(), unread_.end() - std::ssize(rest));
}

void TsCleaner::add_packet(ByteView packet, Arrival arrival) {
  const TsHeader header(packet);
  if (header.broken || header.pid == kNullPid) return;
  const bool is_start = starts_pes(header);
  const auto found = is_start ? streams_.try_emplace(header.pid).first : streams_.find(header.pid);
  if (found == streams_.end() || (header.starts && !is_start)) {
    if (found != streams_.end()) streams_.erase(found);
    if (header.starts) add_table(packet, header.payload);
    if (!header.payload.empty()) follow_table_counter(header, arrival.time);
    if (!header.payload.empty()) clean_.insert(clean_.end(), packet.begin(), packet.end());
    return;
  }
  add_to_stream(found->second, header, packet, arrival);
}

void TsCleaner::follow_table_counter(const TsHeader& header, MachineTime now) {
  tables_came_ = now;
  unsigned& last = table_counters_.try_emplace(header.pid, header.counter).first->second;
  if ((header.counter - std::exchange(last, header.counter)) % 16 > 1) ++losses_;
}

// Muxers start with a keyframe, and count each PID from 0 or 1. An outage hardly ever ends just so.
bool TsCleaner::shows_a_restart(const Stream& stream, const TsHeader& header, MachineTime now) const {
  const auto association = table_counters_.find(0);
  return stream.losses_before != losses_ && now - kRestartTakes > stream.heard_at && header.is_key &&
         header.counter <= 1 && association != table_counters_.end() && association->second <= 1;
}

void TsCleaner::add_to_stream(Stream& stream, const TsHeader& header, ByteView packet, Arrival arrival) {
  if (header.payload.empty()) {
    if (!stream.notes.empty() && !stream.notes.back().pcr) stream.notes.back().pcr = header.pcr;
    return;
  }
  if (header.counter != counter_after(stream.last) && stream.last[0] == kTsSync) {
    const TsHeader last(stream.last);
    if (header.counter == last.counter && std::ranges::equal(header.payload, last.payload)) return;
    const bool announced = header.discontinuous && header.starts && (stream.notes.empty() || last.padded);
    if (!announced) stream.lose();
    losses_ += announced ? 0 : 1;
  }
  std::ranges::copy(packet, stream.last.begin());
  stream.packets = header.starts ? 1 : stream.packets + 1;
  const bool after_restart = header.starts && shows_a_restart(stream, header, arrival.time);
  stream.heard_at = arrival.time;
  if (header.starts) {
    if (!stream.notes.empty()) stream.notes.back().is_followed = !stream.lost;
    while (stream.notes.size() >= kMaxNotes) stream.notes.pop_front();
    stream.notes.push_back({.position = end_position(),
                            .after_loss = std::exchange(stream.lost, false),
                            .near_loss = std::exchange(stream.losses_before, losses_) != losses_,
                            .tables_came = tables_came_,
                            .after_restart = after_restart,
                            .has_length = size_of_pes(header) != 0,
                            .bytes_to_come = size_of_pes(header)});
    stream.skipping = false;
  }
  if (stream.skipping) return;
  clean_.insert(clean_.end(), packet.begin(), packet.end());
  clean_[clean_.size() - kTsPacketBytes + 3] = (packet[3] & std::byte{0xf0}) | std::byte(stream.next_counter++ & 0xf);
  if (stream.notes.empty()) return;
  PesNotes& notes = stream.notes.back();
  notes.arrival = arrival;
  notes.padded = header.padded;
  notes.is_ours = false;
  if (!notes.pcr) notes.pcr = header.pcr;
  count_toward_length(notes, header.payload);
}

// Of the packet that has just been passed on.
void TsCleaner::count_toward_length(PesNotes& notes, ByteView payload) {
  if (!notes.has_length) return;
  const int64_t wanted = std::exchange(notes.bytes_to_come, notes.bytes_to_come - std::ssize(payload));
  if (wanted <= 0 || notes.bytes_to_come >= 0) return;
  const ByteView rest = payload.subspan(static_cast<size_t>(wanted));
  if (std::ranges::any_of(rest, [](std::byte byte) { return byte != std::byte{0xff}; })) return;
  move_filling_to_adaptation_field(std::span(clean_).last(kTsPacketBytes), payload.size(), rest.size());
  notes.bytes_to_come = 0;
  notes.padded = true;
}

// It reads only as much of a program's map as fits in one packet, which is some twenty streams.
void TsCleaner::add_table(ByteView packet, ByteView payload) {
  constexpr unsigned kProgramMap = 2;
  constexpr unsigned kPrivateData = 6;  // its descriptors say what it is
  constexpr size_t kChecksumBytes = 4;
  if (TsHeader(packet).pid == 0) association_table_.assign(packet.begin(), packet.end());
  const ByteView table = payload.subspan(std::min<size_t>(1 + byte_at(payload, 0), payload.size()));
  if (byte_at(table, 0) != kProgramMap) return;
  const auto length_at = [&](size_t at) { return size_t{(byte_at(table, at) & 0xf) << 8 | byte_at(table, at + 1)}; };
  const size_t end = std::min(table.size() + kChecksumBytes, 3 + length_at(1));
  bool changed = false;
  for (size_t at = 12 + length_at(10); at + 5 + length_at(at + 3) + kChecksumBytes <= end;
       at += 5 + length_at(at + 3)) {
    const unsigned type = byte_at(table, at);
    const uint64_t kind = type == kPrivateData ? hash_of(table.subspan(at + 5, length_at(at + 3))) : type;
    const auto pid = static_cast<int>((byte_at(table, at + 1) & 0x1f) << 8 | byte_at(table, at + 2));
    if (std::exchange(kinds_.try_emplace(pid, kind).first->second, kind) != kind) changed = true;
  }
  if (!changed) return;
  breaks_.push_back(end_position());
  for (auto& [pid, stream] : streams_) stream.lose();
  clean_.insert(clean_.end(), association_table_.begin(), association_table_.end());
}

size_t TsCleaner::read(std::span<std::byte> into) {
  const int64_t until = breaks_.empty() ? end_position() : breaks_.front();
  const size_t size = std::min(into.size(), static_cast<size_t>(until - read_position_));
  std::ranges::copy(ByteView(clean_).subspan(read_, size), into.begin());
  read_position_ += static_cast<int64_t>(size);
  read_ += size;
  if (read_ == clean_.size()) {
    clean_.clear();
    read_ = 0;
  }
  return size;
}

void TsCleaner::start_reading() {
  if (at_break()) breaks_.pop_front();
  origin_ = read_position_;
}

std::optional<TsCleaner::PesNotes> TsCleaner::take(int pid, int64_t position) {
  const auto stream = streams_.find(pid);
  if (stream == streams_.end()) return std::nullopt;
  std::deque<PesNotes>& notes = stream->second.notes;
  bool skipped = false;
  for (; !notes.empty() && notes.front().position < origin_ + position; notes.pop_front())
    skipped = skipped || !notes.front().is_ours;
  if (notes.empty() || notes.front().position != origin_ + position) return std::nullopt;
  PesNotes found = notes.front();
  notes.pop_front();
  found.after_loss = found.after_loss || skipped;
  return found;
}

}  // namespace framealign::media
