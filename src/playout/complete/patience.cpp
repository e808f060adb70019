#include "playout/complete/patience.h"

#include <algorithm>

#include "base/core/limits.h"
#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr Duration kLongestStep = 1s;  // more than that between two looks is a pause of our own
// A source that is heard tells of its progress only once a second, so even no patience gives it this long.
constexpr Duration kLeastWhileHeard = 5s;
// A watermark goes by capture times, and an instant may be earlier than that.
constexpr Duration kInstantLead = kHalfWindow + 1ms;

constexpr Duration kTimeToReconnect = 4s;
// With the reader's own allowance, this covers a machine that is cut off for a moment just as it starts.
constexpr Duration kNewSourceSlack = 1500ms;

bool is_replaced(const ListedSource& source, const Listing& listing) {
  const auto is_elsewhere = [&](const std::string& camera) {
    return std::ranges::any_of(listing.sources, [&](const auto& other) {
      return other.second.heard && !other.second.closed && std::ranges::binary_search(other.second.cameras, camera);
    });
  };
  return !source.heard && !source.cameras.empty() && std::ranges::all_of(source.cameras, is_elsewhere);
}

// Nodes forget watermarks when they restart. But a manifest that lists a run lists all that began before it.
ClusterTime start_of_newest_run(uint64_t source, const Listing& listing) {
  ClusterTime start{};
  for (const auto& [key, run] : listing.runs) {
    const Stretch& first = run.stretches.front();
    if (run.source == source && first.standing == Standing::held) start = std::max(start, first.earliest);
  }
  return start;
}

}  // namespace

void Patience::follow_members(const Listing& listing, size_t members, MachineTime now) {
  // Machines that could reach no node need as long to come back as any other.
  if (may_lack_whole_sources() && listing.silent_members.size() < silent_members_.size()) members_returned_ = run_for_;
  if (!std::ranges::all_of(listing.silent_members,
                           [&](const std::string& name) { return std::ranges::count(silent_members_, name) > 0; })) {
    members_fell_silent_ = run_for_;
    held_up_by_members_ = {};
  }
  members_silent_for_ = now - listing.members_silent_since.value_or(now);
  silent_members_ = listing.silent_members;
  least_delay_ = listing.least_delay;
  may_lack_sources_ = listing.may_lack_sources;
  unknown_through_ = listing.unknown_through;
  goes_on_blind_ = unknown_through_ == ClusterTime{} && listing.silent_members.size() < members &&
                   (goes_on_blind_ || is_brisk() || is_over(members_fell_silent_, true));
}

void Patience::follow(const Listing& listing, size_t members, MachineTime now) {
  const Duration step = now - std::exchange(followed_at_, now).value_or(now);
  // Members that are catching up count as silent, but they serve frames.
  const bool can_move_on = listing.silent_members.size() < members || listing.unknown_through != ClusterTime{};
  last_step_ = can_move_on ? std::min(step, kLongestStep) : 0ns;
  run_for_ += last_step_;
  follow_members(listing, members, now);

  std::erase_if(sources_, [&](const auto& each) {
    const auto listed = listing.sources.find(each.first);
    return listed == listing.sources.end() || listed->second.closed;
  });
  bound_ = ClusterTime::max();
  true_bound_ = unknown_through_;
  for (const auto& [id, listed] : listing.sources) {
    if (listed.closed) continue;
    const Mark last_heard = run_for_ - (now - listed.silent_since.value_or(now));
    Source& source =
        sources_.try_emplace(id, Source{listed.through, listed.backlog, false, false, last_heard, last_heard})
            .first->second;
    const bool has_returned = listed.heard && !source.heard;
    if (listed.through != source.through || has_returned) source.advanced = run_for_;
    if (source.heard && !listed.heard) source.advanced = std::max(source.advanced, last_heard);
    if (listed.backlog < source.backlog || has_returned) source.saved_more = run_for_;
    std::tie(source.through, source.backlog, source.heard) = std::tie(listed.through, listed.backlog, listed.heard);
    source.is_replaced = is_replaced(listed, listing);
    const bool is_forgotten = !listed.heard && !listed.silent_since;  // no node has its watermark
    true_bound_ = std::min(true_bound_, source.through);
    source.machine = listed.matters ? listed.machine : "";
    const ClusterTime listed_through = is_replay_ && is_forgotten ? start_of_newest_run(id, listing) : ClusterTime{};
    if (!is_passed(source)) bound_ = std::min(bound_, std::max(source.through, listed_through));
  }
}

bool Patience::is_brisk() const {
  return is_replay_ && limit_ <= kDefaultPatience && run_for_ - std::max(members_returned_, Mark{}) >= kTimeToReconnect;
}

std::string Patience::problem() const {
  for (const auto& [id, source] : sources_) {
    if (source.heard || source.machine.empty() || run_for_ - source.advanced < kTimeToReconnect) continue;
    if (is_passed(source))
      return fmt::format("machine {} is silent, so frames that it has yet to save may be late", source.machine);
    return fmt::format("waiting for machine {}, which is silent and may have unsaved frames", source.machine);
  }
  return {};
}

bool Patience::is_passed(const Source& source) const {
  return (is_replay_ && source.is_replaced) || is_over(source.advanced, source.heard);
}

bool Patience::is_over(Mark since, bool heard) const {
  return run_for_ - least_delay_ - std::max(since, members_returned_) >=
         (heard ? std::max(limit_, kLeastWhileHeard) : limit_);
}

bool Patience::has_run_out(Mark since, const Stretch& entries, const ListedRun& run) const {
  if (entries.hindrance == Hindrance::unconfirmed) return false;
  if (entries.hindrance == Hindrance::refusal) return is_over(since, true);
  if (entries.hindrance == Hindrance::forgotten) return is_replay_ || is_over(since, true);
  // Otherwise a node that died long ago would hold up every replay from the start of the history.
  if (entries.hindrance == Hindrance::overwritten && is_replay_ && members_silent_for_ >= limit_) return true;
  if (entries.hindrance != Hindrance::none) return is_over(std::min(since, run_for_ - held_up_by_members_), true);
  const auto open = sources_.find(run.source);
  if (open == sources_.end()) return is_over(since, true);
  if (!open->second.heard) return is_passed(open->second);
  return is_over(entries.first < run.entries ? std::max(since, open->second.saved_more) : since, true);
}

ClusterTime Patience::bound_on_unknown_runs(ClusterTime now) const {
  return std::min(bound_, goes_on_blind_ ? now - kEncoderAllowance : unknown_through_ - kNewSourceSlack) - kInstantLead;
}

}  // namespace framealign
