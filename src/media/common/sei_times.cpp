#include "media/common/sei_times.h"

#include <array>
#include <utility>

#include "media/common/picture_numbers.h"

// The fields are those of annexes D and E of H.264 and H.265.
namespace framealign::media {
namespace {

constexpr size_t kPictureTiming = 1;
constexpr size_t kUnregistered = 5;
constexpr size_t kTimeCode = 136;

std::optional<MisbTime> read_misb(ByteView message) {
  constexpr size_t kNameBytes = 16;
  constexpr size_t kBytes = 28;
  constexpr std::string_view kMicroseconds = "MISPmicrosectime";
  constexpr std::string_view kHevcMicroseconds = "\xa8\x68\x7d\xd4\xd7\x59\x37\x58\xa5\xce\xf0\x33\x8b\x65\x45\xf1";
  constexpr std::string_view kHevcNanoseconds = "\xcf\x84\x82\x78\xee\x23\x30\x6c\x92\x65\xe8\xfe\xf2\x2f\xb8\xb8";
  if (message.size() < kBytes) return std::nullopt;
  const std::string_view name = text_of(message.first(kNameBytes));
  if (name != kMicroseconds && name != kHevcMicroseconds && name != kHevcNanoseconds) return std::nullopt;
  BitReader reader(message.subspan(kNameBytes));
  const bool is_locked = reader.bits(1) == 0;
  uint64_t count = reader.skip(7).bits(16);
  for (int pair = 1; pair < 4; ++pair) {
    if (reader.bits(8) != 0xff) return std::nullopt;
    count = count << 16 | reader.bits(16);
  }
  const uint64_t unit_ns = name == kHevcNanoseconds ? 1 : 1000;
  if (count >= (uint64_t{1} << 62) / unit_ns) return std::nullopt;
  return MisbTime{Duration(count * unit_ns), is_locked};
}

void skip_if_present(BitReader& reader, size_t bits) { reader.skip(reader.bits(1) * bits); }

}  // namespace

SeiTimeReader::Layout SeiTimeReader::layout_in(ByteView sequence_set) {
  constexpr uint32_t kOwnAspectRatio = 255;
  constexpr uint32_t kMostSchedules = 32;
  const std::vector<std::byte> body = body_of(Codec::h264, sequence_set);
  BitReader reader(body);
  reader.skip(read_h264_numbering(reader).may_have_fields ? 2 : 1);
  skip_codes(reader, 4 * reader.bits(1));  // cropping
  if (reader.bits(1) == 0) return {};
  if (reader.bits(1) != 0 && reader.bits(8) == kOwnAspectRatio) reader.skip(32);
  skip_if_present(reader, 1);                                    // overscan
  if (reader.bits(1) != 0) skip_if_present(reader.skip(4), 24);  // colours
  skip_codes(reader, 2 * reader.bits(1));                        // the place of chroma
  skip_if_present(reader, 65);                                   // the frame rate
  Layout layout;
  for (int decoder_model = 0; decoder_model < 2; ++decoder_model) {
    if (reader.bits(1) == 0) continue;
    const uint32_t schedules = reader.exp_golomb() % kMostSchedules + 1;
    reader.skip(8);
    for (uint32_t each = 0; each < schedules; ++each, reader.skip(1)) skip_codes(reader, 2);
    layout.delay_bits = reader.skip(5).bits(5) + 1;
    layout.delay_bits += reader.bits(5) + 1;
    layout.offset_bits = reader.bits(5);
  }
  layout.has_timecodes = reader.skip(layout.delay_bits > 0 ? 1 : 0).bits(1) != 0;
  return layout;
}

SeiTimes SeiTimeReader::read(const PictureHead& head) {
  for (const ByteView set : head.parameter_sets) {
    if (codec_ == Codec::h264 && is_sequence_set(id_of_parameter_set(codec_, set))) layout_ = layout_in(set);
  }
  SeiTimes times;
  for (const ByteView unit : head.sei_units) {
    for_each_sei(codec_, unit, [&](size_t type, ByteView message) {
      if (type == kUnregistered && !times.misb) times.misb = read_misb(message);
      if (type == (codec_ == Codec::h264 ? kPictureTiming : kTimeCode) && !times.timecode)
        read_timecodes(message, times);
    });
  }
  return times;
}

// There may be one for each field. This gives the first.
void SeiTimeReader::read_timecodes(ByteView message, SeiTimes& times) {
  constexpr std::array<uint32_t, 16> kCountByStructure{1, 1, 1, 2, 2, 3, 3, 2, 3};
  if (codec_ == Codec::h264 && !layout_.has_timecodes) return;
  BitReader reader(message);
  std::optional<int32_t> second = last_second_;
  for (uint32_t count = codec_ == Codec::h264 ? kCountByStructure[reader.skip(layout_.delay_bits).bits(4)]
                                              : reader.bits(2);
       count > 0; --count) {
    if (reader.bits(1) == 0) continue;
    const SeiTimes next = read_timecode(reader, second);
    if (!next.timecode || reader.position() > 8 * message.size()) break;
    if (!times.timecode) times = {next.timecode, times.misb, next.second_with_zeros};
    second = next.timecode->second;
    reader.skip(codec_ == Codec::h264 ? layout_.offset_bits : reader.bits(5));
  }
  last_second_ = second;
}

SeiTimes SeiTimeReader::read_timecode(BitReader& reader, std::optional<int32_t> last_second) const {
  constexpr uint32_t kDropFrameCounting = 4;
  constexpr std::array<std::pair<int, int32_t>, 3> kBitsAndLimits{{{6, 60}, {6, 60}, {5, 24}}};
  const uint32_t counting = reader.skip(codec_ == Codec::h264 ? 3 : 1).bits(5);
  const bool is_full = reader.bits(1) != 0;
  const bool has_dropped = reader.skip(1).bits(1) != 0;
  Timecode timecode{.frame = static_cast<int32_t>(reader.bits(codec_ == Codec::h264 ? 8 : 9)),
                    .drops_frames = has_dropped || counting == kDropFrameCounting};
  int32_t unit = 1;
  for (const auto& [bits, limit] : kBitsAndLimits) {
    if (!is_full && reader.bits(1) == 0) {
      if (!last_second && unit == 1) return {};
      const int32_t stated = std::exchange(timecode.second, timecode.second + last_second.value_or(0) / unit * unit);
      return {.timecode = timecode, .second_with_zeros = stated};
    }
    const auto value = static_cast<int32_t>(reader.bits(bits));
    if (value >= limit) return {};
    timecode.second += value * unit;
    unit *= limit;
  }
  return {timecode};
}

}  // namespace framealign::media
