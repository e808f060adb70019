#include "media/framing/sound_framer.h"

#include "media/common/sound_syntax.h"

namespace framealign::media {

void SoundFramer::add(const Piece& piece, std::deque<Packet>& out) {
  if (piece.after_loss) {
    held_.clear();
    stamps_.clear();
    next_.reset();
    in_step_ = false;
  }
  if (piece.bytes.empty()) return;
  if (piece.timing) stamps_.emplace_back(std::ssize(held_), *piece.timing);
  held_.insert(held_.end(), piece.bytes.begin(), piece.bytes.end());

  ptrdiff_t at = 0;
  while (const size_t used = take_at(at, piece.arrival, out)) at += static_cast<ptrdiff_t>(used);
  pieces_skipped_ = in_step_ ? 0 : pieces_skipped_ + 1;
  held_.erase(held_.begin(), held_.begin() + at);
  for (auto& [start, timing] : stamps_) start -= at;
  while (stamps_.size() > 1 && stamps_[1].first <= 0) stamps_.pop_front();
}

bool SoundFramer::is_unreadable() const {
  constexpr size_t kMostSkipped = 16;
  return pieces_skipped_ > kMostSkipped;
}

// Gives how many bytes it has used, which is none if it needs more.
size_t SoundFramer::take_at(ptrdiff_t at, Arrival arrival, std::deque<Packet>& out) {
  const ByteView rest = ByteView(held_).subspan(at);
  const bool is_one_frame = codec_of(format_) == Codec::opus;
  if (rest.size() < (is_one_frame ? 1 : kLongestSoundHeader)) return 0;
  const std::optional<SoundHead> head = read_sound_head(format_, rest);
  if (head && head->size > rest.size()) return 0;
  // Any bytes may look like a header, so the first needs another after its frame.
  const ByteView after = rest.subspan(head ? head->size : rest.size());
  if (!in_step_ && !after.empty() && after.size() < kLongestSoundHeader) return 0;
  in_step_ = head && (in_step_ || after.empty() || read_sound_head(format_, after));
  if (!head || !in_step_) {
    next_.reset();
    return is_one_frame ? rest.size() : 1;
  }
  for (; !stamps_.empty() && stamps_.front().first <= at; stamps_.pop_front()) next_ = stamps_.front().second;
  Bytes frame = self_contained(rest.first(head->size));
  if (!next_) return head->size;
  if (!frame.empty()) out.push_back({format_, std::move(frame), *next_, arrival, head->rate, false, true});
  next_ = next_->later_by(head->rate.period());
  return head->size;
}

// An output may start at any frame. Empty if no decoder could start at this one.
Bytes SoundFramer::self_contained(ByteView frame) {
  lacks_channel_list_ = false;
  if (codec_of(format_) != Codec::aac || !needs_channel_list(frame)) return Bytes::copy_of(frame);
  if (const ByteView list = channel_list_of(frame); !list.empty()) {
    channel_list_.assign(list.begin(), list.end());
    return Bytes::copy_of(frame);
  }
  lacks_channel_list_ = channel_list_.empty();
  return lacks_channel_list_ ? Bytes() : Bytes::adopt(with_channel_list(frame, channel_list_));
}

}  // namespace framealign::media
