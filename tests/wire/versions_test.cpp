// What lets two releases work together, and what must stay as released.
#include <gmock/gmock.h>

#include "base/wire/group_messages.h"
#include "base/wire/store_messages.h"
#include "base/wire/view.h"

namespace framealign {
namespace {

using testing::HasSubstr;

struct Seat {
  std::string name;
  FRAMEALIGN_FIELDS(name)
};

struct LaterSeat {
  std::string name;
  std::string rack = "unknown";
  FRAMEALIGN_FIELDS(name, wire::kMayEnd, rack)
};

struct StoredSeat {
  std::string name;
  std::string rack = "unknown";
  FRAMEALIGN_FIELDS(name, wire::kPeersOnly, rack)
};

template <class Item, wire::Layout kChosen = wire::Layout::growable>
struct Seats {
  static constexpr auto kLayout = kChosen;
  std::vector<Item> items;
  uint32_t after = 0;
  FRAMEALIGN_FIELDS(items, after)
};

TEST(GrowableLayout, AnEarlierReleaseSkipsWhatAListsItemsHaveGained) {
  const auto read = wire::decode<Seats<Seat>>(wire::encode(Seats<LaterSeat>{{{"a", "left"}, {"b", "right"}}, 7}));
  EXPECT_EQ(read.value_or(Seats<Seat>{}).items.at(1).name, "b");
  EXPECT_EQ(read.value_or(Seats<Seat>{}).after, 7);
}

TEST(GrowableLayout, ALaterReleaseKeepsItsDefaultsForWhatTheyLack) {
  const auto read = wire::decode<Seats<LaterSeat>>(wire::encode(Seats<Seat>{{{"a"}, {"b"}}, 7}));
  EXPECT_EQ(read.value_or(Seats<LaterSeat>{}).items.at(0).rack, "unknown");
  EXPECT_EQ(read.value_or(Seats<LaterSeat>{}).after, 7);
}

TEST(PackedLayout, StaysTheSameWhenAStructGrowsBetweenPeers) {
  using Stored = Seats<StoredSeat, wire::Layout::packed>;
  const auto released = wire::encode(Seats<Seat, wire::Layout::packed>{{{"a"}}, 7});
  EXPECT_EQ(wire::encode(Stored{{{"a", "left"}}, 7}), released);
  EXPECT_EQ(wire::decode<Stored>(released).value_or(Stored{}).after, 7);
  const auto sent = wire::decode<Seats<StoredSeat>>(wire::encode(Seats<StoredSeat>{{{"a", "left"}}}));
  EXPECT_EQ(sent.value_or(Seats<StoredSeat>{}).items.at(0).rack, "left");
}

template <class T>
void put_one_in_each_list(T& value) {
  if constexpr (wire::List<T>) {
    put_one_in_each_list(value.emplace_back());
  } else if constexpr (wire::Struct<T>) {
    std::apply([](auto&... field) { (put_one_in_each_list(field), ...); }, wire::fields_of(value));
  }
}

template <class T>
size_t packed_size() {
  std::vector<T> list;
  put_one_in_each_list(list);
  return wire::encoded_size(list) - sizeof(uint32_t);
}

// These lie inside files of earlier releases, or messages to other programs. A new field goes after kPeersOnly.
TEST(PackedLayout, OfReleasedStructsDoesNotChange) {
  EXPECT_EQ(packed_size<EntryHeader>(), 96);
  EXPECT_EQ(packed_size<View>(), 304);
  EXPECT_EQ(packed_size<AgentReport>(), 254);
  EXPECT_EQ(packed_size<OutputReport>(), 188);
  EXPECT_EQ(packed_size<ShowReport>(), 158);
  EXPECT_EQ(packed_size<NamedGap>(), 29);
}

Result<Hello> greet_with(const std::vector<std::byte>& body) {
  return read_hello({static_cast<uint8_t>(Hello::kType), body, {}});
}

std::vector<std::byte> documented_hello(Purpose purpose) {
  auto bytes = wire::encode(Hello{.version = kPublicVersion, .purpose = purpose, .name = "a"});
  bytes.resize(4 + 2 + 1 + (4 + 1) + 8);
  return bytes;
}

Message of_type(MessageType type) { return {static_cast<uint8_t>(type), {}, {}}; }

TEST(Hello, OfALaterReleaseSettlesOnTheNewestVersionThatBothSpeak) {
  const auto hello =
      greet_with(wire::encode(Hello{.name = "a", .newest_version = static_cast<uint16_t>(kNewestVersion + 3)}));
  EXPECT_EQ(hello.value().agreed_version(), kNewestVersion);
}

TEST(Hello, IsRefusedIfNoVersionIsShared) {
  const Hello later{.version = static_cast<uint16_t>(kNewestVersion + 1),
                    .name = "a",
                    .newest_version = static_cast<uint16_t>(kNewestVersion + 2)};
  EXPECT_THAT(greet_with(wire::encode(later)).error(), HasSubstr("is not supported"));
}

TEST(Hello, OfThePublicVersionAllowsOnlyPublicMessages) {
  const Hello hello = greet_with(documented_hello(Purpose::read)).value();
  EXPECT_EQ(hello.agreed_version(), kPublicVersion);
  EXPECT_TRUE(hello.allows(of_type(Lookup::kType)));
  EXPECT_THAT(hello.allows(of_type(Subscribe::kType)).error(), HasSubstr("upgrade it"));
}

TEST(Hello, OfAnOldAgentOrNodeIsToldToUpgrade) {
  for (const Purpose purpose : {Purpose::publish, Purpose::repair, Purpose::conduct})
    EXPECT_THAT(greet_with(documented_hello(purpose)).error(), HasSubstr("upgrade it"));
}

TEST(UnknownMessages, AreSkippedOnlyInTheirRange) {
  const auto dispatch = [](uint8_t type) {
    return wire::dispatch<Heartbeat>({type, {}, {}}, [](const Heartbeat&) -> Result<> { return failure("handled"); });
  };
  EXPECT_FALSE(dispatch(191));
  EXPECT_TRUE(dispatch(192));
  EXPECT_TRUE(dispatch(239));
  EXPECT_FALSE(dispatch(240));
}

}  // namespace
}  // namespace framealign
