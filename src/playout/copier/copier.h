#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/core/lifetime.h"
#include "cluster/links/hold_keeper.h"
#include "playout/copier/camera_copy.h"
#include "playout/copier/scope.h"
#include "playout/ledger/ledger_reader.h"

namespace framealign {

struct CopierOptions {
  std::vector<Term> terms;
  SoundNames sound;
  // How long a camera's later frames wait for a hole that makes no progress. That decides only which reel they go in.
  Duration patience = 2min;
  bool is_one_off = false;  // it will never be repeated, so it passes holes, and keeps nothing that it cannot write
  ClusterTime settled_through{};  // these two: by an earlier run
  ClusterTime seen_through{};
  std::vector<WrittenRange> in_other_folders;  // that it goes on from
  Debts passed_over;  // it copies what it still can of these, but its hold does not answer for them
};

// Copies what the cluster has of some cameras to a sink. It fetches whatever is held and not yet kept, in any order.
// What must wait for earlier frames goes into chunks, so the nodes never keep anything for a camera that waits.
class Copier {
 public:
  enum class Outlook : uint8_t {
    copying,           // more can be had, or its end has not come
    has_what_answers,  // the rest is with machines, nodes or encoders that are silent
    whole,             // nothing more will ever exist
  };

  // It owns the reader's query. `keeper` may be null.
  Copier(Host& host, LedgerReader& reader, HoldKeeper* keeper, ChunkStore& store, Sink& sink, CopierOptions options);

  void take_up(const std::string& camera);  // of an earlier run, listed or not
  void set_terms(std::vector<Term> terms);
  void end_at(ClusterTime end, uint32_t era = 0);    // of every term; the greatest time takes that back
  void pause_at(ClusterTime end, uint32_t era = 0);  // the same, but its hold still wants what comes later
  void set_patience(Duration patience) { context_.patience = patience; }
  // For a recording that nobody will repeat: it is not whole while an encoder or a pipe may bring frames of its time.
  void await_encoders(bool await) { awaits_encoders_ = await; }

  // To be kept for the next run, since it restates them in later eras.
  const std::vector<Term>& terms() const { return scope_.terms(); }
  const Occasion& end() const { return asked_end_; }

  // Makes all that it can durable, and tells the nodes. Call it about once a second, and when it is full.
  Result<> checkpoint(bool last);
  bool is_full() const;

  Outlook outlook() const { return outlook_; }  // once it is not `copying`, only the last checkpoint is left to do
  ClusterTime written_through() const { return written_through_; }  // of the sources that are heard
  ClusterTime settled_through() const { return settled_through_; }  // of the silent ones too
  ClusterTime seen_through() const { return seen_through_; }        // it has been told of each run before this
  uint64_t entries_fetched() const { return entries_fetched_; }
  std::vector<std::string> failures() const;  // why the sink takes nothing of some cameras just now
  bool has_only_failures() const;
  std::set<std::string> cameras_that_may_bring_more() const;
  Hold hold();

 private:
  struct Camera {
    std::shared_ptr<CameraCopy> copy;  // null until it is opened, and after a failure
    std::string failure;
    MachineTime retry_at = MachineTime::min();
    std::vector<HeldCamera> progress;   // as of the last checkpoint
    std::vector<WrittenRange> written;  // likewise
    Period period;
    bool is_queued = false;
  };
  using Cameras = std::map<std::string, Camera>;

  void carry_end_over_jumps();
  void move_end_to(ClusterTime end);
  void ask_query();
  ClusterTime latest_end_of_runs() const;
  Occasion end_occasion() const { return asked_end_.era == 0 ? Occasion{} : asked_end_; }
  bool is_listed();

  void restate_occasions(const ClockReading& now);
  void tick();
  void look();
  void find_chunks();
  void find_chunk(const std::string& name);
  Result<> check_chunks_of(const std::string& camera) const;
  void close(Camera& camera);
  void open(Cameras::value_type& camera);
  void fail(Cameras::value_type& camera, const std::string& why);
  void advance(Cameras::value_type& camera);
  void note_places(const Camera& camera);
  void enqueue(Cameras::value_type& camera);
  void fetch_more();
  void note_outcome(const Sink::Cut& cut);
  void note_written_through(ClusterTime through, std::span<const Sink::Cut> cuts);
  std::vector<WrittenRange> last_written() const;
  Result<> write_chunks(bool last);
  bool has_missed_a_jump() const;
  Outlook judge() const;

  LedgerReader& reader_;
  HoldKeeper* keeper_;
  Scope scope_;
  CameraCopy::Context context_;
  std::map<std::string, ClusterTime> starts_;  // of the logs that do not begin when the recording does
  std::map<RunKey, uint64_t> places_;          // of runs whose files began earlier than their times now suggest
  bool has_new_places_ = false;                // that the query lacks
  Occasion asked_end_{.time = ClusterTime::max()};
  ClusterTime carried_end_ = ClusterTime::max();  // that, or later if cluster time has jumped since
  ClusterTime end_ = ClusterTime::max();          // that, unless it was carried beyond the present
  ClusterTime query_end_ = ClusterTime::max();
  bool is_pausing_ = false;
  Cameras cameras_;
  std::multimap<std::string, ChunkHead> unclaimed_chunks_;  // by camera, until that is opened
  std::map<std::string, std::string> unread_chunks_;        // why, by name; an empty name stands for all
  bool knows_its_chunks_ = false;
  std::deque<Cameras::value_type*> queue_;  // of those that may have something to fetch
  size_t bytes_asked_ = 0;
  size_t bytes_since_checkpoint_ = 0;  // fetched, or left in memory by it
  uint64_t entries_fetched_ = 0;
  Outlook outlook_ = Outlook::copying;
  bool awaits_encoders_ = false;
  ClusterTime written_through_{};
  ClusterTime settled_through_;
  Debts passed_over_;
  Debts behind_;  // what keeps those two apart
  ClusterTime seen_through_;
  MachineTime last_saw_;  // that enough members answered to know of every source
  Ticker ticker_;
  Lifetime lifetime_;
};

}  // namespace framealign
