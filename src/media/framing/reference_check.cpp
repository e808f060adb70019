#include "media/framing/reference_check.h"

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <set>

#include "media/common/picture_numbers.h"

// The fields are those of H.264 and H.265, section 7.3. Only the last SPS and PPS are kept.
namespace framealign::media {
namespace {

using Verdict = ReferenceCheck::Verdict;

constexpr size_t kStartCodeBytes = 3;
constexpr size_t kSliceHeaderBytes = 128;  // more than those that are read

ByteView first_slice_of(const PictureHead& head, ByteView picture) {
  const ByteView slice = picture.subspan(head.has_top ? *head.slice_at + kStartCodeBytes : picture.size());
  return slice.first(std::min(slice.size(), kSliceHeaderBytes));
}

// Each picture that others may refer to raises frame_num by one.
class H264Check final : public ReferenceCheck {
 public:
  Verdict judge(ByteView picture) const override {
    const PictureHead head = read_picture_head(Codec::h264, picture);
    const std::optional<uint32_t> number = number_of(first_slice_of(head, picture));
    if (!number || !next_ || head.instant_refresh || number == next_) return Verdict::follows;
    // A second field repeats the number, and an encoder may start it afresh without an IDR.
    const bool may_be_meant = numbering_.may_skip || *number <= 1 || wrapped(*number + 1) == next_;
    return may_be_meant ? Verdict::odd : Verdict::broken;
  }

  void pass(ByteView picture) override {
    const PictureHead head = read_picture_head(Codec::h264, picture);
    for (const ByteView set : head.parameter_sets) {
      if (is_sequence_set(id_of_parameter_set(Codec::h264, set))) numbering_ = read_h264_numbering(set);
    }
    const ByteView slice = first_slice_of(head, picture);
    const bool is_reference = (byte_at(slice, 0) & 0x60) != 0;
    if (const auto number = number_of(slice)) next_ = wrapped(*number + (is_reference ? 1 : 0));
  }

  void forget() override { next_.reset(); }
  int64_t numbers_wrap_after() const override {
    return int64_t{1} << (numbering_.number_bits == 0 ? kMostNumberBits : numbering_.number_bits);
  }

 private:
  uint32_t wrapped(uint32_t number) const { return number % (1U << numbering_.number_bits); }

  std::optional<uint32_t> number_of(ByteView slice) const {
    const std::vector<std::byte> body = body_of(Codec::h264, slice);
    BitReader reader(body);
    const uint32_t number = numbering_.read_frame_number(reader);
    return numbering_.number_bits == 0 || reader.at_end() ? std::nullopt : std::optional(number);
  }

  H264Numbering numbering_;
  std::optional<uint32_t> next_;
};

// Each picture lists the pictures that the decoder must keep, by their order counts.
class HevcCheck final : public ReferenceCheck {
 public:
  Verdict judge(ByteView picture) const override {
    const PictureHead head = read_picture_head(Codec::hevc, picture);
    const std::optional<Slice> slice = read_slice(first_slice_of(head, picture));
    if (!slice || !kept_ || slice->starts_afresh) return Verdict::follows;
    // An open GOP's keyframe uses none of those that it lists, and its leading pictures do.
    const auto is_missing = [&](const Reference& reference) {
      return (reference.is_used || head.instant_refresh) &&
             !kept_->contains(wrapped(slice->count + reference.distance));
    };
    // A count comes again after a lost IDR, and the old pictures then pass for the new.
    const bool is_repeated = std::ranges::count(recent_, wrapped(slice->count)) > 0;
    return is_repeated || std::ranges::any_of(slice->references, is_missing) ? Verdict::broken : Verdict::follows;
  }

  void pass(ByteView picture) override {
    const PictureHead head = read_picture_head(Codec::hevc, picture);
    for (const ByteView set : head.parameter_sets) {
      const ParameterSetId id = id_of_parameter_set(Codec::hevc, set);
      const std::vector<std::byte> body = body_of(Codec::hevc, set);
      if (is_sequence_set(id)) read_sequence_set(BitReader(body));
      if (is_picture_set(id)) read_picture_set(BitReader(body));
    }
    const bool is_broken = judge(picture) == Verdict::broken;
    const std::optional<Slice> slice = read_slice(first_slice_of(head, picture));
    if (!slice) return forget();
    std::set<uint32_t> kept{wrapped(slice->count)};
    for (const Reference& reference : slice->references) {
      const uint32_t count = wrapped(slice->count + reference.distance);
      if (!kept_ || is_broken || slice->starts_afresh || kept_->contains(count)) kept.insert(count);
    }
    if (!kept_ || is_broken || slice->starts_afresh) recent_.clear();
    recent_.push_front(wrapped(slice->count));
    recent_.resize(std::min({recent_.size(), kMostRecent, static_cast<size_t>(numbers_wrap_after() / 2)}));
    kept_ = std::move(kept);
  }

  void forget() override { kept_.reset(); }
  // Some encoders count in twos.
  int64_t numbers_wrap_after() const override {
    return int64_t{1} << (count_bits_ == 0 ? kMostNumberBits : count_bits_ - 1);
  }

 private:
  static constexpr uint32_t kMostReferences = 16;
  static constexpr uint32_t kMostSets = 64;
  static constexpr size_t kMostRecent = 32;

  struct Reference {
    int64_t distance = 0;
    bool is_used = false;
  };
  using References = std::vector<Reference>;  // earlier ones and then later ones, each from the nearest
  struct Slice {
    bool starts_afresh = false;
    int64_t count = 0;
    References references;
  };

  uint32_t wrapped(int64_t count) const { return static_cast<uint32_t>(count) % (1U << count_bits_); }

  std::optional<Slice> read_slice(ByteView unit) const {
    const unsigned type = byte_at(unit, 0) >> 1 & 0x3f;
    const bool is_random_access = type >= 16 && type <= 23;
    Slice slice{.starts_afresh = type >= 16 && type <= 20};
    if (count_bits_ == 0 || !extra_bits_ || unit.empty()) return std::nullopt;
    if (type == 19 || type == 20) return slice;
    const std::vector<std::byte> body = body_of(Codec::hevc, unit);
    BitReader reader(body);
    skip_codes(reader.skip(is_random_access ? 2 : 1), 1);
    skip_codes(reader.skip(*extra_bits_), 1);
    slice.count = reader.skip((has_output_flag_ ? 1 : 0) + (has_colour_planes_ ? 2 : 0)).bits(count_bits_);
    if (reader.bits(1) == 0) {
      slice.references = read_references(reader, true);
    } else {
      const uint32_t set = sets_.empty() ? 0 : reader.bits(static_cast<int>(std::bit_width(sets_.size() - 1)));
      if (set >= sets_.size()) return std::nullopt;
      slice.references = sets_[set];
    }
    return reader.at_end() ? std::nullopt : std::optional(slice);
  }

  References read_references(BitReader& reader, bool is_in_slice) const {
    if (!sets_.empty() && reader.bits(1) != 0) return read_predicted_references(reader, is_in_slice);
    References references;
    const std::array<uint32_t, 2> counts{reader.exp_golomb(), reader.exp_golomb()};
    for (int64_t direction = -1; const uint32_t count : counts) {
      int64_t distance = 0;
      for (uint32_t each = 0; each < std::min(count, kMostReferences); ++each) {
        distance += direction * (int64_t{reader.exp_golomb()} + 1);
        references.push_back({distance, reader.bits(1) != 0});
      }
      direction = 1;
    }
    return references;
  }

  References read_predicted_references(BitReader& reader, bool is_in_slice) const {
    References others =
        sets_[sets_.size() - 1 - std::min<size_t>(is_in_slice ? reader.exp_golomb() : 0, sets_.size() - 1)];
    others.emplace_back();
    const int64_t sign = reader.bits(1) != 0 ? -1 : 1;
    const int64_t shift = sign * (int64_t{reader.exp_golomb()} + 1);
    References references;
    for (const Reference& other : others) {
      const bool is_used = reader.bits(1) != 0;
      if ((is_used || reader.bits(1) != 0) && other.distance + shift != 0)
        references.push_back({other.distance + shift, is_used});
    }
    std::ranges::sort(references, {},
                      [](const Reference& each) { return std::pair(each.distance > 0, std::abs(each.distance)); });
    return references;
  }

  static void skip_scaling_lists(BitReader& reader) {
    for (int size = 0; size < 4; ++size) {
      for (int matrix = 0; matrix < (size == 3 ? 2 : 6); ++matrix) {
        const uint32_t coefficients = (size == 0 ? 16 : 64) + (size > 1 ? 1 : 0);
        skip_codes(reader, reader.bits(1) != 0 ? coefficients : 1);
      }
    }
  }

  void read_sequence_set(BitReader reader) {
    const uint32_t sub_layers = BitReader(reader).skip(4).bits(3);
    skip_to_hevc_sequence_id(reader);
    skip_codes(reader, 1);
    has_colour_planes_ = reader.exp_golomb() == 3 && reader.bits(1) != 0;
    skip_codes(reader, 2);
    skip_codes(reader, reader.bits(1) != 0 ? 4 + 2 : 2);  // any window, and the depths
    count_bits_ = read_number_bits(reader);
    skip_codes(reader, 3 * (reader.bits(1) != 0 ? sub_layers + 1 : 1));
    skip_codes(reader, 6);
    const bool is_scaled = reader.bits(1) != 0;
    if (is_scaled && reader.bits(1) != 0) skip_scaling_lists(reader);
    if (reader.skip(2).bits(1) != 0) {
      skip_codes(reader.skip(8), 2);
      reader.skip(1);
    }
    sets_.clear();
    for (uint32_t left = std::min(reader.exp_golomb(), kMostSets); left > 0; --left)
      sets_.push_back(read_references(reader, false));
  }

  void read_picture_set(BitReader reader) {
    skip_codes(reader, 2);
    has_output_flag_ = reader.skip(1).bits(1) != 0;
    extra_bits_ = reader.bits(3);
  }

  int count_bits_ = 0;
  bool has_colour_planes_ = false;
  bool has_output_flag_ = false;
  std::optional<uint32_t> extra_bits_;
  std::vector<References> sets_;
  std::optional<std::set<uint32_t>> kept_;
  std::deque<uint32_t> recent_;  // counts, the newest first
};

}  // namespace

std::unique_ptr<ReferenceCheck> ReferenceCheck::of(Codec codec) {
  if (codec == Codec::hevc) return std::make_unique<HevcCheck>();
  return std::make_unique<H264Check>();
}

}  // namespace framealign::media
