#pragma once

#include <map>
#include <set>
#include <span>

#include "apps/status/model/episode.h"
#include "apps/status/model/logbook.h"
#include "apps/status/model/overview.h"

namespace framealign {

// Turns the problems of each moment into incidents with a beginning and an end, and lays each freeze that an output
// tells of at the door of one of them.
class IncidentLog {
 public:
  static constexpr size_t kMostIncidents = 300;

  void record(const Overview& overview);
  void merge(const Logbook& logbook);                             // another observer's
  void note_outage(BlindSpell outage, const Overview& overview);  // in mid-show, and nobody is known to have watched
  // True once for each incident whose start only others saw, when their count of it has become final.
  bool take_wish_to_compare(WallTime now);
  std::vector<Incident> latest_first() const;
  const std::vector<MajoritySpell>& majority_spells() const { return majority_spells_; }  // the latest first

 private:
  using CamerasByName = std::map<std::string_view, const CameraStatus*>;
  using FreezeId = std::pair<uint64_t, uint64_t>;  // its output's instance, and its own number
  struct KnownFreeze {
    WallTime first_heard;
    std::string output;  // as it was labelled then: a successor takes its name
    std::shared_ptr<Episode> cause;
    uint64_t frames_charged = 0;
  };
  struct Sightings {
    WallTime first;
    WallTime last;
  };

  std::shared_ptr<Episode> find(const std::string& key, WallTime began, WallTime until) const;
  std::shared_ptr<Episode> episode_for(const std::string& key, WallTime began, WallTime until);
  std::vector<std::vector<Problem>> worth_recording(const Overview& overview, const CamerasByName& cameras) const;
  bool is_part_of_a_silence(const Problem& problem, WallTime now) const;
  void record(std::span<const Problem> alike, const Overview& overview, const CamerasByName& cameras);
  static void hit_watchers(Episode& episode, const Problem& problem, const Overview& overview,
                           const CamerasByName& cameras);
  void record_nodes_without_majority(const Overview& overview);
  void note_expected_cameras(const Overview& overview);
  std::shared_ptr<Episode> episode_of_its_own(const Freeze& freeze);
  std::shared_ptr<Episode> last_resort_for(const Freeze& freeze, const std::string& output);
  void pass_on_to_buffering(const Freeze& freeze, KnownFreeze& known) const;
  void blame(const Overview& overview);
  void forget_old(WallTime now);
  void note_majority(MajoritySpell spell);
  void drop_refuted_outages();

  bool show_began_ = false;
  WallTime counting_since_ = WallTime::max();
  std::optional<WallTime> majority_at_;  // if it answered at the last look
  std::vector<MajoritySpell> majority_spells_;
  Episodes episodes_;
  std::map<std::string, Sightings> put_off_;  // by key: problems that may yet prove to be part of a silence
  std::map<FreezeId, KnownFreeze> freezes_;
  std::map<std::string, WallTime> expected_since_;  // by camera: since it was last unknown, or stopped on purpose
};

}  // namespace framealign
