#pragma once

#include <deque>
#include <map>
#include <vector>

#include "playout/ledger/ledger_reader.h"
#include "playout/ledger/lister.h"

namespace framealign {

// Gets entries from whichever stores list them. Each is asked of one store, and of another if that one falls behind.
class Fetcher {
 public:
  struct Delivery {
    LedgerReader::FetchedSome take;
    std::vector<Entry> entries;
    bool is_last = true;
  };

  Fetcher(Host& host, Lister& lister, bool replay) : host_(host), lister_(lister), replay_(replay) {}

  void fetch(const std::string& camera, Range entries, bool in_step, LedgerReader::FetchedSome take);
  void set_replay(bool replay) { replay_ = replay; }
  void set_starting(bool is_starting) { is_starting_ = is_starting; }
  void maintain(MachineTime now);  // call it a few times a second
  void on_down(const LedgerLink& store);
  Result<> handle(const LedgerLink& store, const FetchedEntry& fetched, Bytes payload);
  void handle(const LedgerLink& store, const FetchEnded& ended);

  bool has_finished() const { return !finished_.empty(); }
  std::vector<Delivery> take_deliveries();  // the jobs that have finished, and what has come of those in step

 private:
  struct Job {
    RunKey run;
    bool in_step = false;
    LedgerReader::FetchedSome take;
    RangeSet lacking;
    std::vector<Entry> entries;
    size_t open_requests = 0;
  };
  // A part of a job, put to one store.
  struct Request {
    uint64_t job = 0;
    LedgerLink* store = nullptr;
    Range entries;
    uint64_t bytes = 0;  // an estimate
    MachineTime asked_at;
    MachineTime progressed_at;
    uint32_t moves = 0;  // from one store to another
  };
  struct Load {
    std::set<uint64_t> tickets;
    uint64_t bytes = 0;
    MachineTime oldest_since;   // when its oldest request became that
    MachineTime shunned_until;  // it has lately been slower than another holder
    MachineTime delivered_at;   // an entry, even of a request that has moved on

    bool is_at_work(MachineTime now) const;
  };
  struct Offer {
    const RunEvidence::Copy* copy = nullptr;
    Range entries;
  };
  using Requests = std::map<uint64_t, Request>;  // by ticket

  std::optional<Offer> best_offer(const Job& job, Range entries, const LedgerLink* except, MachineTime now);
  void ask(uint64_t job, Range entries, uint32_t moves);
  void close(Requests::iterator place, uint32_t moves);  // and asks elsewhere for what it has not brought
  void refuse_rest(const Request& request, bool is_too_young = false);
  void finish_if_done(uint64_t job);
  Duration queue_at(const LedgerLink& store, MachineTime now);
  bool is_overtaken(const Request& request, MachineTime now);
  bool is_stuck(const Request& request, MachineTime now);

  Host& host_;
  Lister& lister_;
  bool replay_;
  bool is_starting_ = false;
  std::map<uint64_t, Job> jobs_;
  std::deque<std::pair<uint64_t, Range>> waiting_;  // jobs for which there is no room yet
  Requests requests_;
  std::map<const LedgerLink*, Load> loads_;  // only looked up
  uint64_t last_job_ = 0;
  uint64_t requests_made_ = 0;
  std::vector<Delivery> finished_;
  std::vector<uint64_t> with_news_;  // jobs in step
};

}  // namespace framealign
