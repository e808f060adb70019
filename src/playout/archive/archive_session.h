#pragma once

#include "base/core/camera_choice.h"
#include "base/core/lifetime.h"
#include "cluster/links/session.h"
#include "playout/archive/archive.h"

namespace framealign {

// Runs work that blocks away from the host's loop, and then, in the loop, the function that the work gave.
using Offload = std::function<void(std::function<std::function<void()>()> work)>;

// An archive's side of a link from a ledger reader. It answers as a store does.
class ArchiveSession final : public Session {
 public:
  struct Context {
    Host& host;
    std::shared_ptr<Archive> archive;
    Offload offload;
    std::function<ClusterTime(Duration)> time_ago;  // by the cluster's clock; zero while that is unknown
    std::function<void(const Result<>&)> on_read;   // of the store
    bool stands_alone = false;                      // with no cluster, no source can bring any more
  };

  ArchiveSession(const Context& context, Link& link);
  Result<> on_message(Message& message) override;

 private:
  struct Query {
    ListRuns request;
    std::optional<uint64_t> edition;  // of the archive, as of the last survey
    Coverage coverage = Coverage::loading;
    MachineTime survey_after = MachineTime::min();
    std::map<RunKey, uint64_t> hashes;  // of each run's latest holding
    std::map<RunKey, RunHolding> untold;
    std::set<std::string> told_cameras;
    std::optional<uint64_t> first_poll;  // which waits a moment for the first survey
    Lifetime lifetime;
  };
  struct ToldSource {
    uint64_t version = 0;
    bool is_closed = false;
    bool operator==(const ToldSource&) const = default;
  };
  struct OpenFetch {
    std::string camera;
    Range rest;
    bool is_reading = false;
  };

  Result<> handle(ListRuns& request);
  Result<> handle(const PollRuns& poll);
  Result<> handle(const FollowCatalog& request);
  Result<> handle(const FetchEntries& request);
  Result<> handle(const CancelFetch& request);
  Result<> handle(const Heartbeat& heartbeat);
  Result<> check() override;
  bool may_see(const std::string& camera) const { return link_.peer().may(Action::watch_the_past, camera); }
  ClusterTime released_through() const;  // to its key
  void tell_of_context(uint64_t answers);
  void survey();
  void take_survey(uint64_t edition, Result<std::vector<RunHolding>> holdings);
  void answer(uint64_t number);
  void serve();
  void read(uint64_t ticket, OpenFetch& fetch);
  void deliver(uint64_t ticket, Range rest, const Result<std::vector<Entry>>& entries);

  const Context& context_;
  Link& link_;
  std::optional<Query> query_;
  std::optional<std::map<SourceId, ToldSource>> told_sources_;  // once it follows the catalog
  DayMap told_day_;
  std::map<uint64_t, OpenFetch> fetches_;  // by ticket
  size_t reads_ = 0;
  std::unique_ptr<Timer> serve_timer_;
  Lifetime lifetime_;
};

}  // namespace framealign
