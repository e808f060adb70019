#pragma once

#include <map>

#include "playout/ledger/listing.h"

namespace framealign {

// A complete output's one timer. It orders frames, and never decides what is kept: whatever comes after it has run out
// is still named, as late. It stands still while no member answers, since there is then nothing to move on to.
class Patience {
 public:
  // How long it had run when something last made progress.
  using Mark = Duration;

  explicit Patience(Duration limit) : limit_(limit) {}

  void set_limit(Duration limit) { limit_ = limit; }
  Duration limit() const { return limit_; }
  void follow(const Listing& listing, size_t members, MachineTime now);
  // Somebody waits for a replay, so it does not wait for sources that nobody knows of.
  void set_replay(bool replay) { is_replay_ = replay; }

  std::string problem() const;  // the silent machine that it waits for, or has gone on without

  Mark mark() const { return run_for_; }
  // For entries of that source that are not held, and that have been in the way since the mark, with no progress.
  bool has_run_out(Mark since, const Stretch& entries, const ListedRun& run) const;
  void note_held_up_by_members() { held_up_by_members_ += std::exchange(last_step_, {}); }
  // No run that is still unknown, and that the output waits for, has a frame at or before this.
  ClusterTime bound_on_unknown_runs(ClusterTime now) const;
  ClusterTime true_bound_on_unknown_runs() const { return true_bound_; }  // whether or not it waits for them
  bool may_lack_whole_sources() const { return may_lack_sources_; }       // since so many members are silent

 private:
  struct Source {
    ClusterTime through{};
    uint64_t backlog = 0;
    bool heard = false;
    bool is_replaced = false;  // it is silent, and machines that are heard have all its cameras
    Mark advanced{};
    Mark saved_more{};    // or came back
    std::string machine;  // if it matters
  };

  void follow_members(const Listing& listing, size_t members, MachineTime now);
  bool is_over(Mark since, bool heard) const;
  bool is_passed(const Source& source) const;

  bool is_brisk() const;

  Duration limit_;
  Duration least_delay_{};  // of the key, for which saved frames look pending too
  bool is_replay_ = false;
  bool goes_on_blind_ = false;  // without the silent members, until enough of them are back
  Mark run_for_{};
  Duration last_step_{};
  std::optional<MachineTime> followed_at_;
  std::map<uint64_t, Source> sources_;  // the open ones
  std::vector<std::string> silent_members_;
  bool may_lack_sources_ = false;
  Mark members_fell_silent_{};
  // Since one of them last fell silent. All their holes share one wait.
  Duration held_up_by_members_{};
  Duration members_silent_for_{};  // to every node
  Mark members_returned_ = Mark::min();
  ClusterTime unknown_through_{};
  ClusterTime bound_{};
  ClusterTime true_bound_{};
};

}  // namespace framealign
