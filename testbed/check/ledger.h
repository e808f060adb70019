#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "testbed/check/air_log.h"

namespace framealign::checking {

// An agent has this long to get a frame saved before it is killed, also while one node is down.
inline constexpr Duration kTimeToSave = 3s;

struct FrameName {
  RunId run = 0;
  uint64_t seq = 0;
  auto operator<=>(const FrameName&) const = default;
};

// What is known of one captured frame. Its references are the frames before it in decode order, back to a keyframe.
struct Fact {
  FrameName name;  // run 0: the agent skipped this number
  uint64_t index = 0;
  uint64_t hash = 0;
  TrueTime captured{};
  TrueTime handed{};
  TrueTime saved_at{};
  TrueTime gop_start{};
  TrueTime needs_until{};  // the latest capture time of it and its references
  Duration worst_lag{};    // the longest that it or a reference spent in the encoder
  ClusterTime instant{};   // as first released
  bool key = false;
  bool on_air = true;
  bool saved = false;  // acknowledged, or left in the spool of an agent that comes back
  bool only_spooled = false;

  bool taken() const { return name.run != 0; }
};

// One camera's recent frames in capture order, across runs. Each has a place, which counts from 0 and never changes.
// As frames retire, it checks that all were taken and saved.
class Ledger {
 public:
  Ledger(Findings& findings, uint32_t camera);

  void add(const TakenRow& row);
  void add(const SavedRow& row);
  // Forgets frames before `place` that were captured before `time` and whose saving is decided, or are `overdue`.
  void retire(uint64_t place, TrueTime time, TrueTime overdue);
  void finish();

  uint64_t begin() const { return begin_; }
  uint64_t end() const { return whole_end_; }  // a bundle that is only partly here does not count yet
  Fact& at(uint64_t place) { return facts_[place - begin_]; }
  std::optional<uint64_t> place_of(FrameName name) const;  // may be before begin()
  uint64_t first_place_from(TrueTime time) const;

  bool has_run(RunId id) const { return find_run(id) != nullptr; }
  FrameName least_name();  // of the frames that have not retired
  AirLog& air() { return air_; }

  uint32_t camera() const { return camera_; }
  const CameraInfo& info() const { return info_; }
  Duration period() const { return period_; }
  bool may_yet_be_saved(const Fact& fact) const;
  bool all_saving_decided() const;
  TrueTime first_unsaved_at(TrueTime time) const;  // its capture time; kNever if all were saved by then
  TrueTime last_saved() const { return last_saved_; }
  Duration time_to_spool(const Fact& fact) const;
  bool agent_died_soon_after(const Fact& fact) const;
  bool bundle_may_be_broken(uint64_t place) const;  // a frame that is reordered with this one was not saved
  TrueTime bundle_saved_at(uint64_t place) const;   // when the last of those was, if all were
  bool clock_in_doubt(Span span) const;

 private:
  struct Run {
    RunId id = 0;
    uint64_t first_place = 0;
    uint64_t places = 0;
    uint64_t taken = 0;
    TrueTime first_saved_at = kNever;
    bool on_air = true;
  };

  const Run* find_run(RunId id) const;
  Run* find_run(RunId id) { return const_cast<Run*>(std::as_const(*this).find_run(id)); }
  bool begins_or_continues_run(const TakenRow& row);
  void count_on_spool(const Span& death);
  void write_off_spool();
  void check_saved(const Fact& fact);
  void check_nothing_skipped(TrueTime next_captured, TrueTime next_handed);

  Findings& findings_;
  uint32_t camera_;
  const CameraInfo& info_;
  const MachineFaults& machine_;
  Duration period_;
  AirLog air_{findings_, camera_};
  RunId last_on_air_ = 0;
  std::deque<Run> runs_;
  std::deque<Fact> facts_;
  uint64_t begin_ = 0;
  uint64_t whole_end_ = 0;
  Fact last_taken_;
  TrueTime last_retired_;
  TrueTime last_saved_ = TrueTime::min();
  TrueTime last_death_ = TrueTime::min();  // that count_on_spool() has had
  bool last_was_unsaved_ = false;
};

}  // namespace framealign::checking
