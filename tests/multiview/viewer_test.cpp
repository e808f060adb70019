#include "apps/multiview/viewer.h"

#include <gmock/gmock.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "apps/multiview/directory.h"
#include "apps/multiview/timing.h"

namespace framealign::multiview {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr FrameRate kRate{50, 1};
constexpr uint64_t kGop = 25;
constexpr size_t kFrameBytes = 20'000;

ClusterTime instant_of(uint64_t frame) { return ClusterTime(100s) + kRate.period() * frame; }

std::vector<uint64_t> counting(uint64_t first, uint64_t end, uint64_t step = 1) {
  std::vector<uint64_t> numbers;
  for (uint64_t number = first; number < end; number += step) numbers.push_back(number);
  return numbers;
}

// Reads a viewer's records as the page would.
struct Page {
  explicit Page(const std::vector<FeedRequest>& feeds, Identity identity = {}, std::vector<std::string> offered = {"*"})
      : plan{.feeds = feeds}, viewer(std::move(identity), std::move(offered)) {
    viewer.follow(plan);
  }

  void allow_until(uint64_t frame) {
    plan.until = instant_of(frame);
    viewer.follow(plan);
  }

  void read(Shelf& shelf, Duration now = {}) {
    constexpr size_t kHeadSizeAt = 12;
    constexpr size_t kHeadAt = 20;
    for (bool more = true; more;) {
      const Batch batch = viewer.next_batch(shelf, now);
      more = batch.more_waiting;
      for (const auto& [feed, record] : batch.records) {
        std::string bytes;
        record.append_to(bytes, feed);
        uint32_t head_bytes = 0;
        std::memcpy(&head_bytes, &bytes[kHeadSizeAt], sizeof head_bytes);
        if (head_bytes > 0) note(feed, nlohmann::json::parse(bytes.substr(kHeadAt, head_bytes)));
      }
    }
  }

  void note(uint32_t feed, const nlohmann::json& head) {
    if (head.contains("index")) frames[feed].push_back(head["index"]);
    if (head.contains("trouble")) troubles[feed].push_back(head["trouble"]);
    for (const auto& camera : head.value("cameras", nlohmann::json::array())) cameras.push_back(camera["name"]);
  }

  Plan plan;
  Viewer viewer;
  std::map<uint32_t, std::vector<uint64_t>> frames;
  std::map<uint32_t, std::vector<std::string>> troubles;
  std::vector<std::string> cameras;
};

class ViewerTest : public ::testing::Test {
 protected:
  ViewerTest() {
    shelf.directory = std::make_shared<Directory>(Directory{{{"blue-1", true}, {"red-1", true}, {"red-2", true}}});
  }

  Frame frame_at(uint64_t number) const {
    EntryHeader header{1, number, number, instant_of(number), instant_of(number)};
    header.rate = kRate;
    header.key = number % kGop == 0;
    return {&camera, header, payload};
  }

  void give(Reel& reel, uint64_t number) const {
    reel.take({.instant = instant_of(number), .frames = {frame_at(number)}, .to_decode = {frame_at(number)}}, {});
  }

  void play_live(uint64_t first, uint64_t end, std::initializer_list<Page*> reading) {
    for (uint64_t number = first; number < end; ++number) {
      give(*shelf.live_reel(camera.name), number);
      for (Page* page : reading) page->read(shelf);
    }
  }

  // As a complete output would, with an instant picture.
  void fill_replays() {
    const auto number_at = [](ClusterTime time) {
      return static_cast<uint64_t>((time - instant_of(0)) / kRate.period());
    };
    for (const auto& reel : shelf.replays) {
      if (reel->end() == 0) {
        const uint64_t first = number_at(*reel->replay_from());
        Group group{.instant = *reel->replay_from(), .frames = {frame_at(first)}};
        for (const uint64_t number : counting(first - first % kGop, first + 1))
          group.to_decode.push_back(frame_at(number));
        reel->take(group, {});
      }
      while (reel->through() < reel->wanted_until) give(*reel, number_at(reel->through()) + 1);
    }
  }

  void replay_until(uint64_t frame, Page& page) {
    page.allow_until(frame);
    for (int round = 0; round < 20; ++round) {
      page.read(shelf);
      fill_replays();
    }
  }

  Shelf shelf;
  Camera camera{"red-1"};
  Bytes payload = Bytes::adopt(std::vector<std::byte>(kFrameBytes));
};

TEST_F(ViewerTest, FramesThatComeLateAreNoAbsence) {
  Page page({{1, "red-1", true}});
  page.read(shelf);
  play_live(0, 5, {&page});
  Reel& reel = *shelf.live_reel(camera.name);
  Group next{.instant = instant_of(8), .frames = {frame_at(8)}};
  for (const uint64_t number : counting(5, 8)) {
    reel.take({.instant = instant_of(number), .late = {&camera}}, {});
    next.late_references.push_back({next.to_decode.emplace_back(frame_at(number))});
  }
  next.to_decode.push_back(frame_at(8));
  reel.take(next, {});
  page.read(shelf);
  EXPECT_EQ(page.frames[1], counting(0, 9));
  EXPECT_THAT(page.troubles[1], IsEmpty());
}

TEST_F(ViewerTest, AKeyframeTileIsSentNothingElse) {
  Page page({{1, "red-1", true}, {2, "red-1", false}});
  play_live(0, 100, {&page});
  EXPECT_EQ(page.frames[1], counting(0, 100));
  EXPECT_EQ(page.frames[2], counting(0, 100, kGop));
}

TEST_F(ViewerTest, ANewTileStartsAtTheKeyframeThatItsFirstPictureNeeds) {
  play_live(0, 205, {});
  Page page({{1, "red-1", true}});
  page.read(shelf);
  EXPECT_EQ(page.frames[1], counting(175, 205));
}

TEST_F(ViewerTest, ASlowBrowserHoldsNoMemoryAndSkipsToAKeyframe) {
  for (const uint64_t stall : {uint64_t{60}, uint64_t{5000}}) {
    shelf.live.clear();
    Page slow({{1, "red-1", true}});
    Page prompt({{1, "red-1", true}});
    play_live(0, 10, {&slow, &prompt});
    play_live(10, 10 + stall, {&prompt});
    EXPECT_LT(shelf.live.at("red-1")->bytes(), (kLiveKept / kRate.period() + 2 * kGop) * kFrameBytes);
    play_live(10 + stall, 20 + stall, {&slow, &prompt});
    EXPECT_EQ(prompt.frames[1], counting(0, 20 + stall));
    const uint64_t resumed = slow.frames[1].at(10);
    EXPECT_EQ(resumed % kGop, 0);
    EXPECT_GT(instant_of(resumed), instant_of(10 + stall - kGop) - kPageLag);
    EXPECT_EQ(slow.frames[1].size(), 10 + 20 + stall - resumed);
  }
}

TEST_F(ViewerTest, AReelWithNoKeyframesStaysBounded) {
  Reel reel(camera.name, std::nullopt);
  for (uint64_t number = 0; number < 2 * kMaxReelBytes / kFrameBytes; ++number) {
    if (number == 0 || number % kGop != 0) give(reel, number);
  }
  EXPECT_LE(reel.bytes(), kMaxReelBytes);
}

TEST_F(ViewerTest, OnlyCamerasThatTheKeyAndTheMultiviewCoverAreNamedOrPulled) {
  Page page({{1, "red-1", true}, {2, "red-2", true}, {3, "blue-1", true, instant_of(0)}, {4, "red-9", true}},
            {"coach", Role::output, {"red-*"}}, {"*-1", "red-9"});
  page.allow_until(100);
  page.read(shelf);
  EXPECT_THAT(page.cameras, ElementsAre("red-1"));
  EXPECT_THAT(page.troubles[2], ElementsAre("forbidden"));
  EXPECT_THAT(page.troubles[3], ElementsAre("forbidden"));
  EXPECT_THAT(page.troubles[4], ElementsAre("unknown"));
  EXPECT_EQ(shelf.live.size(), 1);
  EXPECT_THAT(shelf.replays, IsEmpty());
}

TEST_F(ViewerTest, NoCameraIsCalledUnknownBeforeTheNodesHaveListedTheirs) {
  const auto listed =
      std::exchange(shelf.directory, std::make_shared<Directory>(Directory{.has_stored_cameras = false}));
  Page page({{1, "red-1", true}, {2, "absent", true}});
  page.read(shelf);
  EXPECT_THAT(page.troubles, IsEmpty());
  shelf.directory = listed;
  play_live(0, 10, {&page});
  EXPECT_THAT(page.troubles[1], IsEmpty());
  EXPECT_THAT(page.troubles[2], ElementsAre("unknown"));
}

TEST_F(ViewerTest, ACameraWithNoPictureIsLabelledWithTheReason) {
  Page page({{1, "red-1", true}});
  play_live(0, 10, {&page});
  for (uint64_t number = 10; number < 500; ++number) {
    Group group{.instant = instant_of(number)};
    if (number == 30) group.gaps.push_back({&camera, 1, 10, 20, GapReason::late});
    if (number >= 300) group.blind.push_back(&camera);
    shelf.live_reel(camera.name)->take(group, {});
    page.read(shelf);
  }
  EXPECT_THAT(page.troubles[1], ElementsAre("no_signal", "late", "no_signal", "no_node"));
  Page newcomer({{1, "red-1", true}});
  newcomer.read(shelf);
  EXPECT_THAT(newcomer.frames, IsEmpty());
  EXPECT_THAT(newcomer.troubles[1], ElementsAre("no_node"));
}

TEST_F(ViewerTest, AnOldKeyframeIsLabelledAtOnceFromItsOwnEnd) {
  for (const auto from : {std::optional<ClusterTime>(), std::optional(instant_of(1000))}) {
    Reel reel(camera.name, from);
    reel.take({.instant = instant_of(1000), .to_decode = {frame_at(25), frame_at(26)}}, {});
    ASSERT_GT(reel.end(), 2);
    EXPECT_FALSE(reel.at(2).frame);
    EXPECT_EQ(reel.at(2).record.time(), instant_of(27));
  }
}

TEST_F(ViewerTest, ALeadInThatEndsBeforeABundleIsNoAbsence) {
  Frame last = frame_at(29);
  last.header.decode_lead_us = 100'000;  // as of a P-frame with three B-frames
  Reel reel(camera.name, std::nullopt);
  reel.take({.instant = instant_of(32), .to_decode = {frame_at(25), last}}, {});
  EXPECT_EQ(reel.end(), 2);
  reel.take({.instant = instant_of(37)}, {});
  EXPECT_EQ(reel.end(), 3);

  Reel within(camera.name, std::nullopt);
  within.take({.instant = instant_of(28), .to_decode = {frame_at(25), frame_at(29), frame_at(26), frame_at(27)}}, {});
  within.take({.instant = instant_of(28) + 10ms}, {});
  EXPECT_EQ(within.end(), 4);
}

TEST_F(ViewerTest, AJumpOfTheTimeIsNoAbsenceUnlessTheCameraStaysAway) {
  Reel reel(camera.name, std::nullopt);
  reel.take({.instant = instant_of(25), .era = 1, .frames = {frame_at(25)}, .to_decode = {frame_at(25)}}, {});
  reel.take({.instant = instant_of(525), .era = 2}, {});
  reel.take({.instant = instant_of(526), .era = 2}, {});
  EXPECT_EQ(reel.end(), 1);
  reel.take({.instant = instant_of(529), .era = 2}, {});
  EXPECT_EQ(reel.end(), 2);
}

TEST_F(ViewerTest, ALateCamerasLabelFollowsEachPartOfItsLeadIn) {
  Reel reel(camera.name, std::nullopt);
  reel.take({.instant = instant_of(1000), .to_decode = {frame_at(25)}}, {});
  reel.take({.instant = instant_of(1001), .to_decode = {frame_at(28), frame_at(26), frame_at(27)}}, {});
  EXPECT_FALSE(reel.at(reel.end() - 1).frame);
  EXPECT_EQ(reel.at(reel.end() - 1).record.time(), instant_of(29));
}

TEST_F(ViewerTest, AReplayTellsAnOutageFromTheGapAtItsEndAndExpiryFromTheWaitAfterIt) {
  const auto troubles_with = [&](const std::vector<Gap>& gaps) {
    shelf.replays.clear();
    Page page({{1, "red-1", true, instant_of(0)}});
    page.allow_until(2000);
    page.read(shelf);
    Reel& reel = *shelf.replays.front();
    give(reel, 0);
    page.read(shelf);
    reel.take({.instant = instant_of(1000), .frames = {frame_at(1000)}, .gaps = gaps, .to_decode = {frame_at(1000)}},
              {});
    page.read(shelf);
    return page.troubles[1];
  };
  EXPECT_THAT(troubles_with({{&camera, 2, 0, 24, GapReason::unsynced}}), ElementsAre("no_signal", "unsynced"));
  EXPECT_THAT(troubles_with({{&camera, 1, 1, 999, GapReason::unsynced}}), ElementsAre("unsynced"));
  EXPECT_THAT(
      troubles_with({{&camera, 1, 1, 990, GapReason::expired}, {&camera, 1, 991, 999, GapReason::awaiting_keyframe}}),
      ElementsAre("expired"));
}

TEST_F(ViewerTest, ACameraThatOnlyTheStoresKnowIsOfferedAndPulledByItsTrueName) {
  const std::string name = "red-" + std::string(100, '\xe9');
  const std::vector<NodeAnswer> answers{{.report = NodeReport()}};
  shelf.directory =
      std::make_shared<Directory>(DirectoryKeeper().update(answers, {name, name + ".audio", "blue"}, {}).value());
  Page page({}, {"coach", Role::output, {name}});
  page.read(shelf);
  ASSERT_EQ(page.cameras.size(), 1);
  const nlohmann::json feed{{"id", 1U}, {"camera", page.cameras[0]}, {"full", true}, {"from", nullptr}};
  page.viewer.follow(Plan::parse(nlohmann::json{{"session", "a"}, {"until", 0}, {"feeds", {feed}}}.dump()).value());
  camera.name = name;
  play_live(0, 10, {&page});
  EXPECT_EQ(page.frames[1], counting(0, 10));
}

TEST_F(ViewerTest, AnEncoderThatDiesInMidBundleEndsInAnAbsenceAfterItsLastFrame) {
  Reel reel(camera.name, instant_of(0));
  give(reel, 0);
  reel.take({.instant = instant_of(1), .frames = {frame_at(1)}, .to_decode = {frame_at(8), frame_at(1)}}, {});
  for (uint64_t number = 2; number < 20; ++number) reel.take({.instant = instant_of(number)}, {});
  EXPECT_FALSE(reel.at(reel.end() - 1).frame);
  EXPECT_GT(reel.at(reel.end() - 1).record.time(), instant_of(8));
  EXPECT_LE(reel.end(), 5U);
}

TEST(DirectoryKeeper, APictureIsListedWhateverItsName) {
  NodeReport report{.agents = {{.cameras = {{.name = "stage.audio", .format = 0x34363248}}}}};  // H264
  EXPECT_TRUE(DirectoryKeeper().update({{.report = report}}, {}, {}).value().cameras.contains("stage.audio"));
}

TEST_F(ViewerTest, ReplaysOfOneMomentShareAReelAndOneThatPausesLosesNothing) {
  Page first({{1, "red-1", true, instant_of(30)}});
  Page second({{1, "red-1", true, instant_of(55)}});
  replay_until(70, first);
  replay_until(70, second);
  EXPECT_EQ(shelf.replays.size(), 1);
  replay_until(1000, first);
  EXPECT_EQ(second.frames[1], counting(50, 71));
  replay_until(200, second);
  shelf.abandon_unwanted(1s);
  replay_until(300, second);
  EXPECT_EQ(first.frames[1], counting(25, 1001));
  EXPECT_EQ(second.frames[1], counting(50, 301));
}

TEST_F(ViewerTest, TooManyReplaysAreRefusedUntilSomeAreIdle) {
  for (size_t count = 0; count < kMaxReplayReels; ++count) shelf.replay_reel("red-2", instant_of(1000 * count), {});
  Page page({{1, "red-1", true, instant_of(0)}});
  replay_until(10, page);
  EXPECT_THAT(page.troubles[1], ElementsAre("busy"));
  page.read(shelf, kLinger / 2);
  replay_until(10, page);
  EXPECT_EQ(page.frames[1], counting(0, 11));
}

TEST_F(ViewerTest, AKeyThatHasEveryReplayGivesWayToAnother) {
  std::vector<FeedRequest> feeds;
  for (uint32_t id = 1; id <= kMaxReplayReels; ++id) feeds.push_back({id, "red-2", true, instant_of(1000ULL * id)});
  Page guest(feeds, {"guest", Role::output, {"*"}});
  guest.allow_until(1'000'000);
  guest.read(shelf);
  EXPECT_THAT(guest.troubles, IsEmpty());
  Page director({{1, "red-1", true, instant_of(0)}}, {"director", Role::output, {"*"}});
  for (const uint64_t frame : {10, 20}) {
    replay_until(frame, director);
    guest.read(shelf);
  }
  EXPECT_THAT(director.troubles, IsEmpty());
  EXPECT_EQ(director.frames[1], counting(0, 21));
  EXPECT_THAT(guest.troubles, testing::Contains(testing::Pair(testing::_, testing::Contains("busy"))).Times(1));
}

TEST_F(ViewerTest, AReplayKeepsWhatItsPageHasYetToReadWhenItsTimeLeaps) {
  Page page({{1, "red-1", true, instant_of(0)}});
  page.allow_until(90);
  page.read(shelf);
  Reel& reel = *shelf.replays.front();
  for (const uint64_t number : counting(0, 60)) give(reel, number);
  give(reel, 560);
  page.read(shelf);
  EXPECT_THAT(page.frames[1], testing::IsSupersetOf(counting(0, 60)));
}

}  // namespace
}  // namespace framealign::multiview
