#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/wire/manifest.h"
#include "base/wire/view.h"

namespace framealign {

// The runs that a source answers for: its own, and those that it found in the spool.
class RunBook {
 public:
  struct Beginning {
    Position follows;
    ClusterTime not_before{};  // no frame of the run is expected from before this
    ClusterTime opened{};      // its take; zero if that is not known, or was in another run
  };

  // For the runs that begin from now on, and for those that turn up.
  void note_spools(uint64_t own, uint64_t inherited) {
    std::tie(own_spool_, inherited_spool_) = std::pair(own, inherited);
  }
  // `log` is as log_name() gives it, here and below.
  void begin(const std::string& log, RunId run, const Beginning& beginning, MachineTime now);
  // Lists its run, if that is new.
  void note_entry(const std::string& log, const EntryHeader& header, const View& view, MachineTime now);
  // For a run of an earlier agent, once all that the spool has of it has been noted. That agent was gone by `until`.
  void cut_short_if_open(const std::string& log, RunId run, ClusterTime until);
  // The spool's word on a run's time of day outweighs the view's, which may have forgotten that time.
  void note_day(const std::string& log, RunId run, uint32_t era, DayAnchor day);
  void note_dropped(const std::string& log, Range entries);
  void note_unsaved(const std::string& log, const RangeSet& unsaved);  // all that the log has yet to save
  // As acknowledged() gave them to an earlier agent. Call it once all that the spool has of them has been noted.
  void inherit(std::vector<ManifestRun> runs);

  uint64_t edition() const { return edition_; }  // rises whenever list_in() would say something new
  // Fills in `runs` and `unlisted_until`. False if so many runs are unsaved that it left some of those out.
  bool list_in(Manifest& manifest) const;
  // The latest saved runs, and then the others as if they had been cut short at their last acknowledged entries.
  std::vector<ManifestRun> acknowledged(size_t most_saved) const;
  std::vector<RunProgress> progress() const;
  // No open run has a frame still to come from before this, unless its encoder was silent for long by then.
  ClusterTime open_runs_through(MachineTime all_read_by) const;

 private:
  struct Tally {
    ManifestRun listed;
    uint64_t entries = 0;
    uint64_t acknowledged = 0;            // up to and including the last that has been, or was dropped
    std::optional<uint64_t> first_timed;  // the least index that has been noted with its times
    ClusterTime last_instant{};
    ClusterTime latest{};
    std::map<uint32_t, ClusterTime> latest_by_era;
    // Of the entries that only the machine's time of day dates: the first one's instant, plus a period for each.
    std::optional<ClusterTime> orphans_end_by_rate;
    ClusterTime guesses_reach{};  // no frame of a guessed time was captured after this
    ClusterTime opened{};         // until its first entry
    MachineTime last_entry_at;
    std::vector<Range> unsaved;
  };

  Tally& tally_of(const std::string& log, RunId run);
  ManifestRun* listing_of(const ManifestRun& run);
  void note_times(Tally& tally, const EntryHeader& header);
  void note_era(Tally& tally, const EntryHeader& header, const View& view);
  static void note_early_start(Tally& tally, std::vector<Guesses>& all, const EntryHeader& header);
  void note_guess(Tally& tally, std::vector<Guesses>& all, const EntryHeader& header);
  void end_eras(Tally& tally);
  void keep_saved(ManifestRun run);

  std::map<std::string, std::map<RunId, Tally>> unsaved_;  // by log
  std::deque<ManifestRun> saved_;                          // oldest first
  ClusterTime unlisted_until_{};
  uint64_t edition_ = 0;
  uint64_t own_spool_ = 0;
  uint64_t inherited_spool_ = 0;
};

}  // namespace framealign
