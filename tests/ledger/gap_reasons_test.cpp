#include <gmock/gmock.h>

#include "playout/complete/camera_merge.h"

// A complete output names frames that it has not seen only by what it knows, so that `finish` hears of each loss.
namespace framealign {
namespace {

constexpr RunId kStandbysRun = first_run_of(1);
constexpr RunId kRun = first_run_of(2);
constexpr RunId kSparesRun = first_run_of(3);
constexpr ClusterTime kStart(100s);
constexpr Duration kPeriod = 20ms;
constexpr uint64_t kBacklog = 100;

constexpr ClusterTime time_of(uint64_t index) { return kStart + static_cast<int64_t>(index) * kPeriod; }

// Each run begins at the same moment, with keyframes only, and its last entry is of the kind that it is given.
class Shelf final : public LedgerReader {
 public:
  void add(RunId run, std::vector<Stretch> stretches, EntryKind last) {
    const uint64_t entries = stretches.back().end;
    listing_.runs[{"camera", run}] = {.source = run, .stretches = std::move(stretches), .entries = entries};
    listing_.eras_of_runs[{"camera", run}] = {{.era = 1}};
    last_entries_[{run, entries - 1}] = last;
  }

  void overwrite(RunId run) {
    listing_.horizon = kStart + 1min;
    listing_.runs.erase({"camera", run});
    listing_.vanished.insert({"camera", run});
  }

  void fetch(const std::string& /*camera*/, Range entries, Fetched done) override {
    std::vector<Entry> fetched;
    for (uint64_t index = entries.first; index < entries.end; ++index) {
      EntryHeader& header = fetched.emplace_back().header;
      header = {.run = entries.run, .index = index, .seq = index, .era = 1, .rate = {50, 1}, .key = true};
      header.instant = header.capture = time_of(index);
      header.bundle_size = bundle_size;
      header.bundle_offset = static_cast<uint8_t>(index % bundle_size);
      header.bundle_time = time_of(header.bundle_first());
      if (const auto last = last_entries_.find(header.position()); last != last_entries_.end())
        header.kind = last->second;
    }
    done(std::move(fetched));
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

  uint8_t bundle_size = 1;

 private:
  Listing listing_{.ready = true, .unknown_through = kStart + 1min};
  std::map<Position, EntryKind> last_entries_;
  View view_;
};

class Merging : public testing::Test {
 protected:
  explicit Merging(ClusterTime from = kStart) { camera_.subscribe(from); }

  std::vector<Gap> take_groups() {
    patience_.follow(shelf_.listing(), 3, {});
    std::vector<Gap> gaps;
    for (;;) {
      camera_.follow(shelf_.listing(), patience_);
      while (camera_.fetch(shelf_, {1 << 20, ClusterTime::max()}, on_fetched_)) continue;
      const ClusterTime event = camera_.outlook().event;
      if (event == ClusterTime::max()) return gaps;
      Group group{.instant = std::max(event, rules_.sealed + 1ns)};
      camera_.seal(group, patience_);
      rules_.sealed = group.instant;
      unaligned_ += group.unaligned.size();
      gaps.insert(gaps.end(), group.gaps.begin(), group.gaps.end());
    }
  }

  MergeRules rules_{.sealed = kStart - 1ms, .now = kStart + 1min, .unknown_runs_after = kStart + 1min};
  Shelf shelf_;
  size_t unaligned_ = 0;
  Patience patience_{1min};
  CameraMerge camera_{{.camera = "camera"}, 0, rules_};
  std::function<void(uint32_t)> on_fetched_ = [](uint32_t /*era*/) {};
};

// A fetch has come back short, and the listing dates that hole by the end of all that its store had.
class EndOfFullRings : public Merging {
 protected:
  ClusterTime how_far_it_goes() {
    rules_.floor = kStart + 30s;
    shelf_.add(kRun,
               {{0, 10, Standing::held, kStart, time_of(98)},
                {10, 12, Standing::pending, kStart, time_of(98), Hindrance::unconfirmed},
                {12, 99, Standing::held, kStart, time_of(98)}},
               EntryKind::aligned);
    take_groups();
    EXPECT_GE(camera_.outlook().watermark, time_of(8));
    return camera_.outlook().watermark;
  }
};

TEST_F(EndOfFullRings, AnOutputDoesNotPassWhatIsHeldBehindAHole) { EXPECT_LT(how_far_it_goes(), time_of(12)); }

TEST_F(EndOfFullRings, NorWhatItHasOfABundleThatTheHoleCuts) {
  shelf_.bundle_size = 3;
  EXPECT_LT(how_far_it_goes(), time_of(9));
}

// The output has gone past a take, whose newest entry is saved before its backlog.
class PassedBacklog : public Merging {
 protected:
  void give_spares_frames(uint64_t count, RunId run = kSparesRun) {
    shelf_.add(run, {{0, count + 1, Standing::held, kStart, time_of(count)}}, EntryKind::end);
    take_groups();
  }

  std::set<GapReason> reasons_if_followed_by(EntryKind newest) {
    rules_.sealed = kStart + 30s;
    shelf_.add(kRun,
               {{0, kBacklog, Standing::pending, kStart, time_of(kBacklog)},
                {kBacklog, kBacklog + 1, Standing::held, time_of(kBacklog), time_of(kBacklog)}},
               newest);
    std::set<GapReason> reasons;
    for (const Gap& gap : take_groups()) {
      if (gap.run == kRun && gap.first_seq < kBacklog) reasons.insert(gap.reason);
    }
    return reasons;
  }

  bool finish_hears_of_it() const {
    const CameraPlaces places = camera_.state().places.value_or(CameraPlaces{});
    return !places.missed.empty() && places.missed[0].entries.first == 0 && places.missed[0].entries.end >= kBacklog;
  }
};

TEST_F(PassedBacklog, IsLateThoughOnlyTheEndOfItsRunIsSaved) {
  EXPECT_EQ(reasons_if_followed_by(EntryKind::end), std::set{GapReason::late});
  EXPECT_TRUE(finish_hears_of_it());
}

TEST_F(PassedBacklog, IsLateThoughTheFrameAfterItHasNoGoodTime) {
  EXPECT_EQ(reasons_if_followed_by(EntryKind::unsynced), std::set{GapReason::late});
  EXPECT_TRUE(finish_hears_of_it());
}

TEST_F(PassedBacklog, IsLateThoughASpareHadItsFirstFrames) {
  give_spares_frames(kBacklog / 4);
  EXPECT_EQ(reasons_if_followed_by(EntryKind::aligned), std::set{GapReason::late});
  EXPECT_TRUE(finish_hears_of_it());
}

TEST_F(PassedBacklog, IsSupersededIfASpareHadThemAll) {
  give_spares_frames(2 * kBacklog);
  EXPECT_EQ(reasons_if_followed_by(EntryKind::aligned), std::set{GapReason::superseded});
  EXPECT_FALSE(finish_hears_of_it());
}

TEST_F(PassedBacklog, SoItIsIfAStandbyOfLowerRankHad) {
  give_spares_frames(2 * kBacklog, kStandbysRun);
  EXPECT_EQ(reasons_if_followed_by(EntryKind::aligned), std::set{GapReason::superseded});
  EXPECT_FALSE(finish_hears_of_it());
}

// Its times are 10 s early, so they are before the subscription, which began in the new era.
class MissedJump : public Merging {
 protected:
  MissedJump() : Merging(kStart + 8s) {
    const Skip skip{kStart + 5s, 10s, 2, true};
    rules_.order.learn({&skip, 1});
    rules_.present_era = rules_.subscribing_era = 2;
    rules_.sealed = kStart + 30s;
  }
  std::vector<Gap> gaps_while_its_backlog_is(Standing standing) {
    shelf_.add(kRun,
               {{0, 1, Standing::held, kStart, kStart},
                {1, kBacklog, standing, kStart, time_of(kBacklog)},
                {kBacklog, kBacklog + 1, Standing::held, time_of(kBacklog), time_of(kBacklog)}},
               EntryKind::aligned);
    return take_groups();
  }
  static void expect_all_to_be_unsynced(const std::vector<Gap>& gaps) {
    ASSERT_FALSE(gaps.empty());
    EXPECT_EQ(gaps.back().last_seq, kBacklog);
    EXPECT_THAT(gaps, testing::Each(testing::Field(&Gap::reason, GapReason::unsynced)));
  }
};

TEST_F(MissedJump, ItsBacklogIsUnsyncedAsTheFramesOnBothSidesAre) {
  expect_all_to_be_unsynced(gaps_while_its_backlog_is(Standing::pending));
}

TEST_F(MissedJump, SoItIsWhileItsNodesAreAway) {
  expect_all_to_be_unsynced(gaps_while_its_backlog_is(Standing::unavailable));
}

TEST_F(MissedJump, SoIsOneAtTheStartOfItsRunWhoseTimesAreAllBeforeTheSubscription) {
  shelf_.add(kRun,
             {{0, kBacklog, Standing::unavailable, kStart, time_of(kBacklog)},
              {kBacklog, kBacklog + 1, Standing::held, time_of(kBacklog), time_of(kBacklog)}},
             EntryKind::aligned);
  expect_all_to_be_unsynced(take_groups());
}

TEST_F(MissedJump, AnOutputThatKeepsUnalignedFramesGetsThatBacklog) {
  rules_.keep_unaligned = true;
  gaps_while_its_backlog_is(Standing::pending);
  shelf_.add(kRun, {{0, kBacklog + 1, Standing::held, kStart, time_of(kBacklog)}}, EntryKind::aligned);
  take_groups();
  EXPECT_EQ(unaligned_, kBacklog + 1);
}

TEST_F(MissedJump, SoItDoesIfItHasHadNoFrameOfThatRun) {
  rules_.keep_unaligned = true;
  shelf_.add(kRun,
             {{0, kBacklog, Standing::pending, kStart, time_of(kBacklog)},
              {kBacklog, kBacklog + 1, Standing::held, time_of(kBacklog), time_of(kBacklog)}},
             EntryKind::aligned);
  take_groups();
  shelf_.add(kRun, {{0, kBacklog + 1, Standing::held, kStart, time_of(kBacklog)}}, EntryKind::aligned);
  take_groups();
  EXPECT_EQ(unaligned_, kBacklog + 1);
}

// A store moves a query's start by the jumps that its view has measured, which may lack this one.
TEST(AddedAgain, ACameraIsAskedForFromEarlierOnIfItsMachineHasMissedAJump) {
  const MergeRules rules{.sealed = kStart + 15s, .present_era = 2, .subscribing_era = 2};
  CameraMerge camera({.camera = "camera", .places = CameraPlaces{.runs = {{.run = kRun, .is_open = false}}}}, 0, rules);
  camera.subscribe(kStart + 15s);
  const View view{.era = 2};
  Listing listing{.ready = true};
  listing.eras.follow({}, view, {{1, 2, 10s}});
  listing.eras_of_runs[{"camera", kRun}] = {{.era = 1, .first = {kStart}}};
  ASSERT_TRUE(camera.reach_back(listing, view));
  LedgerQuery query;
  camera.add_to(query);
  EXPECT_EQ(query.start_of("camera"), kStart + 5s);
}

TEST(AddedAgain, ItsCursorIsPastWhatWasGivenBeforeForALiveOutputToo) {
  TrackState track{.camera = "camera",
                   .windows = {{kStart}},
                   .places = CameraPlaces{.runs = {{.run = kRun, .bundle = 182, .seq = 182, .named_before = 195}}}};
  set_progress_from_places(track);
  EXPECT_EQ(track.progress.seq, 195);
  EXPECT_FALSE(track.progress.inside_bundle());
  EXPECT_EQ(track.progress.last_time, kStart);
}

TEST_F(Merging, FinishHearsOfARunThatNoNodeKnowsAnyMore) {
  shelf_.add(kRun, {{0, 10, Standing::held, kStart, time_of(9)}}, EntryKind::aligned);
  take_groups();
  shelf_.overwrite(kRun);
  rules_.horizon = shelf_.listing().horizon;
  take_groups();
  rules_.sealed = kStart + 5min;
  Group group{.instant = rules_.sealed + 1ns};
  camera_.seal(group, patience_);
  ASSERT_THAT(group.gaps, testing::ElementsAre(testing::Field(&Gap::reason, GapReason::expired)));
  EXPECT_TRUE(camera_.state().places.value_or(CameraPlaces{}).missed_uncounted);
}

}  // namespace
}  // namespace framealign
