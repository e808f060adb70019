#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <set>

#include "base/core/limits.h"
#include "base/wire/reports.h"
#include "base/wire/store_messages.h"
#include "base/wire/time_messages.h"
#include "playout/output/cursor.h"

namespace framealign {
namespace {

// Fills every field, however deep, so a message that gains one is covered without a change here.
template <class T>
void draw(T& value) {
  if constexpr (std::is_same_v<T, bool> || std::is_same_v<T, std::string>) {
    value = *rc::gen::arbitrary<T>();
  } else if constexpr (wire::Scalar<T>) {
    value = std::bit_cast<T>(*rc::gen::arbitrary<std::array<uint8_t, sizeof(T)>>());
  } else if constexpr (wire::List<T>) {
    value.resize(*rc::gen::inRange<size_t>(0, 4));
    for (auto& item : value) draw(item);
  } else {
    std::apply([](auto&... field) { (draw(field), ...); }, wire::fields_of(value));
  }
}

template <class T>
std::vector<std::byte> draw_encoded() {
  T value;
  draw(value);
  return wire::encode(value);
}

size_t draw_place(size_t size) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<size_t>(0, size)); }

template <class Property>
void check(Property property) {
  const auto result =
      rc::detail::checkTestable(property, rc::detail::TestMetadata{}, rc::detail::TestParams{.seed = 1});
  std::ostringstream why;
  rc::detail::printResultMessage(result, why);
  EXPECT_TRUE(result.template is<rc::detail::SuccessResult>()) << why.str();
}

template <class T>
class Codec : public testing::Test {};
constexpr size_t kOptionalInOpenCamera = 6 + sizeof(Position) + sizeof(uint64_t);

using Messages = testing::Types<Hello, View, PhaseReport, NodeReport, OpenCamera, EncodedFrame, Put, Receipt, Holdings,
                                Subscribe, Notices, TimeReply, Cursor>;
TYPED_TEST_SUITE(Codec, Messages);

TYPED_TEST(Codec, DecodesWhatItEncodedAndIgnoresFieldsAddedLater) {
  check([] {
    const auto encoded = draw_encoded<TypeParam>();
    auto extended = encoded;
    extended.resize(encoded.size() + *rc::gen::inRange<size_t>(0, 9), std::byte{0xff});
    const auto decoded = wire::decode<TypeParam>(extended);
    RC_ASSERT(decoded.has_value());
    RC_ASSERT(std::ranges::equal(wire::encode(*decoded), encoded));
  });
}

// How many fields a message had in each earlier release.
template <class T>
std::set<size_t> earlier_field_counts() {
  if (std::is_same_v<T, Hello>) return {7};
  if (std::is_same_v<T, View>) return {12};
  if (std::is_same_v<T, NodeReport>) return {30, 33};
  if (std::is_same_v<T, OpenCamera>) return {8, 9, 10, 12, 13, 14, 15};
  if (std::is_same_v<T, EncodedFrame>) return {6, 8};
  if (std::is_same_v<T, Receipt>) return {15};
  if (std::is_same_v<T, Put>) return {4};
  if (std::is_same_v<T, Holdings>) return {7};
  if (std::is_same_v<T, Subscribe>) return {6};
  if (std::is_same_v<T, Notices>) return {9};
  if (std::is_same_v<T, TimeReply>) return {7};
  if (std::is_same_v<T, Cursor>) return {5};
  return {};
}

template <class T>
std::set<size_t> sizes_in_earlier_releases(const T& message) {
  std::set<size_t> sizes;
  size_t fields = 0;
  wire::ByteCounter counter;
  const auto count = [&]<class Field>(const Field& field) {
    if constexpr (!wire::Marker<const Field>) {
      wire::visit_nested<wire::layout_of<T>()>(field, counter);
      if (earlier_field_counts<T>().contains(++fields)) sizes.insert(counter.total);
    }
  };
  std::apply([&](const auto&... field) { (count(field), ...); }, message.fields());
  return sizes;
}

TYPED_TEST(Codec, RefusesEveryShortenedMessage) {
  check([] {
    const auto encoded = draw_encoded<TypeParam>();
    const std::set<size_t> earlier = sizes_in_earlier_releases(wire::decode<TypeParam>(encoded).value());
    for (size_t size = 0; size < encoded.size(); ++size)
      RC_ASSERT(wire::decode<TypeParam>(ByteView(encoded).first(size)).has_value() == earlier.contains(size));
  });
}

TYPED_TEST(Codec, AChangedByteIsRefusedOrMeansExactlyWhatItSays) {
  check([] {
    auto bytes = draw_encoded<TypeParam>();
    bytes[draw_place(bytes.size())] = std::byte{*rc::gen::arbitrary<uint8_t>()};
    if (const auto decoded = wire::decode<TypeParam>(bytes)) {
      auto again = wire::encode(*decoded);
      // A longer name can take the place of the last fields, which may be left off.
      if (std::is_same_v<TypeParam, OpenCamera> && again.size() > bytes.size() &&
          again.size() <= bytes.size() + kOptionalInOpenCamera)
        again.resize(bytes.size());
      RC_ASSERT(again.size() <= bytes.size());
      // A shorter name or list, or a greater length, leaves bytes in a nested struct that pass for a later release's.
      if (wire::layout_of<TypeParam>() == wire::Layout::growable && again.size() < bytes.size()) return;
      RC_ASSERT(std::ranges::equal(again, ByteView(bytes).first(again.size())));
    }
  });
}

Cursor draw_sound_cursor() {
  const auto draw_time = [] { return ClusterTime(Duration(*rc::gen::inRange<int64_t>(0, int64_t{1} << 61))); };
  Cursor cursor;
  draw(cursor);
  cursor.last_instant = draw_time();
  cursor.delay = Duration(*rc::gen::inRange(kMinDelay.count(), kMaxDelay.count()));
  for (size_t index = 0; TrackState & track : cursor.tracks) {
    track.camera = std::to_string(index++);
    track.progress = {.run = *rc::gen::inRange<RunId>(0, 1000), .last_time = draw_time()};
    track.windows = {{.from = draw_time()}};
  }
  return cursor;
}

TEST(CursorBytes, GiveBackTheSameCursor) {
  check([] {
    const Cursor cursor = draw_sound_cursor();
    const Result<Cursor> decoded = decode_cursor(encode_cursor(cursor));
    RC_ASSERT(decoded.has_value());
    RC_ASSERT(std::ranges::equal(wire::encode(*decoded), wire::encode(cursor)));
  });
}

TEST(CursorBytes, AreRefusedAfterAnyFlipOrCut) {
  check([] {
    auto bytes = encode_cursor(draw_sound_cursor());
    const size_t at = draw_place(bytes.size());
    RC_ASSERT(!decode_cursor(ByteView(bytes).first(at)).has_value());
    bytes[at] ^= std::byte{1} << *rc::gen::inRange(0, 8);
    RC_ASSERT(!decode_cursor(bytes).has_value());
  });
}

}  // namespace
}  // namespace framealign
