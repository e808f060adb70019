#include "cluster/conductor/timekeeper.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "cluster/conductor/allowance.h"
#include "cluster/conductor/eras.h"
#include "time/clock/day_map.h"

namespace framealign::conductor {
namespace {

constexpr Duration kEraGap = 10s;
// A time this far ahead of ours is no clock error: it comes from an era that nobody mentioned when ours began.
constexpr Duration kForeignLead = 5s;
static_assert(kBranchNotice < kForeignLead && kForeignLead < kEraGap);
constexpr Duration kHighWaterError = 100ms;  // a clock that is not certified can report a time that is still to come
constexpr Duration kConfirmationGap = 100ms;
constexpr Duration kConfirmationPatience = 2s;  // a client that gets no answers probes each node about once a second
constexpr size_t kMaxUnconfirmed = 64;
constexpr uint32_t kMostErasMissed = uint32_t{1} << 24;
constexpr Duration kFurthestWitness = std::chrono::years(1);
constexpr uint32_t kLastEra = uint32_t{1} << 31;
// A wall clock that is wrong by a century still leaves the time room to run.
constexpr ClusterTime kLatestStart = kLatestClusterTime - std::chrono::years(10);
constexpr ClusterTime kLatestUsed = kLatestClusterTime - kFurthestWitness;
// About two seconds of probes. An agent that is cut off coasts on the old rate, so a guess at it must not be continued.
constexpr double kWidestRateBound = 160e-6;
constexpr Duration kLongestLesson = 8s;  // in which seats must learn that rate from another node, before they go on
// Past this an agent's frames stop fitting windows, and a branch costs less.
constexpr Duration kWidestBoundWithAllowance = 3ms;
constexpr double kDoubtSeconds = 10;
// Each handover adds its estimator's rate error. Leaning toward the new conductor's crystal keeps their sum in bounds.
constexpr double kRateLean = 0.5e-6;

uint64_t epoch_at(ClusterTime time, uint64_t last_epoch) { return std::max(last_epoch + 1, epoch_of(time)); }

Timebase rebased(Timebase timebase, MachineTime time) {
  timebase.cluster = timebase.at(time);
  timebase.machine = time;
  return timebase;
}

}  // namespace

void Timekeeper::note_used(HighWater used, ClusterTime era_used_until) {
  if (used.era == 0 || used.era >= kLastEra || used.time > kLatestUsed) return;
  // A cursor or a spool tells of its era, but not of the jump into it.
  if (is_begun_afresh(used.era)) jumped_era_ = std::max(jumped_era_, used.era);
  if (used.era > high_water_.era) highest_era_used_until_ = {};
  if (used.era >= high_water_.era)
    highest_era_used_until_ = std::max(highest_era_used_until_, std::min(used.time, era_used_until));
  high_water_ = {std::max(high_water_.era, used.era), std::max(high_water_.time, used.time)};
}

void Timekeeper::note_stored(HighWater newest) {
  // A running store may be taking frames of a lower era than its ring's.
  note_used(newest, newest.era > stored_.era ? newest.time : ClusterTime{});
  stored_ = newest;
}

void Timekeeper::note_jump(uint32_t era) {
  if (era <= high_water_.era) jumped_era_ = std::max(jumped_era_, era);
}

void Timekeeper::note_hearsay(HighWater used) {
  if (used.era <= high_water_.era && used.time <= high_water_.time) return;
  const ClusterTime latest = std::max(high_water_.time, kLatestStart);
  if (used.era > high_water_.era + kMostErasMissed || used.time - kFurthestWitness > latest) return;

  const MachineTime now = host_.now();
  std::erase_if(unconfirmed_, [&](const auto& entry) { return now - entry.first > kForeignLead; });
  const auto earlier = std::ranges::find_if(unconfirmed_, [&](const auto& entry) {
    return entry.second.era == used.era && std::chrono::abs(entry.second.time - used.time) < kForeignLead;
  });
  if (earlier != unconfirmed_.end()) {
    if (now - earlier->first >= kConfirmationGap) note_used(used);
    return;
  }
  if (unconfirmed_.size() == kMaxUnconfirmed) unconfirmed_.pop_front();
  if (unconfirmed_.empty()) confirm_by_ = now + kConfirmationPatience;
  unconfirmed_.emplace_back(now, used);
}

bool Timekeeper::awaits_confirmation() const {
  return host_.now() < confirm_by_ && std::ranges::any_of(
                                          unconfirmed_,
                                          [&](const auto& entry) {
                                            return entry.second.era > high_water_.era ||
                                                   entry.second.time > high_water_.time + kForeignLead;
                                          });
}

bool Timekeeper::is_learning_a_promoted_time() const { return is_promoted_era(high_water_.era) && can_be_followed(); }

void Timekeeper::note_skip(const MeasuredSkip& skip) {
  const bool plausible = skip.length > -kFurthestWitness && skip.length < kLatestStart.time_since_epoch();
  if (plausible && skip.era == unmeasured_era_ && skip.era > skip_.era) skip_ = skip;
}

void Timekeeper::note_skips(std::span<const Skip> skips) {
  if (merge_skips(skips_, skips)) note_used({skips_.back().era, skips_.back().to});
}

void Timekeeper::revise_skips(View& view) const {
  auto& skips = view.skips;
  merge_skips(skips, skips_);
  if (skips.empty() || skips.back().era != skip_.era) return;
  merge_skips(skips, std::array{Skip{skips.back().to, skip_.length, skip_.era, true}});
}

std::vector<Skip> Timekeeper::skips_missing_from(const View& view) const {
  std::vector<Skip> merged = view.skips;
  return merge_skips(merged, skips_) ? skips_ : std::vector<Skip>{};
}

void Timekeeper::note_present(bool conductor_is_heard) {
  const MachineTime now = host_.now();
  if (own_ || conductor_is_heard) conductor_heard_ = now;
  if (!own_) suspended_ = std::max(suspended_, host_.time_suspended());
  if (own_) {
    note_used({own_->lineage.era, own_->at(now)});
  } else if (const auto estimate = clock_->timebase(now)) {
    note_used({estimate->lineage.era, estimate->at(now)});
  }
}

void Timekeeper::follow(const View& view) {
  // A branch's epoch is announced ahead, and only a time that has come may count as used.
  note_used({view.era, std::min(time_of_epoch(view.epoch) - kBranchNotice, kLatestUsed)});
  view_ = {.allowance = view.allowance, .handovers = view.handovers};
  const std::vector<ClusterTime> starts = fresh_starts(view);
  fresh_start_ = starts.empty() ? ClusterTime{} : starts.back();
  unmeasured_era_ = view.skips.empty() || view.skips.back().measured ? 0 : view.skips.back().era;
  merge_skips(skips_, view.skips);
  clock_->follow(view);
}

bool Timekeeper::is_overtaken(const Timebase& timebase) const {
  return high_water_.era > timebase.lineage.era || high_water_.time > timebase.at(host_.now()) + kForeignLead;
}

Duration Timekeeper::allowance(const Timebase& line) const {
  if (own_) return allowance_in_touch(view_, line.at(host_.now()));
  if (is_in_touch()) return line.lineage.allowance;
  return std::max(line.lineage.allowance, out_of_touch_allowance_of(view_));
}

std::optional<Timebase> Timekeeper::timebase() const {
  auto timebase = own_ ? own_ : clock_->timebase(host_.now());
  if (!timebase || is_overtaken(*timebase)) return std::nullopt;
  timebase->lineage.allowance = allowance(*timebase);
  return timebase;
}

// An old disk has told of an era that was over before the eras began to count from 1 again.
bool Timekeeper::highest_era_is_bygone() const { return highest_era_used_until_ < fresh_start_; }

std::optional<Timebase> Timekeeper::continuable() const {
  // Such an era, or that of a node that was promoted by mistake, is higher, but leaves this line as good as it was.
  const bool is_harmless = is_promoted_era(high_water_.era) || highest_era_is_bygone();
  auto line = timebase();
  if (const auto last = own_ ? own_ : clock_->timebase(host_.now());
      !line && last && is_harmless && high_water_.time < last->at(host_.now()) + kBranchNotice) {
    line = last;
  }
  return line && line->steady_rate_bound <= kWidestRateBound ? line : std::nullopt;
}

bool Timekeeper::leaves_frames_their_ticks(const View& view, const Timebase& line) const {
  View next = view_;
  note_handover(next, line);
  // An agent's bound is about a node's, or under load what the view allows for a seat's doubt. A distant one's is
  // wider.
  Duration most = kWidestBoundWithAllowance - std::max(line.steady_bound, out_of_touch_allowance_of(view_));
  for (const Sharing& family : view.sharing) {
    most = std::min(most, kHandoverAllowance + std::clamp(family.most_allowance, 0ns, kWidestBoundWithAllowance));
  }
  return allowance_in_touch(next, line.cluster) <= most;
}

uint8_t Timekeeper::grade() const {
  const auto line = continuable();
  if (!line) return 0;
  const Duration doubt = line->steady_bound + from_seconds(line->steady_rate_bound * kDoubtSeconds);
  return static_cast<uint8_t>(kBestTimeGrade - std::bit_width(static_cast<uint64_t>(doubt / kHandoverAllowance)));
}

bool Timekeeper::can_be_followed() const {
  const auto line = timebase();
  return line && 2 * line->bound < from_seconds(kWidestRateBound * to_seconds(kLongestLesson));
}

std::optional<ClockReading> Timekeeper::now(bool lease_holds) const {
  if (!own_) return clock_->at(host_.now());
  return ClockReading{own_->at(host_.now()), allowance(*own_), own_->lineage.era, lease_holds, change_};
}

ClockReport Timekeeper::report(bool lease_holds) const {
  if (!own_) return clock_->report();
  return {.certified = lease_holds, .bound = allowance(*own_), .drift_ppm = -own_->rate * 1e6};
}

std::optional<Timebase> Timekeeper::line_to_lead() {
  const auto estimate = continuable();
  if (!estimate) return std::nullopt;
  conductor_heard_ = host_.now();
  Timebase line = rebased(*estimate, conductor_heard_);
  const double lean = std::clamp(line.rate, -kRateLean, kRateLean);
  line.rate -= lean;
  line.rate_bound += std::abs(lean);
  line.steady_rate_bound += std::abs(lean);
  return line;
}

bool Timekeeper::continue_era(View& view) {
  const auto line = line_to_lead();
  if (!line || is_overtaken(*line) || (!own_ && !leaves_frames_their_ticks(view, *line))) return false;
  host_.log(Severity::info, fmt::format("conducting era {}, continued within {:.3f} ms and {:.1f} ppm",
                                        line->lineage.era, to_ms(line->bound), line->rate_bound * 1e6));
  host_.count(line->steady_bound <= kHandoverAllowance ? "conductor_handover" : "conductor_rough_handover");
  change_ = now(true).value_or(ClockReading{}).change;
  own_ = line->taken_over(epoch_at(line->cluster, view.epoch));
  own_->lineage.jumps = std::max(note_handover(view, *line), 1ns);  // none at all marks an era's beginning
  return true;
}

bool Timekeeper::branch_era(const View& view, uint32_t era) {
  const auto line = line_to_lead();
  if (!line) return false;
  host_.count("conductor_branched_era");
  host_.log(Severity::info, fmt::format("conducting era {}, which continues era {}", era, line->lineage.era));
  const uint64_t epoch = epoch_at(line->cluster + kBranchNotice, view.epoch);
  own_ = line->taken_over(epoch);
  own_->lineage.era = era;
  change_ = {line->lineage.era, time_of_epoch(epoch)};
  return true;
}

// Nothing is known of the order between this disk's last frame and the latest time in use.
void Timekeeper::stand_in_for_lost_skips(View& view) const {
  revise_skips(view);
  auto& skips = view.skips;
  const Skip last = skips.empty() ? Skip{.era = 1} : skips.back();
  if (jumped_era_ <= last.era) return;
  host_.count("conductor_skip_was_lost");
  // A store takes frames before it has a view, so its newest may be from after a jump that it never heard of.
  const ClusterTime known_until = stored_.era <= last.era ? stored_.time : last.to;
  merge_skips(skips, std::array{stand_in_skip(jumped_era_, known_until, high_water_.time)});
}

void Timekeeper::begin_era(View& view, uint32_t era, ClusterTime reached) {
  invariant(era > high_water_.era);
  conductor_heard_ = host_.now();
  const ClusterTime wall(host_.wall_now().time_since_epoch());
  const ClusterTime start =
      std::max(std::min(std::max(wall, reached + kEraGap), kLatestStart), high_water_.time + kEraGap);
  if (high_water_.era > 0) {
    stand_in_for_lost_skips(view);
    // A node that has restarted cannot tell an outage, which did pass, from a skip of more than the usual gap.
    const auto before = now(false);
    const Duration guess = before ? std::max(start - before->estimate, kEraGap) : kEraGap;
    // The latest time in use may be that of a forgotten era, which ran ahead of the last one.
    const Duration longest = std::max(start - high_water_.time, guess) + kHighWaterError;
    merge_skips(view.skips, std::array{Skip{start, guess, era, false, longest}});
  }
  change_ = {};
  host_.count("conductor_new_era");
  host_.log(Severity::info, fmt::format("conducting the new era {}", era));
  own_ = Timebase::begin_era(era, epoch_at(start, view.epoch), conductor_heard_, start);
}

bool Timekeeper::line_has_stood_still() const { return own_ && host_.time_suspended() > suspended_ + kShortestSleep; }

void Timekeeper::stop_leading() {
  // Doubt grows from the last moment when the line was known to be the definition, which a pause may leave far back.
  if (!own_) return;
  if (line_has_stood_still()) {
    note_used({own_->lineage.era, own_->at(host_.now() + (host_.time_suspended() - suspended_))});
  } else {
    own_->lineage.allowance = allowance(*own_);
    clock_->resume_from(rebased(*own_, conductor_heard_));
  }
  own_.reset();
}

}  // namespace framealign::conductor
