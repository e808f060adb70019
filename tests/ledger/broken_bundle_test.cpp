#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "playout/complete/camera_merge.h"

namespace framealign {
namespace {

using testing::ElementsAre;

constexpr RunId kRun = first_run_of(1);
constexpr ClusterTime kStart(100s);
constexpr Duration kPeriod = 20ms;

// Has a keyframe, and the first three entries of a bundle of four: a P-frame, and two of its three B-frames.
class CrashedInABundle final : public LedgerReader {
 public:
  CrashedInABundle() {
    listing_.ready = true;
    listing_.unknown_through = kStart + 1min;
    listing_.runs[{"camera", kRun}] = {.source = 1,
                                       .stretches = {{0, 4, Standing::held, kStart, kStart + kPeriod},
                                                     {4, Stretch::kToEndOfRun, Standing::lost, kStart + kPeriod}},
                                       .entries = 4};
  }

  void fetch(const std::string& /*camera*/, Range entries, Fetched done) override {
    constexpr std::array<uint64_t, 4> kSeqs{0, 4, 1, 2};
    std::vector<Entry> fetched;
    for (uint64_t index = entries.first; index < entries.end; ++index) {
      fetched.push_back({{.run = kRun,
                          .index = index,
                          .seq = kSeqs.at(index),
                          .bundle_time = index == 0 ? kStart : kStart + kPeriod,
                          .instant = kStart + (static_cast<int64_t>(kSeqs.at(index)) * kPeriod),
                          .era = 1,
                          .rate = {50, 1},
                          .key = index == 0,
                          .bundle_offset = static_cast<uint8_t>(index == 0 ? 0 : index - 1),
                          .bundle_size = static_cast<uint8_t>(index == 0 ? 1 : 4)}});
    }
    answers.emplace_back([done = std::move(done), fetched] { done(fetched); });
  }

  void list(LedgerQuery /*query*/) override {}
  const Listing& listing() const override { return listing_; }
  void set_replay(bool /*replay*/) override {}
  void report(const OutputReport& /*report*/) override {}
  std::optional<ClockReading> now() const override { return {}; }
  const View& view() const override { return view_; }
  uint64_t cluster() const override { return 0; }
  std::optional<bool> continues(uint64_t /*cluster*/) const override { return true; }
  std::string problem() const override { return {}; }

  std::vector<std::function<void()>> answers;

 private:
  Listing listing_;
  View view_;
};

TEST(BrokenBundle, ItsUnbrokenStartIsReleased) {
  MergeRules rules{.sealed = kStart - 1ms, .now = kStart + 1min, .unknown_runs_after = kStart + 1min};
  CrashedInABundle reader;
  Patience patience(1min);
  patience.follow(reader.listing(), 3, {});
  CameraMerge camera({.camera = "camera"}, 0, rules);
  camera.subscribe(kStart);
  camera.follow(reader.listing(), patience);
  const std::function<void(uint32_t)> on_fetched = [](uint32_t /*era*/) {};
  camera.fetch(reader, {1 << 20, ClusterTime::max()}, on_fetched);
  for (const auto& answer : reader.answers) answer();

  std::vector<uint64_t> released;
  std::vector<std::pair<uint64_t, GapReason>> named;
  for (auto outlook = camera.outlook(); outlook.event != ClusterTime::max(); outlook = camera.outlook()) {
    Group group{.instant = std::max(outlook.event, rules.sealed + 1ns)};
    camera.seal(group, patience);
    rules.sealed = group.instant;
    for (const Frame& frame : group.frames) released.push_back(frame.header.seq);
    for (const Gap& gap : group.gaps) named.emplace_back(gap.first_seq, gap.reason);
  }
  EXPECT_THAT(released, ElementsAre(0, 1, 2, 4));
  EXPECT_THAT(named, ElementsAre(std::pair(3, GapReason::source_ended), std::pair(5, GapReason::source_ended)));
}

// The stores are being asked again about the rest of the bundle, and then the run leaves the listing.
class UnlistedInABundle : public testing::Test {
 protected:
  void begin_at(ClusterTime start) {
    rules.sealed = start - 1ms;
    Stretch& rest = listing.runs.begin()->second.stretches.back();
    std::tie(rest.standing, rest.hindrance) = std::pair(Standing::pending, Hindrance::unconfirmed);
    camera.subscribe(start);
    follow_for(1s);
    camera.fetch(reader, {1 << 20, ClusterTime::max()}, on_fetched);
    for (const auto& answer : reader.answers) answer();
    ASSERT_LT(camera.outlook().watermark, kStart + 1s);
    listing.runs.clear();
  }

  void follow_for(Duration span) {
    for (const MachineTime end = now + span; now < end; now += 1s) {
      patience.follow(listing, 1, now);
      camera.follow(listing, patience);
    }
  }

  MergeRules rules{.now = kStart + 1min, .unknown_runs_after = kStart + 1min};
  CrashedInABundle reader;
  Listing listing = reader.listing();
  Patience patience{1min};
  MachineTime now;
  CameraMerge camera{{.camera = "camera"}, 0, rules};
  std::function<void(uint32_t)> on_fetched = [](uint32_t /*era*/) {};
};

TEST_F(UnlistedInABundle, ARunThatProvesTooEarlyHoldsUpNothing) {
  begin_at(kStart + 2s);
  listing.passed_over.insert({"camera", kRun});
  follow_for(1s);
  EXPECT_EQ(camera.outlook().watermark, kStart + 1min);
}

TEST_F(UnlistedInABundle, AnyOtherIsWaitedForOnlyOnePatience) {
  begin_at(kStart);
  follow_for(59s);
  EXPECT_LT(camera.outlook().watermark, kStart + 1s);
  follow_for(3s);
  EXPECT_EQ(camera.outlook().watermark, kStart + 1min);
}

}  // namespace
}  // namespace framealign
