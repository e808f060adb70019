#include "testbed/check/checker.h"

#include "base/core/limits.h"
#include "playout/output/timing.h"

namespace framealign {
namespace {

using checking::kNever;

constexpr Duration kRowLag = 300ms;       // groups wait this long for news of the frames and faults before them
constexpr Duration kLongestRowLag = 30s;  // after this, a released frame that no generator knows was never captured
constexpr Duration kSettleInterval = 500ms;
constexpr Duration kKeptBehindOutputs = 4s;
constexpr Duration kLongestWait = 10min;      // past the history, for a frame's fate
constexpr Duration kHopelessLimit = 10s;      // with no news from behind a fault that never ends
constexpr Duration kDrainLimit = 5min + 15s;  // more than a recorder waits once the show is over

}  // namespace

Checker::Checker(const RunInfo& run, Duration reference_error)
    : run_(run), findings_(run, reference_error), machines_finished_(run.machines()), last_news_(run.end) {
  for (uint32_t camera = 0; camera < run.cameras.size(); ++camera) ledgers_.emplace_back(findings_, camera);
  for (checking::Ledger& ledger : ledgers_) {
    if (const auto first = ledger.info().standby_of) checking::AirLog::pair(ledgers_[*first].air(), ledger.air());
  }
  for (uint32_t output = 0; output < run.outputs.size(); ++output) outputs_.emplace_back(findings_, ledgers_, output);
  for (const OutputInfo& output : run.outputs) last_news_ = std::max(last_news_, run.start + output.start);
}

void Checker::take(CaptureBatch batch) {
  for (const TakenRow& row : batch.taken) ledgers_.at(row.camera).add(row);
  for (const SavedRow& row : batch.saved) ledgers_.at(row.camera).add(row);
  if (!batch.taken.empty()) last_news_ = std::max(last_news_, batch.taken.back().handed);
  if (!batch.saved.empty()) last_news_ = std::max(last_news_, batch.saved.back().heard);
  machines_finished_.at(batch.machine) = batch.finished;
}

void Checker::take(OutputBatch batch) { outputs_.at(batch.output).take(std::move(batch)); }

void Checker::note_event(size_t index) { findings_.faults.update(index); }

void Checker::advance(TrueTime now) {
  findings_.now = now;
  for (checking::OutputJudge& output : outputs_) output.judge_queued(now - kRowLag, now - kLongestRowLag);
  if (now < next_settle_) return;
  next_settle_ = now + kSettleInterval;
  settle();
  drained_ = now > last_news_ + kMaxLiveAge + kRowLag && all_fates_known();
}

void Checker::settle() {
  const TrueTime overdue = findings_.now - run_.history - kLongestWait;
  std::vector<uint64_t> first_needed(ledgers_.size(), UINT64_MAX);
  TrueTime unwanted = findings_.now;
  TrueTime overdue_everywhere = overdue;  // an output that was stopped may yet add a camera, back where it stood
  for (checking::OutputJudge& output : outputs_) {
    const TrueTime lately = findings_.now - kDrainLimit - kLongestRowLag;  // until it has been closed
    overdue_everywhere = std::min(overdue_everywhere, output.settle(overdue, lately, first_needed));
    unwanted = std::min(unwanted, output.may_subscribe_from());
  }
  for (checking::Ledger& ledger : ledgers_) {
    ledger.retire(first_needed[ledger.camera()], unwanted - kKeptBehindOutputs, overdue_everywhere);
  }
}

bool Checker::all_fates_known() {
  TrueTime calm = last_news_;
  for (const EventInfo& event : run_.events) {
    if (event.until != kNever && event.event.kind != EventKind::change_drift) calm = std::max(calm, event.until);
  }
  if (findings_.now > calm + kDrainLimit) return std::ranges::none_of(outputs_, &checking::OutputJudge::is_catching_up);
  // An output can name the frames that it missed only once it hears the cluster again.
  const auto trouble = findings_.faults.cluster().trouble.first_overlap({findings_.now, findings_.now});
  if (trouble && trouble->until != kNever) return false;
  const auto saving_is_over = [&](const checking::Ledger& ledger) {
    const uint32_t machine = ledger.info().machine;
    if (machines_finished_[machine] && ledger.all_saving_decided()) return true;
    const checking::Span for_good{kNever, kNever};
    return findings_.now > calm + kHopelessLimit && (findings_.faults.machine(machine).outages.overlaps(for_good) ||
                                                     findings_.faults.cluster().cannot_save.overlaps(for_good));
  };
  return std::ranges::all_of(ledgers_, saving_is_over) &&
         std::ranges::all_of(outputs_, &checking::OutputJudge::drained);
}

// A frame is left out within the age limit of its due time, and a process has the promised time to resume.
void Checker::judge_doubted_reasons() {
  constexpr int64_t kSecondsToReturn = (kMaxLiveAge + checking::kTimeToResume) / 1s + 1;
  std::set<std::pair<checking::Findings::OutputOrNodes, int64_t>> full;
  for (const ProcessUse& process : run_.processes) {
    for (const uint32_t second : process.full_seconds) {
      if (process.role == "node") full.emplace(std::nullopt, second);
      if (process.role == "output" || process.role == "gateway") full.emplace(process.index, second);
    }
  }
  for (const auto& [when, doubted] : findings_.doubted) {
    if (full.lower_bound({when.first, when.second - kSecondsToReturn}) != full.upper_bound(when)) continue;
    findings_.verdict.counts.at(static_cast<size_t>(Breach::mismarked)) += doubted.frames;
    findings_.explain(Breach::mismarked, doubted.first_due, "{}", doubted.first);
  }
}

Verdict Checker::finish(TrueTime now) {
  findings_.now = now;
  for (checking::OutputJudge& output : outputs_) output.finish();
  for (checking::Ledger& ledger : ledgers_) ledger.finish();
  judge_doubted_reasons();

  Verdict verdict = findings_.verdict;
  verdict.name = run_.name;
  verdict.seed = run_.seed;
  verdict.duration = run_.end - run_.start;
  verdict.timely_margin = run_.timely;
  verdict.needs_timely_frames = run_.needs_timely_frames;
  verdict.failures = run_.failures;
  verdict.processes = run_.processes;
  verdict.figures.lateness_p999 = findings_.lateness.quantile(0.999);
  verdict.figures.worst_lateness = findings_.lateness.worst();
  verdict.figures.ack_p99 = findings_.ack_latency.quantile(0.99);
  std::ranges::stable_sort(verdict.violations, {}, &Violation::at);
  return verdict;
}

}  // namespace framealign
