#include "media/common/video_syntax.h"

extern "C" {
#include <libavutil/opt.h>
}

#include <algorithm>
#include <cstring>

namespace framealign::media {
namespace {

constexpr size_t kStartCodeBytes = 3;
constexpr size_t kSliceHeaderBytes = 4096;  // more than any has
constexpr unsigned kRecoveryPoint = 6;
constexpr uint32_t kMaxRecoveryFrames = 1 << 16;

enum class Unit : uint8_t { other, delimiter, video_set, sequence_set, picture_set, sei, key_slice, slice };

Unit classify(Codec codec, ByteView unit) {
  if (codec == Codec::hevc) {
    switch (const unsigned type = byte_at(unit, 0) >> 1 & 0x3f) {
      case 32:
        return Unit::video_set;
      case 33:
        return Unit::sequence_set;
      case 34:
        return Unit::picture_set;
      case 35:
        return Unit::delimiter;
      case 39:
        return Unit::sei;
      default:
        if (type >= 16 && type <= 21) return Unit::key_slice;
        return type < 32 ? Unit::slice : Unit::other;
    }
  }
  switch (byte_at(unit, 0) & 0x1f) {
    case 1:
    case 2:
      return Unit::slice;
    case 5:
      return Unit::key_slice;
    case 6:
      return Unit::sei;
    case 7:
      return Unit::sequence_set;
    case 8:
      return Unit::picture_set;
    case 9:
      return Unit::delimiter;
    default:
      return Unit::other;
  }
}

size_t header_bytes(Codec codec) { return codec == Codec::hevc ? 2 : 1; }

std::optional<int> recovery_point_in(Codec codec, ByteView sei) {
  std::optional<int> frames;
  for_each_sei(codec, sei, [&](size_t type, ByteView message) {
    if (type != kRecoveryPoint || frames) return;
    const uint32_t code = std::min(BitReader(message).exp_golomb(), kMaxRecoveryFrames);
    // HEVC's count is signed.
    frames = static_cast<int>(codec == Codec::hevc ? code % 2 * (code + 1) / 2 : code);
  });
  return frames;
}

}  // namespace

std::vector<std::byte> body_of(Codec codec, ByteView unit) {
  std::vector<std::byte> body;
  int zeros = 0;
  for (const std::byte byte : unit.subspan(std::min(header_bytes(codec), unit.size()))) {
    if (zeros < 2 || byte != std::byte{3}) body.push_back(byte);
    zeros = byte == std::byte{0} ? zeros + 1 : 0;
  }
  return body;
}

void for_each_sei(Codec codec, ByteView unit, const std::function<void(size_t type, ByteView message)>& take) {
  const std::vector<std::byte> body = body_of(codec, unit);
  size_t at = 0;
  const auto number = [&] {
    size_t sum = 0;
    for (unsigned byte = 0xff; byte == 0xff; sum += byte) byte = byte_at(body, at++);
    return sum;
  };
  while (at < body.size()) {
    const size_t type = number();
    const size_t size = number();
    if (at < body.size()) take(type, ByteView(body).subspan(at, std::min(size, body.size() - at)));
    at += size;
  }
}

void skip_to_hevc_sequence_id(BitReader& reader) {
  constexpr size_t kProfileBits = 88;
  constexpr size_t kLevelBits = 8;
  const uint32_t sub_layers = reader.skip(4).bits(3);
  reader.skip(1 + kProfileBits + kLevelBits);
  size_t sub_layer_bits = sub_layers > 0 ? 2 * (8 - sub_layers) : 0;
  for (uint32_t layer = 0; layer < sub_layers; ++layer) {
    sub_layer_bits += reader.bits(1) * kProfileBits;
    sub_layer_bits += reader.bits(1) * kLevelBits;
  }
  reader.skip(sub_layer_bits);
}

ByteView from_start_code(ByteView bytes) {
  const void* found = bytes.empty() ? nullptr : memmem(bytes.data(), bytes.size(), "\0\0\1", kStartCodeBytes);
  return found == nullptr ? bytes.last(0) : bytes.subspan(static_cast<const std::byte*>(found) - bytes.data());
}

void append_unit(std::vector<std::byte>& frame, ByteView unit) {
  frame.resize(frame.size() + kStartCodeBytes);
  frame.push_back(std::byte{1});
  frame.insert(frame.end(), unit.begin(), unit.end());
}

PictureHead read_picture_head(Codec codec, ByteView frame) {
  PictureHead head;
  for (ByteView rest = from_start_code(frame); rest.size() > kStartCodeBytes + header_bytes(codec);) {
    ByteView unit = rest.subspan(kStartCodeBytes);
    const Unit kind = classify(codec, unit);
    if (kind == Unit::key_slice || kind == Unit::slice) {
      head.slice_at = frame.size() - rest.size();
      head.has_top = (byte_at(unit, header_bytes(codec)) & 0x80) != 0;
      head.instant_refresh = kind == Unit::key_slice;
      break;
    }
    rest = from_start_code(unit);
    unit = unit.first(unit.size() - rest.size());
    while (!unit.empty() && unit.back() == std::byte{0}) unit = unit.first(unit.size() - 1);
    if (kind == Unit::delimiter) head.sets_at = static_cast<size_t>(unit.data() - frame.data()) + unit.size();
    if (kind == Unit::sei) head.sei_units.push_back(unit);
    if (kind == Unit::sei && !head.recovers_after) head.recovers_after = recovery_point_in(codec, unit);
    if (kind == Unit::video_set || kind == Unit::sequence_set || kind == Unit::picture_set) {
      head.parameter_sets.push_back(unit);
    }
    head.has_sequence_set = head.has_sequence_set || kind == Unit::sequence_set;
  }
  return head;
}

std::vector<std::byte> hevc_with_broken_link(ByteView keyframe) {
  constexpr unsigned kCleanRandomAccess = 21;
  constexpr unsigned kBrokenLink = 16;
  std::vector<std::byte> changed(keyframe.begin(), keyframe.end());
  for (ByteView rest = from_start_code(keyframe); !rest.empty(); rest = from_start_code(rest)) {
    rest = rest.subspan(kStartCodeBytes);
    if (byte_at(rest, 0) >> 1 == kCleanRandomAccess)
      changed[keyframe.size() - rest.size()] ^= std::byte{(kCleanRandomAccess ^ kBrokenLink) << 1};
  }
  return changed;
}

bool is_all_intra_h264(ByteView frame) {
  constexpr uint32_t kSliceTypes = 5;
  constexpr uint32_t kIntra = 2;
  bool intra = false;
  for (ByteView rest = from_start_code(frame); !rest.empty(); rest = from_start_code(rest)) {
    rest = rest.subspan(kStartCodeBytes);
    if (classify(Codec::h264, rest) != Unit::slice) continue;
    BitReader reader(rest.subspan(1));
    reader.exp_golomb();
    intra = reader.exp_golomb() % kSliceTypes == kIntra;
    if (!intra) break;
  }
  return intra;
}

int count_slices(Codec codec, ByteView frame) {
  int slices = 0;
  for (ByteView rest = from_start_code(frame); !rest.empty(); rest = from_start_code(rest)) {
    rest = rest.subspan(kStartCodeBytes);
    if (const Unit kind = classify(codec, rest); kind == Unit::slice || kind == Unit::key_slice) ++slices;
  }
  return slices;
}

ParameterSetId id_of_parameter_set(Codec codec, ByteView unit) {
  constexpr uint32_t kIds = 256;
  const Unit kind = classify(codec, unit);
  const std::vector<std::byte> body = body_of(codec, unit);
  BitReader reader(body);
  if (kind == Unit::sequence_set && codec == Codec::h264) reader.skip(24);
  if (kind == Unit::sequence_set && codec == Codec::hevc) skip_to_hevc_sequence_id(reader);
  return {static_cast<unsigned>(kind), kind == Unit::video_set ? reader.bits(4) : reader.exp_golomb() % kIds};
}

bool is_picture_set(ParameterSetId id) { return id.first == static_cast<unsigned>(Unit::picture_set); }

bool is_sequence_set(ParameterSetId id) { return id.first == static_cast<unsigned>(Unit::sequence_set); }

int reorder_depth(Codec codec, ByteView keyframe) {
  const AVCodec* decoder = avcodec_find_decoder(id_of(codec));
  const Owned<AVCodecContext> context(avcodec_alloc_context3(decoder));
  if (!context || avcodec_open2(context.get(), decoder, nullptr) < 0) return 0;
  avcodec_send_packet(context.get(), packet_of(keyframe).get());
  return context->has_b_frames;
}

PictureParser::PictureParser(Codec codec)
    : codec_(codec),
      parser_(av_parser_init(id_of(codec))),
      context_(avcodec_alloc_context3(avcodec_find_decoder(id_of(codec)))) {
  invariant(parser_ && context_);
  // FFmpeg 5 leaves this to the decoder, and would give H.264's rate in fields.
  if (codec == Codec::h264) av_opt_set_int(context_.get(), "ticks_per_frame", 2, 0);
  parser_->flags |= PARSER_FLAG_COMPLETE_FRAMES;
}

PictureFacts PictureParser::read(ByteView frame) {
  const size_t head_size = read_picture_head(codec_, frame).slice_at.value_or(frame.size()) + kSliceHeaderBytes;
  const Owned<AVPacket> packet = packet_of(frame.first(std::min(frame.size(), head_size)));
  uint8_t* parsed = nullptr;
  int parsed_size = 0;
  av_parser_parse2(parser_.get(), context_.get(), &parsed, &parsed_size, packet->data, packet->size, 0, 0, 0);
  PictureFacts facts{.width = parser_->width, .height = parser_->height, .order_count = parser_->output_picture_number};
  const bool is_top = parser_->picture_structure == AV_PICTURE_STRUCTURE_TOP_FIELD;
  const bool is_field = is_top || parser_->picture_structure == AV_PICTURE_STRUCTURE_BOTTOM_FIELD;
  facts.is_field = is_field && codec_ == Codec::h264;
  facts.pairs_with_last = facts.is_field && parser_->field_order != AV_FIELD_UNKNOWN;
  if (is_field) {
    (facts.is_field ? facts.top_field_first : facts.lone_field_is_top) = is_top;
  } else if (parser_->field_order == AV_FIELD_TT || parser_->field_order == AV_FIELD_BB) {
    facts.top_field_first = parser_->field_order == AV_FIELD_TT;
  }
  if (const AVRational rate = context_->framerate; rate.num > 0 && rate.den > 0) {
    facts.stated_rate = FrameRate{static_cast<uint32_t>(rate.num), static_cast<uint32_t>(rate.den)};
  }
  return facts;
}

}  // namespace framealign::media
