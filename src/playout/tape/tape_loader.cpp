#include "playout/tape/tape_loader.h"

#include <algorithm>
#include <ranges>

#include "base/core/name_pattern.h"
#include "base/core/track_name.h"
#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr uint64_t kEntriesInAFetch = 32;  // so that both holders share a GOP
constexpr Duration kTimeToConfirm = 250ms;

// The run has no further frame before this.
ClusterTime reach_of(const ListedRun& run) {
  for (const Stretch& stretch : run.stretches) {
    if (stretch.standing != Standing::held && !is_gone(stretch.standing)) return stretch.earliest - 1ns;
  }
  const Stretch& last = run.stretches.back();
  return last.end < run.entries ? ClusterTime::max() : last.earliest;
}

// Its machine is heard, and has counted no such frame.
bool is_a_still(const Stretch& stretch, const ListedRun& run, const Listing& listing) {
  const auto source = listing.sources.find(run.source);
  return stretch.standing == Standing::pending && stretch.first >= run.entries && source != listing.sources.end() &&
         source->second.heard;
}

// A listing calls entries pending until a second round has confirmed that they are gone.
bool may_yet_call_some_gone(const Listing& listing, ClusterTime now) {
  return std::ranges::any_of(listing.runs | std::views::values, [&](const ListedRun& run) {
    const auto source = listing.sources.find(run.source);
    const bool is_open = source != listing.sources.end() && !source->second.closed;
    return std::ranges::any_of(run.stretches, [&](const Stretch& stretch) {
      return stretch.standing == Standing::pending && stretch.earliest < now - kEncoderAllowance &&
             (stretch.end != Stretch::kToEndOfRun || !is_open);
    });
  });
}

}  // namespace

void TapeLoader::load(Tapes tapes, ClusterTime from, ClusterTime to) {
  LedgerQuery query{.from = from, .to = to + 1ns, .is_urgent = true};
  for (const auto& tape : tapes)
    (camera_of(tape->track()) == tape->track() ? query.cameras : query.companions)
        .push_back(pattern_for(tape->track()));
  reader_.list(std::move(query));
  job_ = std::make_unique<Job>();
  std::tie(job_->tapes, job_->from, job_->to) = std::tuple(std::move(tapes), from, to);
}

void TapeLoader::follow() {
  const std::optional<ClockReading> now = reader_.now();
  if (!job_ || job_->has_asked || !reader_.listing().ready || !now) return;
  const Listing& listing = reader_.listing();
  const bool may_name_holes = may_yet_call_some_gone(listing, now->estimate);
  if (listing.is_provisional && (may_name_holes || job_->from <= listing.horizon)) return;
  job_->listed_at = std::min(job_->listed_at, now->estimate);
  if (now->estimate < job_->listed_at + kTimeToConfirm && may_name_holes) return;
  job_->has_asked = true;
  for (const auto& tape : Tapes(job_->tapes)) {
    const auto plan = std::make_shared<Plan>(plan_for(tape, now->estimate));
    for (const Range& range : plan->lacking.ranges()) {
      for (uint64_t first = range.first; first < range.end; first += kEntriesInAFetch)
        fetch(plan, {range.run, first, std::min(first + kEntriesInAFetch, range.end)});
    }
    if (plan->lacking.empty()) finish(*plan);
  }
}

TapeLoader::Plan TapeLoader::plan_for(const std::shared_ptr<Tape>& tape, ClusterTime now) const {
  const Listing& listing = reader_.listing();
  const std::ranges::subrange runs(listing.runs.lower_bound({tape->track()}),
                                   listing.runs.upper_bound({tape->track(), UINT64_MAX}));
  Plan plan{tape, now - kEncoderAllowance};
  for (const auto& [key, run] : runs) plan.through = std::max(plan.through, reach_of(run));
  plan.through = std::min(plan.through, job_->to);
  for (const auto& [key, run] : runs) {
    tape->note_run(key.run, run);
    for (const Stretch& stretch : run.stretches) {
      if (stretch.standing == Standing::held) {
        for (Position each{key.run, stretch.first}; each.index < stretch.end; ++each.index) {
          if (tape->find(each) == nullptr) plan.lacking.add(Range::of(each));
        }
      } else if (stretch.earliest <= plan.through && !is_a_still(stretch, run, listing) &&
                 (stretch.first < run.entries || stretch.standing != Standing::lost)) {
        plan.holes.push_back(
            {{key.run, stretch.first, stretch.end}, stretch.earliest, stretch.latest, stretch.standing});
      }
    }
  }
  if (!runs.empty()) return plan;
  // Each ring has its own horizon, and a saved frame has only two holders.
  if (listing.may_lack_sources) {
    plan.holes.push_back({.from = job_->from, .to = job_->to, .standing = Standing::unavailable});
  } else if (job_->from <= listing.horizon) {
    plan.holes.push_back({.to = listing.horizon,
                          .standing = listing.silent_members.empty() ? Standing::expired : Standing::unavailable});
  }
  return plan;
}

void TapeLoader::fetch(const std::shared_ptr<Plan>& plan, Range entries) {
  ++job_->open_fetches;
  reader_.fetch(plan->tape->track(), entries, job_->lifetime.guard([this, plan](std::vector<Entry> fetched) {
    for (Entry& entry : fetched) {
      plan->lacking.remove(Range::of(entry.header.position()));
      plan->tape->add(std::move(entry));
    }
    // If any came back short, the listing now says why.
    job_->has_asked = --job_->open_fetches > 0;
    if (plan->lacking.empty()) finish(*plan);
    follow();
  }));
}

void TapeLoader::finish(const Plan& plan) {
  std::vector<Tape::Hole> holes = plan.holes;
  for (Tape::Hole& hole : holes) hole.may_be_archived = !reader_.listing().silent_archives.empty();
  plan.tape->cover(job_->from, plan.through, holes);
  std::erase(job_->tapes, plan.tape);
  if (job_->tapes.empty()) job_.reset();
  on_loaded_();
}

}  // namespace framealign
