#include "testbed/explore/draw.h"

#include <gtest/gtest.h>

#include <set>

#include "testbed/explore/draw_blackouts.h"
#include "testbed/explore/draw_edges.h"
#include "testbed/explore/draw_networks.h"
#include "testbed/explore/draw_racks.h"
#include "testbed/explore/draw_recordings.h"
#include "testbed/explore/draw_scale.h"
#include "testbed/explore/draw_show_file.h"
#include "testbed/explore/draw_sites.h"

namespace framealign::sim {
namespace {

constexpr uint64_t kSeeds = 2000;

TEST(Draw, EveryScenarioIsValidAndSurvivesBeingPrinted) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const Scenario drawn = draw_scenario(seed, seed % 4 == 0);
    const Result<Scenario> parsed = parse_scenario(to_toml(drawn), "drawn");
    ASSERT_TRUE(parsed) << parsed.error() << "\n" << to_toml(drawn);
    ASSERT_TRUE(*parsed == drawn) << to_toml(drawn);
  }
}

TEST(Draw, AShowOfBlackoutsIsValidAndHasSeveral) {
  const Target all_nodes{.selection = Selection::all};
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Scenario drawn = draw_scenario(seed);
    draw_blackouts(drawn);
    const Result<Scenario> parsed = parse_scenario(to_toml(drawn), "drawn");
    ASSERT_TRUE(parsed) << parsed.error() << "\n" << to_toml(drawn);
    ASSERT_TRUE(*parsed == drawn) << to_toml(drawn);
    ASSERT_GE(std::ranges::count(drawn.events, all_nodes, &Event::target), 2);
  }
}

Scenario with_edges(uint64_t seed) {
  Scenario drawn = draw_scenario(seed);
  draw_edges(drawn);
  return drawn;
}

TEST(Draw, AShowOfEdgesIsValidAndSurvivesBeingPrinted) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const Scenario drawn = with_edges(seed);
    const Result<Scenario> parsed = parse_scenario(to_toml(drawn), "drawn");
    ASSERT_TRUE(parsed) << parsed.error() << "\n" << to_toml(drawn);
    ASSERT_TRUE(*parsed == drawn) << to_toml(drawn);
  }
}

Scenario with_recordings(uint64_t seed) {
  Scenario drawn = seed % 4 == 0 ? with_edges(seed) : draw_scenario(seed);
  draw_recordings(drawn);
  return drawn;
}

TEST(Draw, AShowOfRecordingsIsValidAndSurvivesBeingPrinted) {
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    const Scenario drawn = with_recordings(seed);
    const Result<Scenario> parsed = parse_scenario(to_toml(drawn), "drawn");
    ASSERT_TRUE(parsed) << parsed.error() << "\n" << to_toml(drawn);
    ASSERT_TRUE(*parsed == drawn) << to_toml(drawn);
  }
}

TEST(Draw, AShowFileIsValidAndHasEveryKindOfEdit) {
  std::set<EditKind> kinds;
  std::set<FolderFate> fates;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Scenario drawn = with_recordings(seed);
    draw_show_file(drawn);
    const Result<Scenario> parsed = parse_scenario(to_toml(drawn), "drawn");
    ASSERT_TRUE(parsed) << parsed.error() << "\n" << to_toml(drawn);
    ASSERT_TRUE(*parsed == drawn) << to_toml(drawn);
    for (const EditBlock& edit : drawn.edits) {
      kinds.insert(edit.kind);
      fates.insert(edit.folder);
    }
  }
  EXPECT_EQ(kinds.size(), kEditKindNames.size());
  EXPECT_EQ(fates.size(), kFolderFateNames.size());
}

TEST(Draw, AShowAtScaleIsValidAndReachesItsLimits) {
  std::string all;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Scenario drawn = draw_scenario(seed);
    draw_scale(drawn);
    const Result<Scenario> parsed = parse_scenario(to_toml(drawn), "drawn");
    ASSERT_TRUE(parsed) << parsed.error() << "\n" << to_toml(drawn);
    ASSERT_TRUE(*parsed == drawn) << to_toml(drawn);
    all += to_toml(drawn);
  }
  for (const char* line : {"\nnodes = 12\n", "\ndelay_ms = 40\n", "\nmbps = 250\n", "\npriority = 30\n"})
    EXPECT_NE(all.find(line), std::string::npos) << line;
}

TEST(Draw, AShowWithRacksIsValidAndLosesWholeRacks) {
  std::string all;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    Scenario drawn = draw_scenario(seed);
    draw_racks(drawn);
    const Result<Scenario> parsed = parse_scenario(to_toml(drawn), "drawn");
    ASSERT_TRUE(parsed) << parsed.error() << "\n" << to_toml(drawn);
    ASSERT_TRUE(*parsed == drawn) << to_toml(drawn);
    all += to_toml(drawn);
  }
  for (const char* text : {"\nracks = 3\n", "rack:2", "rack:any", "rack:timebase"})
    EXPECT_NE(all.find(text), std::string::npos) << text;
}

TEST(Draw, EveryEventMeetsEveryKindOfTargetThatItCan) {
  // A CPU must be sized to its show, which only scripts/measure-shortages and the kept scenarios do.
  std::set<std::pair<EventKind, TargetKind>> drawn{{EventKind::slow_cpu, TargetKind::node}};
  const auto note = [&](const Scenario& scenario, const auto& counts) {
    for (const Event& event : scenario.events) {
      if (counts(event)) drawn.emplace(event.kind, event.target.kind);
    }
  };
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    note(draw_scenario(seed), [](const Event& /*event*/) { return true; });
    note(with_recordings(seed), [](const Event& event) { return event.target.kind == TargetKind::recording; });
    note(with_edges(seed), [](const Event& event) { return event.kind == EventKind::unreadable_disk; });
    for (Scenario scenario : {draw_scenario(seed), with_recordings(seed)}) {
      draw_networks(scenario);
      draw_sites(scenario);
      note(scenario, [](const Event& event) {
        return event.kind == EventKind::unplug || event.target.kind >= TargetKind::relay;
      });
    }
  }
  for (size_t event = 0; event < kEventKindNames.size(); ++event) {
    for (size_t target = 0; target < kTargetKindNames.size(); ++target) {
      const std::pair pair(static_cast<EventKind>(event), static_cast<TargetKind>(target));
      EXPECT_TRUE(!can_target(pair.first, pair.second) || drawn.contains(pair))
          << name_of(pair.first) << " " << name_of(pair.second);
    }
  }
}

TEST(Draw, EveryKeyIsUsed) {
  std::string all;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed)
    all += to_toml(draw_scenario(seed)) + to_toml(draw_scenario(seed, true));
  std::istringstream keys(
      "nodes drift_ppm link_mbps history_s count cameras fps mbps gop_frames keyframe_ratio keyframes_together "
      "b_frames phase wander_ppm encoder_drift_ppm buffer_ms buffer_jitter_ms rtt_ms asymmetry_ms "
      "declared_asymmetry_ms pick mode delay_ms start_s rewind_s repick_every_s for_s every_s disk from one_way "
      "direction floor_ms queue_ms clean_share loss ms ppm loss_burst_ms link_queue_ms");
  for (std::string key; keys >> key;) EXPECT_NE(all.find("\n" + key + " = "), std::string::npos) << key;
}

}  // namespace
}  // namespace framealign::sim
