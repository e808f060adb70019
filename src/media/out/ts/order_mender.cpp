#include "media/out/ts/order_mender.h"

#include <algorithm>

#include "media/common/video_syntax.h"

namespace framealign::media {
namespace {

constexpr size_t kStartCodeBytes = 3;
constexpr size_t kHeadBytes = 24;  // more than a slice has up to its order count
constexpr uint32_t kCountsPerFrame = 2;
constexpr std::byte kEscape{3};

// Enough of its start, and up to where no escape is under way.
ByteView head_of(ByteView slice) {
  size_t size = std::min(kHeadBytes, slice.size());
  while (size < slice.size() && slice[size - 1] <= kEscape) ++size;
  return slice.first(size);
}

bool is_plain_slice(ByteView unit) {
  const unsigned type = byte_at(unit, 0) & 0x1f;
  return type == 1 || type == 2;
}

}  // namespace

Bytes OrderMender::pass(Bytes frame, bool is_key_after_gap) {
  const PictureHead head = read_picture_head(Codec::h264, frame.view());
  for (const ByteView set : head.parameter_sets) {
    if (is_sequence_set(id_of_parameter_set(Codec::h264, set))) numbering_ = read_h264_numbering(set);
  }
  if (head.instant_refresh) {
    last_reference_ = shift_ = 0;
    return frame;
  }
  if (!head.slice_at || numbering_.order_bits == 0) return frame;
  const auto body = body_of(Codec::h264, head_of(frame.view().subspan(*head.slice_at + kStartCodeBytes)));
  const uint32_t count = at_order_count(body).bits(numbering_.order_bits);
  // As far as a count can step, since a decoder makes up the references that it has missed, just after its last.
  const uint32_t longest_step = (1U << (numbering_.order_bits - 1)) - kCountsPerFrame;
  if (is_key_after_gap && last_reference_) shift_ = wrapped(*last_reference_ + longest_step - count);
  if ((byte_at(frame.view(), *head.slice_at + kStartCodeBytes) & 0x60) != 0) last_reference_ = wrapped(count + shift_);
  return shift_ == 0 ? frame : shifted(frame.view());
}

BitReader OrderMender::at_order_count(ByteView slice_body) const {
  BitReader reader(slice_body);
  numbering_.read_frame_number(reader);
  if (numbering_.may_have_fields && reader.bits(1) != 0) reader.skip(1);
  return reader;
}

void OrderMender::append_shifted(std::vector<std::byte>& out, ByteView slice) const {
  const ByteView head = head_of(slice);
  std::vector<std::byte> body = body_of(Codec::h264, head);
  BitReader reader = at_order_count(body);
  const uint32_t count = reader.bits(numbering_.order_bits);
  size_t at = reader.position();
  for (uint32_t flips = reader.at_end() ? 0 : count ^ wrapped(count + shift_); flips != 0; flips >>= 1) {
    --at;
    body[at / 8] ^= std::byte((flips & 1) << (7 - at % 8));
  }
  out.push_back(slice.front());
  int zeros = 0;
  for (const std::byte byte : body) {
    if (zeros == 2 && byte <= kEscape) {
      out.push_back(kEscape);
      zeros = 0;
    }
    out.push_back(byte);
    zeros = byte == std::byte{0} ? zeros + 1 : 0;
  }
  std::ranges::copy(slice.subspan(head.size()), std::back_inserter(out));
}

Bytes OrderMender::shifted(ByteView frame) const {
  std::vector<std::byte> out;
  out.reserve(frame.size() + kHeadBytes);
  const auto copy_up_to = [&](ByteView rest) {
    out.insert(out.end(), frame.begin(), frame.end() - std::ssize(rest));
    frame = rest;
  };
  for (ByteView rest = from_start_code(frame); !rest.empty(); rest = from_start_code(frame)) {
    copy_up_to(rest.subspan(kStartCodeBytes));
    ByteView unit = frame.first(frame.size() - from_start_code(frame).size());
    while (!unit.empty() && unit.back() == std::byte{0}) unit = unit.first(unit.size() - 1);
    if (!is_plain_slice(unit)) continue;
    append_shifted(out, unit);
    frame = frame.subspan(unit.size());
  }
  copy_up_to({});
  return Bytes::adopt(std::move(out));
}

}  // namespace framealign::media
