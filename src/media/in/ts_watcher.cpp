#include "media/in/ts_watcher.h"

namespace framealign::media {
namespace {

constexpr size_t kPacketBytes = 188;
constexpr std::byte kSync{0x47};
constexpr size_t kMaxNotes = 256;

}  // namespace

void TsWatcher::feed(ByteView bytes) {
  unread_.insert(unread_.end(), bytes.begin(), bytes.end());
  size_t used = 0;
  while (unread_.size() - used >= kPacketBytes) {
    if (unread_[used] != kSync) {
      ++used;
      continue;
    }
    read_packet(ByteView(unread_).subspan(used, kPacketBytes), unread_position_ + static_cast<int64_t>(used));
    used += kPacketBytes;
  }
  unread_.erase(unread_.begin(), unread_.begin() + static_cast<ptrdiff_t>(used));
  unread_position_ += static_cast<int64_t>(used);
}

void TsWatcher::read_packet(ByteView packet, int64_t position) {
  const auto at = [&](size_t index) { return static_cast<uint64_t>(packet[index]); };
  const bool starts_frame = (at(1) & 0x40) != 0;
  const bool has_payload = (at(3) & 0x10) != 0;
  const bool has_pcr = (at(3) & 0x20) != 0 && at(4) >= 7 && (at(5) & 0x10) != 0;
  if (!has_payload) return;

  Stream& stream = streams_[static_cast<int>((at(1) & 0x1f) << 8 | at(2))];
  const auto counter = static_cast<unsigned>(at(3) & 0xf);
  FrameStart note{.after_loss = stream.counter && counter != ((*stream.counter + 1) & 0xf)};
  stream.counter = counter;
  if (starts_frame && has_pcr) note.pcr = at(6) << 25 | at(7) << 17 | at(8) << 9 | at(9) << 1 | at(10) >> 7;
  if (!note.after_loss && !note.pcr) return;
  if (stream.notes.size() == kMaxNotes) stream.notes.pop_front();
  stream.notes.emplace_back(position, note);
}

TsWatcher::FrameStart TsWatcher::take(int pid, int64_t position) {
  FrameStart start;
  for (auto& notes = streams_[pid].notes; !notes.empty() && notes.front().first <= position; notes.pop_front()) {
    start.after_loss = start.after_loss || notes.front().second.after_loss;
    if (notes.front().first == position) start.pcr = notes.front().second.pcr;
  }
  return start;
}

}  // namespace framealign::media
