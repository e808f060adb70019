#include "playout/plain/early_frames.h"

#include <gmock/gmock.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

constexpr uint64_t kFrameBytes = 20'000;
constexpr uint64_t kAmpleRoom = uint64_t{1} << 30;

// A client that does what the protocol page says about early frames, and counts what it is sent.
class Keeper : public Link::Handler {
 public:
  explicit Keeper(Rig& rig) : rig_(rig), host_(rig.world.add_computer("keeper").start_process()) {}

  void watch(size_t node, Watch request) {
    link = host_.connect(rig_.seats[node].computer->address(), *this);
    wire::send(*link, Hello{.purpose = Purpose::watch, .name = "keeper"});
    request.cameras = {"camera"};
    request.delay = kDefaultDelay;
    request.patience = kDefaultPatience;
    request.cursor = cursor_;
    for (const auto& [position, entry] : early) request.held.items.push_back({"camera", Range::of(position)});
    wire::send(*link, request);
    for (int ready = 0; ready < 4; ++ready) wire::send(*link, Ready{});
    sent_early = whole = bare = most_held = 0;
  }

  std::unique_ptr<Link> link;
  std::map<Position, Entry> early;
  size_t sent_early = 0;
  size_t whole = 0;  // GroupFrames
  size_t bare = 0;
  size_t most_held = 0;

 private:
  void on_message(Message& message) override {
    std::ignore = wire::dispatch<EarlyFrame, GroupFrame, GroupSeal>(message, [&](const auto& body) {
      take(body, message.payload);
      return Result<>();
    });
  }

  void take(const EarlyFrame& frame, const Bytes& payload) {
    EXPECT_TRUE(early.try_emplace(frame.header.position(), Entry{frame.header, payload}).second);
    ++sent_early;
    most_held = std::max(most_held, early.size());
  }

  void take(const GroupFrame& frame, const Bytes& payload) {
    const auto held = early.find(frame.header.position());
    EXPECT_EQ(payload.empty(), held != early.end());
    EXPECT_TRUE((Entry{frame.header, held != early.end() ? held->second.payload : payload}.intact()));
    ++(payload.empty() ? bare : whole);
  }

  void take(const GroupSeal& seal, const Bytes& /*payload*/) {
    std::erase_if(early, [&](const auto& item) { return item.second.header.instant <= seal.instant; });
    cursor_ = seal.cursor;
    wire::send(*link, Ready{});
  }

  void on_closed(const std::string& reason) override { ADD_FAILURE() << reason; }

  Rig& rig_;
  Host& host_;
  std::string cursor_;
};

class EarlyFramesTest : public testing::Test {
 protected:
  void watch_for(Duration time, const Watch& request, size_t node = 0) {
    client_.watch(node, request);
    rig_.world.run_for(time);
  }

  Rig rig_;
  Machine& machine_ = rig_.on_air(rig_.add_machine());
  Keeper client_{rig_};
};

TEST_F(EarlyFramesTest, NoneGoToAClientThatHasNoRoom) {
  watch_for(5s, {});
  EXPECT_EQ(client_.sent_early + client_.bare, 0);
  EXPECT_GT(client_.whole, 200);
}

TEST_F(EarlyFramesTest, NoneGoToACompleteClient) {
  watch_for(5s, {.complete = true, .early_room = {kAmpleRoom}});
  EXPECT_EQ(client_.sent_early + client_.bare, 0);
  EXPECT_GT(client_.whole, 100);
}

TEST_F(EarlyFramesTest, EachFrameCrossesOnceWellAheadOfItsGroup) {
  watch_for(5s, {.early_room = {kAmpleRoom}});
  EXPECT_GT(client_.bare, 200);
  EXPECT_EQ(client_.whole, 0);
  EXPECT_EQ(client_.sent_early, client_.bare + client_.early.size());
  EXPECT_GE(client_.early.size(), 5);  // 100 ms
}

TEST_F(EarlyFramesTest, TheyKeepWithinTheRoom) {
  watch_for(5s, {.early_room = {4 * kFrameBytes - 1}});
  EXPECT_EQ(client_.most_held, 3);
  EXPECT_GT(client_.bare, 200);
}

TEST_F(EarlyFramesTest, AFrameLargerThanTheRoomGoesWithItsGroup) {
  watch_for(5s, {.early_room = {kFrameBytes - 1}});
  EXPECT_EQ(client_.sent_early, 0);
  EXPECT_GT(client_.whole, 200);
}

TEST_F(EarlyFramesTest, ANewNodeSendsOnlyTheHeadersOfThoseThatAreHeld) {
  watch_for(3s, {.early_room = {kAmpleRoom}});
  const size_t brought = client_.early.size();
  watch_for(2s, {.early_room = {kAmpleRoom}}, 1);
  EXPECT_GT(client_.bare, 95);
  EXPECT_EQ(client_.whole, 0);
  EXPECT_EQ(brought + client_.sent_early, client_.bare + client_.early.size());
}

TEST_F(EarlyFramesTest, RestEndsThem) {
  watch_for(3s, {.early_room = {kAmpleRoom}});
  client_.link.reset();
  client_.watch(0, {.early_room = {kAmpleRoom}});
  wire::send(*client_.link, Rest{});
  rig_.world.run_for(2s);
  EXPECT_EQ(client_.sent_early, 0);
}

Frame frame_of(const Camera& camera, uint64_t index, size_t bytes) {
  const EntryHeader header{.run = 1, .index = index, .instant = ClusterTime(index * 1ms), .hash = index};
  return {&camera, header, Bytes::stand_in(bytes_of("frame"), bytes)};
}

TEST(EarlyFrames, AreListedAsRangesUntilTheirInstantIsPassed) {
  const Camera camera{"camera"};
  EarlyFrames frames;
  for (const uint64_t index : {1, 2, 3, 5}) ASSERT_TRUE(frames.keep(frame_of(camera, index, 5)));
  frames.forget_through(ClusterTime(1ms));
  EXPECT_THAT(frames.list(), testing::ElementsAre(testing::Field(&HeldFrames::range, Range{1, 2, 4}),
                                                  testing::Field(&HeldFrames::range, Range{1, 5, 6})));
  EntryHeader header = frame_of(camera, 2, 5).header;
  EXPECT_TRUE(frames.payload_of(camera, header));
  ++header.hash;
  EXPECT_FALSE(frames.payload_of(camera, header));
}

// A spare that takes a camera over stamps its frames on the same beat as the agent that it supersedes.
TEST(EarlyFrames, OfTwoRunsMayShareAnInstant) {
  const Camera camera{"camera"};
  EarlyFrames frames;
  Frame rival = frame_of(camera, 1, 5);
  rival.header.run = rival.header.hash = 2;
  ASSERT_TRUE(frames.keep(frame_of(camera, 1, 5)) && frames.keep(rival));
  EXPECT_TRUE(frames.payload_of(camera, rival.header));
}

TEST(EarlyFrames, AFloodIsRefusedAndForgotten) {
  const Camera camera{"camera"};
  EarlyFrames frames;
  uint64_t kept = 0;
  while (kept < 100 && frames.keep(frame_of(camera, kept, EarlyFrames::kRoom / 16))) ++kept;
  EXPECT_EQ(kept, 31);
  EXPECT_THAT(frames.list(), testing::IsEmpty());
}

}  // namespace
}  // namespace framealign::rig
