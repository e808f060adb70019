#pragma once

#include <map>
#include <string>
#include <vector>

#include "playout/ledger/ledger_reader.h"

namespace framealign::made {

inline constexpr ClusterTime kStart(1000s);
inline constexpr Duration kPeriod = 100ms;
inline constexpr uint64_t kGop = 10;

// A ledger that a test writes by hand. Its cluster time starts at kStart.
class Ledger : public LedgerReader {
 public:
  struct Run {
    uint64_t source = 1;
    Duration start{};
    Position follows;
    uint64_t first_key = 0;
    bool has_ended = false;
    EntryKind kind = EntryKind::aligned;
    std::vector<Standing> entries;  // none is the run's end
    uint64_t first_within = Stretch::kToEndOfRun;
    bool awaits_its_manifest = false;
    bool is_cut_short = false;  // so whatever else it had is lost
    Standing cut_off_rest = Standing::lost;

    void set(uint64_t first, uint64_t end, Standing standing);
  };

  explicit Ledger(Host& host) : host_(host), began_(host.now()) {}

  std::map<RunKey, Run> runs;
  std::map<uint64_t, ListedSource> sources{{1, {.machine = "first", .heard = true}}};
  size_t entries_fetched = 0;
  std::set<RunKey> dropped;
  ClusterTime untraceable_until{};

  void list(LedgerQuery query) override {
    query_ = std::move(query);
    listed_at_ = MachineTime::min();
  }
  const Listing& listing() const override;
  void fetch(const std::string& camera, Range entries, Fetched done) override;
  void drop(const RunKey& run) override { dropped.insert(run); }
  void set_replay(bool /*replay*/) override {}
  void report(const OutputReport& /*report*/) override {}
  std::optional<ClockReading> now() const override;
  const View& view() const override { return view_; }
  uint64_t cluster() const override { return 1; }
  std::optional<bool> continues(uint64_t /*cluster*/) const override { return true; }
  std::string problem() const override { return {}; }

 private:
  std::vector<Stretch> stretches_of(const RunKey& key, const Run& run, ClusterTime present) const;

  Host& host_;
  MachineTime began_;
  LedgerQuery query_;
  View view_;
  mutable Listing listing_;
  mutable MachineTime listed_at_ = MachineTime::min();
  std::vector<std::unique_ptr<Timer>> timers_;
};

}  // namespace framealign::made
