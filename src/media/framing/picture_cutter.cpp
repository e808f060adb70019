#include "media/framing/picture_cutter.h"

#include <algorithm>
#include <utility>

#include "base/core/limits.h"
#include "media/common/video_syntax.h"

namespace framealign::media {
namespace {

constexpr int kHabit = 60;
constexpr int kHabitOfSplitting = 8;
constexpr ptrdiff_t kHeadersDiffer = 16;  // in size, between packets of one size
constexpr size_t kMaxPieces = 1 << 16;

bool all_zero(ByteView bytes) {
  return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{0}; });
}

}  // namespace

PictureCutter::PictureCutter(Codec codec, bool trust_habit)
    : codec_(codec),
      trust_habit_(trust_habit),
      context_(avcodec_alloc_context3(avcodec_find_decoder(id_of(codec)))),
      losses_(codec) {
  start_afresh();
}

void PictureCutter::start_afresh() {
  parser_.reset(av_parser_init(id_of(codec_)));
  invariant(parser_ && context_);
  held_.clear();
  marks_.clear();
  parsed_ = 0;
}

void PictureCutter::add(const Piece& piece, std::vector<CutPicture>& out) {
  if (piece.after_loss) finish(out);
  if (piece.end == Piece::End::proven) return add_proven(piece, out);
  may_hide_loss_ = piece.may_hide_loss;
  if (piece.near_loss) losses_.note_loss_nearby();
  if (held_.size() + piece.bytes.size() > kMaxFrameBytes || marks_.size() == kMaxPieces) {
    start_afresh();
    lost_ = true;
  }
  if (piece.bytes.empty()) return;
  const size_t start = held_.size();
  held_.insert(held_.end(), piece.bytes.begin(), piece.bytes.end());
  marks_.push_back({static_cast<ptrdiff_t>(start), std::ssize(held_), piece.timing, piece.arrival, piece.end});
  parse_from(start, out);
  // A muxer that has never split a picture may yet split a larger one.
  if (trust_habit_ && pictures_ == kHabit && splits_ == 0 && std::ssize(held_) < largest_picture_) pause(out);
}

// The elements before a parser may drop pictures unannounced, and mark a picture that has lost slices just as they
// mark one that follows a loss.
void PictureCutter::add_proven(const Piece& piece, std::vector<CutPicture>& out) {
  CutPicture& picture = out.emplace_back(CutPicture{
      .bytes = {piece.bytes.begin(), piece.bytes.end()}, .arrival = piece.arrival, .needs_others = piece.needs_others});
  if (const PictureHead head = read_picture_head(codec_, piece.bytes); !head.has_top) {
    lost_ = lost_ || head.slice_at;
    return;
  }
  if (piece.timing) {
    const std::pair stamp(piece.timing->pts, piece.timing->dts());
    if (std::exchange(last_stamp_, stamp) != stamp) picture.timing = piece.timing;
  }
  const int slices = count_slices(codec_, piece.bytes);
  const bool has_usual_slices = usual_slices_.value_or(slices) == slices;
  picture.may_be_damaged = piece.is_damaged || (piece.after_loss && !has_usual_slices);
  if (!picture.may_be_damaged) usual_slices_ = has_usual_slices ? slices : 0;
  if (lost_) losses_.forget();
  picture.after_loss = losses_.follows_a_loss(picture.bytes, picture.timing) || lost_ || picture.may_be_damaged;
  lost_ = false;
}

void PictureCutter::parse_from(size_t start, std::vector<CutPicture>& out) {
  const size_t size = held_.size();
  held_.resize(size + AV_INPUT_BUFFER_PADDING_SIZE);
  std::vector<int> sizes;
  while (start < size) {
    uint8_t* picture = nullptr;
    int picture_size = 0;
    const int used = av_parser_parse2(parser_.get(), context_.get(), &picture, &picture_size,
                                      reinterpret_cast<const uint8_t*>(held_.data() + start),
                                      static_cast<int>(size - start), 0, 0, 0);
    start += static_cast<size_t>(used);
    if (picture_size > 0) sizes.push_back(picture_size);
    if (used == 0 && picture_size == 0) break;
  }
  held_.resize(size);
  for (const int picture_size : sizes) {
    parsed_ += picture_size;
    cut(snap_to_piece(std::clamp<ptrdiff_t>(parsed_, 0, std::ssize(held_))), out);
  }
}

// The zeros before a start code could be either picture's. They stay with the one that they were sent with.
ptrdiff_t PictureCutter::snap_to_piece(ptrdiff_t end) const {
  const auto next = std::ranges::upper_bound(marks_, end, {}, &Mark::end);
  if (next == marks_.end() || next->start <= 0) return end;
  return all_zero(ByteView(held_).first(end).subspan(next->start)) ? next->start : end;
}

void PictureCutter::cut(ptrdiff_t end, std::vector<CutPicture>& out) {
  const ByteView bytes = ByteView(held_).first(end);
  const ptrdiff_t first = end - std::ssize(from_start_code(bytes));
  const PictureHead head = read_picture_head(codec_, bytes);
  // Anything before the first start code is the end of a picture whose start is gone.
  const bool stray_bytes = !all_zero(bytes.first(first));
  if (!lost_ && (stray_bytes || !head.has_top)) untidy_ = lost_ = true;
  CutPicture& picture = out.emplace_back();
  picture.bytes.assign(bytes.begin() + (stray_bytes ? first : 0), bytes.end());
  if (head.has_top) {
    const auto slice = static_cast<ptrdiff_t>(head.slice_at.value_or(0));
    take_stamp(first, slice, end, picture);
    learn_habit(slice, end);
    if (lost_) losses_.forget();
    const bool follows_a_loss = may_hide_loss_ && losses_.follows_a_loss(picture.bytes, picture.timing);
    picture.after_loss = std::exchange(lost_, false) || follows_a_loss;
    picture.may_follow_loss = may_hide_loss_ && !picture.after_loss && losses_.has_just_paused();
    // A loss that began within this picture has given it the end of another.
    if (may_hide_loss_ && losses_.will_follow_a_loss(ByteView(held_).subspan(end))) {
      out.pop_back();
      lost_ = true;
    }
  }

  held_.erase(held_.begin(), held_.begin() + end);
  parsed_ -= end;
  while (!marks_.empty() && marks_.front().end <= end) marks_.pop_front();
  for (Mark& mark : marks_) {
    mark.start -= end;
    mark.end -= end;
  }
}

void PictureCutter::learn_habit(ptrdiff_t slice, ptrdiff_t end) {
  for (const Mark& mark : marks_) {
    untidy_ = untidy_ || (mark.start < end && end < mark.end);
    if (!mark.ends_sending() || mark.end <= slice || mark.end >= end) continue;
    splits_ = std::min(splits_ + 1, kHabitOfSplitting);
    least_split_ = std::min(least_split_, mark.end - mark.start);
    greatest_split_ = std::max(greatest_split_, mark.end - mark.start);
  }
  const int slices = slices_sent_apart(slice, end);
  slices_apart_ = pictures_ == 0 || slices == slices_apart_ ? slices : 0;
  largest_picture_ = std::max(largest_picture_, end);
  pictures_ = std::min(pictures_ + 1, kHabit);
}

// None, unless each piece from the first slice on is a whole message.
int PictureCutter::slices_sent_apart(ptrdiff_t slice, ptrdiff_t end) const {
  int slices = 0;
  for (const Mark& mark : marks_) {
    if (mark.end <= slice || mark.start >= end) continue;
    if (mark.how_it_ends != Piece::End::of_frame) return 0;
    const ByteView bytes = ByteView(held_).first(mark.end).subspan(std::max<ptrdiff_t>(mark.start, 0));
    if (read_picture_head(codec_, bytes).slice_at) ++slices;
  }
  return slices;
}

// A muxer that splits pictures at one size has ended a picture with a packet of any other.
bool PictureCutter::seems_whole() const {
  if (untidy_ || marks_.empty() || !marks_.back().ends_sending()) return false;
  if (pictures_ == 0) return marks_.back().how_it_ends == Piece::End::of_frame;
  if (slices_apart_ > 0) return slices_sent_apart(0, std::ssize(held_)) == slices_apart_;
  const ptrdiff_t size = marks_.back().end - marks_.back().start;
  return splits_ == 0 || (splits_ == kHabitOfSplitting && greatest_split_ - least_split_ <= kHeadersDiffer &&
                          std::abs(size - greatest_split_) > 2 * kHeadersDiffer);
}

// A stamp is for the first picture that starts in its piece. But parameter sets that were sent apart may have any
// stamp, so a later piece of the same picture has the better claim, up to the first slice.
void PictureCutter::take_stamp(ptrdiff_t first, ptrdiff_t slice, ptrdiff_t end, CutPicture& picture) {
  const ptrdiff_t start = std::max<ptrdiff_t>(first - 1, 0);  // with the start code's fourth byte, if it has one
  for (Mark& mark : marks_) {
    if (mark.start >= end) break;
    const bool holds_start = mark.start <= first && mark.end > start;
    const bool within = mark.start > first && mark.end <= end;
    const bool fresh = mark.timing && std::pair(mark.timing->pts, mark.timing->dts()) != last_stamp_;
    if (holds_start && !picture.timing) picture.arrival = mark.arrival;
    if (fresh && (holds_start || (within && mark.start <= slice))) picture.timing = mark.timing;
    if (fresh && picture.timing && mark.timing->pts == picture.timing->pts) picture.arrival = mark.arrival;
    if (holds_start) mark.timing.reset();
  }
  if (picture.timing) last_stamp_ = {picture.timing->pts, picture.timing->dts()};
}

void PictureCutter::cut_rest(std::vector<CutPicture>& out) {
  if (!read_picture_head(codec_, held_).slice_at) return;
  cut(std::ssize(held_), out);
  start_afresh();
}

void PictureCutter::pause(std::vector<CutPicture>& out) {
  if (seems_whole()) cut_rest(out);
}

void PictureCutter::finish(std::vector<CutPicture>& out) {
  pause(out);
  start_afresh();
  last_stamp_.reset();
  lost_ = true;
}

}  // namespace framealign::media
