<<<<<<< HEAD
#include <gmock/gmock.h>

#include "show/encoder.h"

// A program that gets a frame from a complete output gets the frames that it refers to.
namespace framealign::rig {
namespace {

bool has_given_a_b_frame(const Viewer& viewer) {
  const std::vector<Frame>& frames = viewer.groups.back().frames;
  return !frames.empty() && frames[0].header.index > frames[0].header.seq;
}

class References : public testing::Test {
 protected:
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
};

TEST_F(References, AssumedFramesAreInToDecodeWithoutDecodeOrder) {
  const Viewer& recorder = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete});
  rig.world.run_for(2s);
  Encoder stage(machine, "stage", {.b_frames = 2, .basis = Basis::assumed, .error = 140ms});
  stage.begin_take();
  rig.world.run_for(5s);
  stage.end_take();
  rig.world.run_for(10s);
  std::vector<Position> decoded;
  for (const Group& group : recorder.groups) {
    for (const Frame& frame : group.to_decode) decoded.push_back({frame.header.run, frame.header.seq});
  }
  std::ranges::sort(decoded);
  EXPECT_EQ(decoded, stage.taken);
}

TEST_F(References, ADropJustAfterAResumeWaitsForTheRestOfTheBundle) {
  Encoder stage(machine, "stage", {.b_frames = 2});
  stage.begin_take();
  OutputOptions options{.cameras = {"stage"}, .mode = OutputMode::complete};
  Viewer& before = rig.add_viewer(options);
  rig.world.run_for(5s);
  ASSERT_TRUE(rig.world.run_until([&] { return has_given_a_b_frame(before); }, 2s));
  const uint64_t reference = before.groups.back().frames[0].header.bundle_first();
  options.cursor = before.output->cursor();
  before.output.reset();

  const Viewer& after = rig.add_viewer(options);
  EXPECT_TRUE(after.output->awaits_references());
  after.output->drop_camera("stage");
  rig.world.run_for(2s);
  EXPECT_FALSE(after.output->awaits_references());
  std::set<uint64_t> given;
  size_t drops = 0;
  for (const Group& group : after.groups) {
    drops += group.dropped.size();
    for (const Frame& frame : group.frames) given.insert(frame.header.index);
  }
  EXPECT_EQ(drops, 1);
  EXPECT_TRUE(given.contains(reference));
}

TEST_F(References, ALiveOutputThatResumesLateStillGivesTheRestOfTheBundle) {
  Encoder stage(machine, "stage", {.b_frames = 2});
  stage.begin_take();
  OutputOptions options{.cameras = {"stage"}};
  Viewer& before = rig.add_viewer(options);
  rig.world.run_for(5s);
  ASSERT_TRUE(rig.world.run_until([&] { return has_given_a_b_frame(before); }, 2s));
  const uint64_t reference = before.groups.back().frames[0].header.bundle_first();
  options.cursor = before.output->cursor();
  before.output.reset();
  rig.world.run_for(2s);

  const Viewer& after = rig.add_viewer(options);
  rig.world.run_for(3s);
  std::set<uint64_t> given;
  for (const Group& group : after.groups) {
    for (const Frame& frame : group.to_decode) given.insert(frame.header.index);
  }
  EXPECT_TRUE(given.contains(reference));
}

}  // namespace
}  // namespace framealign::rig
=======
#include <gtest/gtest.h>

#include <random>

#include "playout/complete/camera_merge.h"

namespace framealign {
namespace {

constexpr ClusterTime kStart(100s);
constexpr Duration kPeriod = 20ms;

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}
  int64_t below(uint64_t limit) { return static_cast<int64_t>(engine_() % limit); }
  bool one_in(uint64_t count) { return below(count) == 0; }

 private:
  std::mt19937_64 engine_;
};

// Runs with B-frames, as crashes leave them: they overlap, lack entries, and change era or basis inside a bundle.
class DrawnLedger final : public LedgerReader {
 public:
  explicit DrawnLedger(Dice& dice) {
    listing_.ready = true;
    listing_.unknown_through = kStart + 1min;
    ClusterTime start = kStart;
    for (int64_t tenure = 1, runs = 1 + dice.below(3); tenure <= runs; ++tenure) {
      const RunId run = first_run_of(static_cast<uint64_t>(tenure));
      draw_entries(dice, run, start);
      draw_listing(dice, run);
      start = entries[run].back().header.bundle_time + (dice.below(16) - 10) * kPeriod + dice.below(2) * 5ms;
    }
  }

  void fetch(const std::string& /*camera*/, Range range, Fetched done) override {
    const auto first = entries.at(range.run).begin();
    answers.emplace_back([done = std::move(done), first, range] {
      done({first + static_cast<ptrdiff_t>(range.first), first + static_cast<ptrdiff_t>(range.end)});
    });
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

  std::map<RunId, std::vector<Entry>> entries;
  std::vector<std::function<void()>> answers;

 private:
  void draw_entries(Dice& dice, RunId run, ClusterTime start) {
    std::vector<Entry>& made = entries[run];
    for (int bundle = 0; bundle < 8; ++bundle) {
      const bool is_key = bundle % 3 == 0;
      const uint64_t first = made.size();
      const auto size = static_cast<uint8_t>(is_key ? 1 : 1 + dice.below(4));
      for (uint8_t offset = 0; offset < size; ++offset) {
        const uint64_t seq = first + (offset == 0 ? size : offset) - 1;
        const bool jumps = dice.one_in(30);
        const Duration jump = jumps && offset == 0 ? (dice.below(12) - 8) * kPeriod : 0ns;
        const ClusterTime instant = start + static_cast<int64_t>(seq) * kPeriod + jump;
        const Basis doubtful = dice.one_in(2) ? Basis::assumed : Basis::none;
        const Basis basis = dice.one_in(25) ? doubtful : Basis::measured;
        made.push_back({{.run = run,
                         .index = first + offset,
                         .seq = seq,
                         .bundle_time = start + static_cast<int64_t>(first) * kPeriod,
                         .instant = instant,
                         .capture = instant,
                         .era = era_ += jumps ? 1 : 0,
                         .rate = {50, 1},
                         .kind = basis == Basis::measured ? EntryKind::aligned : EntryKind::unsynced,
                         .key = is_key,
                         .bundle_offset = offset,
                         .bundle_size = size,
                         .basis = basis}});
      }
    }
  }

  void draw_listing(Dice& dice, RunId run) {
    ListedRun& listed = listing_.runs[{"camera", run}];
    listed = {.source = run, .entries = entries[run].size() - static_cast<uint64_t>(dice.below(3))};
    for (uint64_t index = 0; index < listed.entries; ++index) {
      const Standing standing = index + 1 < listed.entries && dice.one_in(30) ? Standing::lost : Standing::held;
      const ClusterTime time = entries[run][index].header.bundle_time;
      if (listed.stretches.empty() || listed.stretches.back().standing != standing)
        listed.stretches.push_back({index, index, standing, time});
      std::tie(listed.stretches.back().end, listed.stretches.back().latest) = std::pair(index + 1, time);
    }
    listed.stretches.push_back({listed.entries, Stretch::kToEndOfRun, Standing::lost, listed.stretches.back().latest});
  }

  Listing listing_;
  View view_;
  uint32_t era_ = 1;
};

// One camera of a complete output, whose application drops it, adds it, restarts and closes at random.
class Trial {
 public:
  explicit Trial(uint64_t seed) : dice_(seed) {
    patience_.follow(ledger_.listing(), {});
    camera_->subscribe(kStart + dice_.below(4) * kPeriod);
    bool has_restarted = false;
    for (int64_t turns = dice_.below(120); turns > 0 || has_restarted; --turns) {
      if (dice_.one_in(20)) camera_->unsubscribe();
      if (dice_.one_in(10)) camera_->subscribe(rules_.sealed + 1ns);
      if (dice_.one_in(40)) learn_of_a_jump();
      camera_->follow(ledger_.listing(), patience_);
      seal_next();
      fetch_all();
      has_restarted = turns > 0 && dice_.one_in(10);
      if (has_restarted) camera_ = std::make_unique<CameraMerge>(camera_->state(), 0, rules_);
    }
    Group last{.instant = rules_.sealed + 1ns};
    camera_->close(last, CameraMerge::Closing::replay, patience_);
    take(last);
    check_references();
  }

  size_t b_frames = 0;
  std::string breach;

 private:
  void learn_of_a_jump() {
    const Skip skip{rules_.sealed + dice_.below(8) * kPeriod, dice_.below(4) * kPeriod, ++rules_.present_era, true};
    rules_.order.learn({&skip, 1});
  }

  void fetch_all() {
    while (camera_->fetch(ledger_, {1 << 20, ClusterTime::max()}, on_fetched_)) {
      for (const auto& answer : std::exchange(ledger_.answers, {})) answer();
    }
  }

  void seal_next() {
    const CameraMerge::Outlook outlook = camera_->outlook();
    const ClusterTime next = std::min({outlook.event, outlook.watermark, rules_.sealed + kPeriod});
    if (!outlook.wants_sweep && outlook.watermark <= rules_.sealed) return;
    Group group{.instant = outlook.wants_sweep ? rules_.sealed + 1ns : std::max(next, rules_.sealed + 1ns)};
    camera_->seal(group, patience_);
    rules_.sealed = group.instant;
    if (!group.frames.empty()) rules_.order.note_released(group.era, group.instant);
    take(group);
  }

  void take(const Group& group) {
    for (const Frame& frame : group.to_decode) take(frame.header);
    for (const Frame& frame : group.frames) take(frame.header);
  }

  // Another run's keyframe empties the decoder, so a reference that comes after it is of no use.
  void take(const EntryHeader& frame) {
    if (given_.contains(frame.position())) return;
    if (std::exchange(decoding_, frame.run) != frame.run) check_references();
    given_.insert(frame.position());
    if (frame.bundle_offset > 0) ++b_frames;
  }

  void check_references() {
    for (const auto& [run, index] : given_) {
      if (!ledger_.entries.at(run)[index].header.key && !given_.contains({run, index - 1}))
        breach = fmt::format("entry {} of run {} came without the one before it", index, tenure_of(run));
    }
  }

  Dice dice_;
  DrawnLedger ledger_{dice_};
  MergeRules rules_{.sealed = kStart - 1ms,
                    .now = kStart + 1min,
                    .unknown_runs_after = kStart + 1min,
                    .present_era = 1,
                    .decode_order = dice_.one_in(3),
                    .keep_unaligned = dice_.one_in(3)};
  Patience patience_{1min};
  std::function<void(uint32_t)> on_fetched_ = [](uint32_t /*era*/) {};
  std::unique_ptr<CameraMerge> camera_ = std::make_unique<CameraMerge>(TrackState{.camera = "camera"}, 0, rules_);
  std::set<Position> given_;
  RunId decoding_ = 0;
};

TEST(References, NoFrameLeavesACompleteOutputWithoutThem) {
  size_t b_frames = 0;
  for (uint64_t seed = 1; seed <= 20'000; ++seed) {
    const Trial trial(seed);
    ASSERT_EQ(trial.breach, "") << "seed " << seed;
    b_frames += trial.b_frames;
  }
  EXPECT_GT(b_frames, 50'000);
}

}  // namespace
}  // namespace framealign
>>>>>>> parent of f57666db (Go on from the tree of 19e255a8)
