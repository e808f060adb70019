#include "media/framing/picture_framer.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/core/limits.h"

namespace framealign::media {
namespace {

// An encoder that marks its keyframes leaves an I-frame unmarked when later frames refer back past it, which happens
// soon after a keyframe. One that has marked none for this many frames, and for two of its GOPs, just does not mark
// them.
constexpr int64_t kMarksKeysWithin = 120;
constexpr int64_t kLongestGop = 360;       // marks that are rarer would not be enough to keep a camera on air
constexpr Duration kTablesWithin = 500ms;  // by the standard
constexpr size_t kMostUnproved = 256;

Bytes joined(ByteView first, ByteView second) {
  std::vector<std::byte> both(first.begin(), first.end());
  both.insert(both.end(), second.begin(), second.end());
  return Bytes::adopt(std::move(both));
}

}  // namespace

PictureFramer::PictureFramer(Codec codec, bool trust_habit)
    : codec_(codec),
      cutter_(codec, trust_habit),
      parser_(codec),
      sets_(codec),
      filler_(codec),
      since_marked_key_(kMarksKeysWithin) {}

void PictureFramer::add(const Piece& piece, std::deque<Packet>& out) {
  if (!piece.parameter_sets.empty()) {
    pause(out);  // the picture that is held needs the old ones
    const PictureHead head = read_picture_head(codec_, piece.parameter_sets);
    sets_.learn(head);
    sei_.read(head);
  }
  std::vector<CutPicture> pictures;
  cutter_.add(piece, pictures);
  await_tables(piece, pictures);
  take(std::move(pictures), out);
}

// After a skip of the encoder's, its tables come at once. After an outage, they come in their turn and show the loss.
void PictureFramer::await_tables(const Piece& piece, std::vector<CutPicture>& pictures) {
  for (CutPicture& picture : std::exchange(pictures, {})) {
    if (picture.may_follow_loss) middle_of_pause_ = last_arrival_ + (picture.arrival.time - last_arrival_) / 2;
    last_arrival_ = picture.arrival.time;
    (picture.may_follow_loss || !unproved_.empty() ? unproved_ : pictures).push_back(std::move(picture));
  }
  if (unproved_.empty()) return;
  unproved_.front().after_loss = piece.near_loss;
  const bool is_overdue =
      piece.arrival.time > unproved_.front().arrival.time + kTablesWithin || unproved_.size() >= kMostUnproved;
  if (!piece.near_loss && piece.tables_came <= middle_of_pause_ && !is_overdue) return;
  std::ranges::move(std::exchange(unproved_, {}), std::back_inserter(pictures));
}

void PictureFramer::pause(std::deque<Packet>& out) {
  std::vector<CutPicture> pictures = std::exchange(unproved_, {});
  cutter_.pause(pictures);
  take(std::move(pictures), out);
}

void PictureFramer::finish(std::deque<Packet>& out) {
  std::vector<CutPicture> pictures = std::exchange(unproved_, {});
  cutter_.finish(pictures);
  take(std::move(pictures), out);
  first_field_.reset();
  filler_.flush(out);
}

void PictureFramer::take(std::vector<CutPicture> pictures, std::deque<Packet>& out) {
  for (CutPicture& picture : pictures) {
    const PictureHead head = read_picture_head(codec_, picture.bytes);
    sets_.learn(head);
    const SeiTimes sei = sei_.read(head);
    if (!head.has_top) continue;
    const bool key = is_key(head, picture);
    if (key) sets_.complete(picture.bytes);
    const PictureFacts facts = parser_.read(picture.bytes);
    if (picture.after_loss || picture.bytes.size() > kMaxFrameBytes / (facts.is_field ? 2 : 1)) {
      first_field_.reset();
      lost_ = true;
      if (!picture.after_loss || picture.bytes.size() > kMaxFrameBytes) continue;
    }

    if (first_field_ && facts.pairs_with_last && !head.instant_refresh && (!key || first_field_->packet.key)) {
      first_field_->packet.payload = joined(first_field_->packet.payload.view(), picture.bytes);
      release_first_field(out);
      continue;
    }
    release_first_field(out);
    first_field_ = {.packet = {.format = static_cast<uint32_t>(codec_),
                               .payload = Bytes::adopt(std::move(picture.bytes)),
                               .timing = picture.timing.value_or(Timing{}),
                               .arrival = picture.arrival,
                               .stated_rate = facts.stated_rate,
                               .after_loss = std::exchange(lost_, false),
                               .key = key,
                               .sei = sei},
                    .stamped = picture.timing.has_value(),
                    .restarts_order = head.instant_refresh && (codec_ == Codec::h264 || facts.order_count == 0),
                    .order_count = facts.order_count};
    if (!facts.is_field) release_first_field(out);
  }
}

void PictureFramer::release_first_field(std::deque<Packet>& out) {
  if (first_field_) filler_.add(std::move(*first_field_), out);
  first_field_.reset();
}

bool PictureFramer::is_key(const PictureHead& head, const CutPicture& picture) {
  if (head.marked_key()) ++marked_keys_;
  if (head.marked_key() && marked_keys_ > 1 && since_marked_key_ < kLongestGop)
    longest_gop_ = std::max(longest_gop_, since_marked_key_);
  since_marked_key_ = head.marked_key() ? 0 : since_marked_key_ + 1;
  const bool is_in_first_gop = marked_keys_ == 1;  // whose length is not known yet
  const bool marks_none =
      since_marked_key_ > (is_in_first_gop ? kLongestGop : std::max(kMarksKeysWithin, 2 * longest_gop_));
  const bool may_be_unmarked = codec_ == Codec::h264 && (head.has_sequence_set || marks_none);
  if (picture.may_be_damaged || !sets_.usable()) return false;
  return head.marked_key() || (may_be_unmarked && !picture.needs_others && is_all_intra_h264(picture.bytes));
}

}  // namespace framealign::media
