#include "playout/ledger/run_evidence.h"

#include <algorithm>
#include <set>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr uint64_t kNone = RunPlaces::kNone;
// Readers hold a lead-in in memory, so a long one must be small.
constexpr uint64_t kLeadInOfAnySize = 1200;  // entries
constexpr uint64_t kMostLeadInBytes = uint64_t{128} << 20;
// Without its `end` entry, a run's last bundle may have frames this much later than the bundle's own time.
constexpr Duration kLongestBundle = 500ms;
// A manifest may wait behind the frames that it lists, on a link that is catching up.
constexpr Duration kManifestMayTrail = 10s;
constexpr int kPaceTolerance = 10;  // two mean periods are the same if they differ by less than one part in this

uint64_t longest_lead_in(uint64_t entry_bytes) {
  return std::clamp(kMostLeadInBytes / (entry_bytes + 1), kLeadInOfAnySize, RunPlaces::kLongestLeadIn);
}

void raise_short_of(uint64_t limit, std::optional<uint64_t>& known, uint64_t index) {
  if (index < limit) known = std::max(known.value_or(0), index);
}

RangeSet set_of(RunId run, const std::vector<SavedSpan>& spans) {
  RangeSet set;
  for (const SavedSpan& span : spans) set.add({run, span.first, span.end});
  return set;
}

Duration time_between(ClusterTime first, ClusterTime last, std::span<const Skip> skips) {
  Duration time = last - first;
  for (const Skip& skip : skips) {
    if (first < skip.to && skip.to <= last) time -= skip.length;
  }
  return time;
}

void append(std::vector<Stretch>& stretches, const Stretch& next) {
  if (stretches.empty() || stretches.back().standing != next.standing) return stretches.push_back(next);
  invariant(stretches.back().end == next.first);
  stretches.back().end = next.end;
  stretches.back().latest = std::max(stretches.back().latest, next.latest);
  stretches.back().hindrance = std::max(stretches.back().hindrance, next.hindrance);
}

}  // namespace

void RunEvidence::note_holding(LedgerLink& store, RunHolding holding) {
  opens_without_keyframe_ |= holding.opens_without_keyframe;
  if (!holding.saved.empty()) {
    reach_ = std::max(reach_, holding.saved.back().end);
    last_time_ = std::max(last_time_, holding.saved.back().latest);
    // Once an entry has been within the query, so is every later one, whatever a store makes of its time.
    raise_short_of(first_within_, keyframe_before_, holding.places.keyframe_before);
    raise_short_of(first_within_, bundle_before_, holding.places.bundle_before);
    first_within_ = std::min(first_within_, holding.places.first_within);
    first_beyond_ = std::min(first_beyond_, holding.places.first_beyond);
  }
  auto copy = std::ranges::find_if(
      copies_, [&](const Copy& each) { return each.store == &store && each.holding.log == holding.log; });
  if (copy == copies_.end()) copy = copies_.insert(copies_.end(), {&store});
  copy->holding = std::move(holding);
  copy->is_current = true;
}

void RunEvidence::note_query_began() {
  reach_at_start_ = reach_;
  const uint64_t keyframe = keyframe_before_.value_or(reach_);
  lead_in_at_start_ = reach_ - keyframe <= longest_lead_in(usual_entry_bytes()) ? keyframe : reach_;
}

void RunEvidence::note_store_gone(const LedgerLink& store, bool is_missed) {
  for (Copy& copy : copies_) {
    if (copy.store == &store) std::tie(copy.is_current, copy.is_missed) = std::pair(false, is_missed);
  }
}

void RunEvidence::note_refused(const LedgerLink& store, Range entries, uint64_t next_round) {
  refused_round_ = next_round;
  for (Copy& copy : copies_) {
    if (copy.store == &store) copy.refused.add(entries);
  }
}

void RunEvidence::note_too_young(const LedgerLink& store, Range refused) {
  for (Copy& copy : copies_) {
    if (copy.store == &store) copy.too_young.add(refused);
  }
}

void RunEvidence::forget_refusals() {
  for (Copy& copy : copies_) {
    copy.refused.clear();
    copy.too_young.clear();
  }
}

std::vector<RunEra> RunEvidence::ended_where_held(std::vector<RunEra> eras) const {
  for (RunEra& era : eras) {
    if (era.latest == ClusterTime{}) era.latest = std::max(era.first.instant, last_time_) + kLongestBundle;
  }
  return eras;
}

// Its times are from before a jump that nobody measured, and the query's from after it.
bool RunEvidence::may_be_misdated(const Circumstances& now) const {
  return std::ranges::any_of(
      now.skips, [&](const Skip& skip) { return !skip.measured && last_time_ < skip.to && skip.to <= from_; });
}

// Otherwise a run that no manifest lists is from an earlier release, and ends with the last entry that is held.
bool RunEvidence::awaits_manifest(const std::string& camera, const Circumstances& now) const {
  return last_time_ + kManifestMayTrail > now.manifests_through(camera);
}

bool RunEvidence::is_taken_in(const std::optional<SourceWord>& word, const Circumstances& now) const {
  if (word && word->standing.listed.earliest >= now.query.to) return false;
  if (first_within_ != kNone || leads_in_ || (may_be_misdated(now) && reach_ > reach_at_start_)) return true;
  if (!word) return last_time_ + kLongestBundle >= from_;
  const RunStanding& standing = word->standing;
  const ManifestRun& run = standing.listed;
  if (standing.may_grow) return true;
  const bool has_seen_its_end = reach_ >= standing.entries && reach_ > 0;
  if (has_seen_its_end && run.cut_short && now.silent_members < kCopies) return last_time_ + kLongestBundle >= from_;
  if (run.latest != ClusterTime{}) return run.latest >= from_ || (may_be_misdated(now) && !standing.to_come.empty());
  if (has_seen_its_end && !run.cut_short) return false;
  // Nothing dates its end. But if it was saved in the query's time, the rings have yet to overwrite it.
  return !standing.to_come.empty() || now.silent_members >= kCopies || run.earliest >= from_ || now.horizon >= from_;
}

uint64_t RunEvidence::find_first(const std::optional<SourceWord>& word, const Circumstances& now) {
  if (word && word->standing.listed.earliest >= from_) return 0;
  uint64_t first = bundle_before_.value_or(0);
  if (now.query.from_keyframe &&
      first - std::min(first, keyframe_before_.value_or(0)) <= longest_lead_in(usual_entry_bytes()))
    first = std::min(first, keyframe_before_.value_or(0));
  // Its machine may not have heard of the jump, so whatever it has saved since we asked may be new.
  if (may_be_misdated(now)) first = std::min(first, now.query.from_keyframe ? lead_in_at_start_ : reach_at_start_);
  return first;
}

void RunEvidence::follow_doubts(const RangeSet& ruled_out, const Circumstances& now) {
  // A member that is back has to be asked too.
  if (now.silent_members < missing_despite_silent_) {
    missing_.clear();
    suspected_.clear();
    missing_despite_silent_ = 0;
  }
  if (now.answered_round >= suspected_round_ && !suspected_.empty()) {
    missing_.add(std::exchange(suspected_, {}));
    missing_despite_silent_ = now.silent_members;
  }
  missing_ = missing_.shared_with(ruled_out);
  suspected_ = suspected_.shared_with(ruled_out);
  if (!suspected_.empty()) return;
  suspected_ = ruled_out.without(missing_);
  suspected_round_ = now.next_round;
}

void RunEvidence::judge_missing(Stretch& stretch, const Accounts& accounts, const Circumstances& now) const {
  // It had two copies, so with one member silent another has had it.
  const bool is_old = now.horizon != ClusterTime{} && stretch.earliest <= now.horizon &&
                      (missing_despite_silent_ < kCopies || now.silent_keep_nothing);
  stretch.standing = is_old ? Standing::expired : Standing::lost;
  if (missing_despite_silent_ == 0) return;
  // A backlog overwrites frames out of turn, and the silent member has had none of it.
  const auto has_older = [&](const RangeSet& set) {
    return !set.empty() && set.ranges().front().first < stretch.first;
  };
  const bool may_be_kept = has_older(accounts.held) || has_older(accounts.to_come) ||
                           (stretch.latest > now.silent_keep_after &&
                            std::max(stretch.earliest, accounts.wanted_from) <= now.silent_keep_until);
  if (is_old && (now.silent_keep_nothing || !may_be_kept)) return;
  stretch.standing = Standing::unavailable;
  stretch.hindrance = is_old ? Hindrance::overwritten : Hindrance::silence;
}

// How late a stretch that begins before the horizon is shown to reach, or zero if nothing suggests that it passes it.
ClusterTime RunEvidence::known_end_of(const Stretch& stretch, const std::optional<SourceWord>& word) const {
  const auto has_overwritten_it = [&](const Copy& copy) { return copy.holding.overwritten_before >= stretch.end; };
  if (stretch.end <= expired_before_query_ || std::ranges::any_of(copies_, has_overwritten_it)) return {};
  if (stretch.latest == ClusterTime::max()) return {};
  if (stretch.end <= reach_) return stretch.latest;
  if (!word || word->standing.listed.open() || word->standing.listed.cut_short) return {};
  const std::vector<RunEra>& eras = word->standing.listed.eras;
  return stretch.latest - (eras.empty() ? 0ns : eras.back().doubt);
}

// Empty if its entries came at another pace than those that are held, as when it has a still.
std::optional<Duration> RunEvidence::steady_period_of(const Stretch& stretch, const Circumstances& now) const {
  const Duration mean =
      time_between(stretch.earliest, stretch.latest, now.skips) / static_cast<int64_t>(stretch.end - stretch.first);
  SavedSpan longest;
  for (const Copy& copy : copies_) {
    for (const SavedSpan& span : copy.holding.saved) {
      if (span.end - span.first > longest.end - longest.first) longest = span;
    }
  }
  const auto periods = static_cast<int64_t>(longest.end - longest.first) - 1;
  if (periods <= 0) return stretch.end >= reach_ && mean > 0ns ? std::optional(mean) : std::nullopt;
  const Duration held = time_between(longest.earliest, longest.latest, now.skips) / periods;
  return abs(mean - held) < held / kPaceTolerance ? std::optional(std::min(mean, held)) : std::nullopt;
}

// One hole may begin with entries that the rings overwrote, and end with some that went with lost disks.
std::optional<Stretch> RunEvidence::part_after_horizon(const Stretch& stretch, const std::optional<SourceWord>& word,
                                                       const Circumstances& now) const {
  const Duration beyond = known_end_of(stretch, word) - now.horizon;
  const std::optional<Duration> period = beyond > kLongestBundle ? steady_period_of(stretch, now) : std::nullopt;
  if (!period) return std::nullopt;
  const uint64_t count =
      std::min(static_cast<uint64_t>((beyond - kLongestBundle) / *period), stretch.end - stretch.first - 1);
  if (count == 0) return std::nullopt;
  return Stretch{
      .first = stretch.end - count, .end = stretch.end, .earliest = now.horizon + 1ns, .latest = stretch.latest};
}

// Times never fall along a run, so each entry that a store has dated bounds those on both sides of it.
void RunEvidence::date(Stretch& stretch, const std::optional<SourceWord>& word) const {
  const auto narrow_by = [&](uint64_t index, ClusterTime earliest, ClusterTime latest) {
    if (index <= stretch.first) stretch.earliest = std::max(stretch.earliest, earliest);
    if (index >= stretch.end - 1) stretch.latest = std::min(stretch.latest, latest);
  };
  for (const Copy& copy : copies_) {
    for (const SavedSpan& span : copy.holding.saved) {
      narrow_by(span.first, span.earliest, span.earliest);
      narrow_by(span.end - 1, span.latest, span.latest);
    }
  }
  if (stretch.first >= reach_) stretch.earliest = std::max(stretch.earliest, last_time_);
  if (stretch.end <= reach_) stretch.latest = std::min(stretch.latest, last_time_);
  if (word) {
    const ManifestRun& run = word->standing.listed;
    if (stretch.latest == ClusterTime::max() && stretch.end <= word->standing.entries && (run.open() || run.cut_short))
      stretch.latest = run.latest == ClusterTime{} ? word->counted_by : std::min(word->counted_by, run.latest);
    if (stretch.earliest == ClusterTime{}) stretch.earliest = std::min(run.earliest, stretch.latest);
    if (stretch.latest == ClusterTime::max() && run.latest != ClusterTime{}) stretch.latest = run.latest;
  }
  stretch.latest = std::max(stretch.latest, stretch.earliest);
}

uint64_t RunEvidence::usual_entry_bytes() const {
  uint64_t most = 0;
  for (const Copy& copy : copies_) most = std::max<uint64_t>(most, copy.holding.usual_entry_bytes);
  return most;
}

RunEvidence::Accounts RunEvidence::accounts_of(RunId run, const std::optional<SourceWord>& word, bool may_grow,
                                               uint64_t first) const {
  const uint64_t counted = word ? word->standing.entries : 0;
  Accounts accounts{.known_end = std::max({counted, reach_, first})};
  for (const Copy& copy : copies_) {
    if (!copy.is_current && !copy.is_missed) continue;
    accounts.to_come.add({run, copy.holding.withheld_from, Stretch::kToEndOfRun});
    accounts.to_come.add(copy.too_young);
    const RangeSet saved = set_of(run, copy.holding.saved).without(copy.too_young);
    accounts.listed.add(saved);
    if (copy.is_current) accounts.held.add(saved.without(copy.refused));
  }
  if (word) {
    for (const Range& range : word->standing.listed.dropped) accounts.dropped.add(range);
    accounts.to_come.add(word->standing.to_come);
  }
  if (may_grow) accounts.to_come.add({run, counted, Stretch::kToEndOfRun});
  return accounts;
}

// The entries are all in the same accounts.
Stretch RunEvidence::describe(Range entries, const Accounts& accounts, const std::optional<SourceWord>& word,
                              const Circumstances& now) const {
  Stretch stretch{entries.first, entries.end};
  date(stretch, word);
  const bool is_uncounted = entries.first >= accounts.known_end;
  const Range start = Range::of(entries.start());
  if (accounts.held.contains(start)) {
    stretch.standing = Standing::held;
  } else if (accounts.listed.contains(start)) {
    const bool is_confirmed = now.answered_round >= refused_round_;
    stretch.standing = is_confirmed ? Standing::unavailable : Standing::pending;
    stretch.hindrance = is_confirmed ? Hindrance::refusal : Hindrance::unconfirmed;
  } else if (accounts.dropped.contains(start)) {
    stretch.standing = Standing::dropped;
  } else if (accounts.to_come.contains(start)) {
    stretch.standing = Standing::pending;
    if (is_uncounted && word && word->standing.may_grow) stretch.earliest = std::max(stretch.earliest, word->through);
  } else if (missing_.contains(start) && word && word->is_forgotten) {
    stretch.standing = Standing::unavailable;
    stretch.hindrance = Hindrance::forgotten;
  } else if (missing_.contains(start)) {
    judge_missing(stretch, accounts, now);
  } else {
    stretch.standing = Standing::pending;
    stretch.hindrance = Hindrance::unconfirmed;
  }
  return stretch;
}

std::vector<Stretch> RunEvidence::stretches_of(Range wanted, const Accounts& accounts,
                                               const std::optional<SourceWord>& word, const Circumstances& now) {
  std::set<uint64_t> edges{wanted.first, wanted.end, accounts.known_end, expired_before_query_};
  for (const RangeSet* set :
       {&accounts.held, &accounts.listed, &accounts.dropped, &accounts.to_come, &std::as_const(missing_)}) {
    for (const Range& range : set->ranges()) edges.insert({range.first, range.end});
  }
  const bool horizon_is_before_query = now.horizon + kLongestBundle < accounts.wanted_from;
  std::vector<Stretch> stretches;
  for (auto edge = edges.find(wanted.first); *edge < wanted.end; ++edge) {
    Stretch stretch = describe({wanted.run, *edge, *std::next(edge)}, accounts, word, now);
    if (stretch.standing != Standing::held && stretch.earliest >= now.query.to) break;
    const bool is_old = stretch.standing == Standing::expired || stretch.hindrance == Hindrance::overwritten;
    std::optional<Stretch> rest = is_old ? part_after_horizon(stretch, word, now) : std::nullopt;
    if (rest) {
      judge_missing(*rest, accounts, now);
      std::tie(stretch.end, stretch.latest) = std::pair(rest->first, now.horizon + kLongestBundle);
    }
    const bool is_before_query =
        stretch.end <= expired_before_query_ || (horizon_is_before_query && known_end_of(stretch, word) < from_);
    if (is_old && is_before_query && stretches.empty() && stretch.end <= first_within_) {
      // That stays true when the rings pass the query's start, or when a still ends.
      if (!rest) expired_before_query_ = std::max(expired_before_query_, stretch.end);
    } else {
      append(stretches, stretch);
    }
    if (rest) append(stretches, *rest);
  }
  return stretches;
}

std::optional<ListedRun> RunEvidence::review(const RunKey& key, const std::optional<SourceWord>& word,
                                             const Circumstances& now) {
  from_ = now.query.start_of(key.camera);
  const auto place = now.query.places.find(key);
  const bool has_place = place != now.query.places.end();
  const bool may_grow = word ? word->standing.may_grow : reach_ > 0 && awaits_manifest(key.camera, now);
  is_settled_ = word ? word->standing.is_final() : !may_grow;
  needs_earlier_run_ = false;
  // Its source may have saved more since the stores were asked.
  if (word && !std::exchange(has_had_word_, true)) {
    missing_.clear();
    suspected_.clear();
  }
  if (!has_place && !is_taken_in(word, now)) return std::nullopt;

  const uint64_t first = has_place ? place->second : find_first(word, now);
  Accounts accounts = accounts_of(key.run, word, may_grow, first);
  if (!has_place) accounts.wanted_from = from_;
  const bool has_unknown_end = may_grow || (word && word->standing.listed.cut_short);
  const Range wanted{key.run, first,
                     std::min(first_beyond_, has_unknown_end ? Stretch::kToEndOfRun : accounts.known_end)};
  RangeSet ruled_out;
  ruled_out.add(wanted);
  for (const RangeSet* set : {&accounts.listed, &accounts.dropped, &accounts.to_come}) ruled_out.remove(*set);
  follow_doubts(ruled_out, now);

  ListedRun result{.stretches = stretches_of(wanted, accounts, word, now),
                   .usual_entry_bytes = static_cast<uint32_t>(usual_entry_bytes()),
                   .entries = accounts.known_end};
  if (result.stretches.empty()) return std::nullopt;
  result.reaches_the_start = first_within_ != kNone;
  result.first_within = may_be_misdated(now) ? std::min(first_within_, reach_at_start_) : first_within_;
  is_settled_ &= std::ranges::all_of(result.stretches, [](const Stretch& stretch) {
    return stretch.standing == Standing::held || is_gone(stretch.standing);
  });
  // Its first frames can come before its manifest.
  result.on_air = std::ranges::none_of(copies_, [](const Copy& copy) { return is_off_air_log(copy.holding.log); });
  if (word) {
    const ManifestRun& manifest = word->standing.listed;
    result.earliest = manifest.earliest;
    result.is_still = word->standing.is_still && may_grow;
    std::tie(result.source, result.on_air, result.follows) =
        std::tie(word->standing.source, manifest.on_air, manifest.follows);
  }
  result.awaits_its_manifest =
      !word && std::ranges::any_of(copies_, [](const auto& each) { return is_off_air_log(each.holding.log); });
  needs_earlier_run_ = now.query.from_keyframe && result.first() == 0 && !keyframe_before_ && !has_place &&
                       (opens_without_keyframe_ || result.follows.run != 0);
  return result;
}

}  // namespace framealign
