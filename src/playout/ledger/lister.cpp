#include "playout/ledger/lister.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/core/limits.h"
#include "base/core/name_pattern.h"
#include "base/core/track_name.h"
#include "base/wire/fair_play.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

// These only choose between "pending" and "unavailable", or when a first listing is shown. None gives anything up.
constexpr Duration kChanceToAnswer = 500ms;  // after the first member has
constexpr Duration kLeastChance = 30ms;  // for those who are in a hurry, if the members that have answered hide nothing
constexpr Duration kAnswerOverdue = 2s;
constexpr Duration kWatermarkOverdue = 3500ms;
constexpr Duration kRefusalLasts = 1s;
// A source that has just started may have frames this old from its encoder before any node knows of it.
constexpr Duration kUnknownSourceAllowance = 3s;

bool is_of_a_newer_view(const Membership& theirs, const View& view) {
  return std::tie(theirs.era, theirs.epoch, theirs.version) > std::tie(view.era, view.epoch, view.version);
}

// A node answers in turn, so while its bytes keep coming the answer is only behind frames on a congested link.
bool owes_an_answer(const LedgerLink& store, const auto& open_round, MachineTime now) {
  return open_round && now - open_round->began > kAnswerOverdue && store.has_sent_nothing_for(kAnswerOverdue, now);
}

bool is_well_formed(const RunHolding& run) {
  uint64_t end = 0;
  return check_log_name(run.log) && std::ranges::all_of(run.saved, [&](const SavedSpan& span) {
           return std::exchange(end, span.end) <= span.first && span.first < span.end && span.end < uint64_t{1} << 63 &&
                  plausible_time(span.earliest) && plausible_time(span.latest);
         });
}

bool is_plausible(const MemberHistory& member) {
  return plausible_time(member.horizon) && plausible_time(ClusterTime(member.unheard_for));
}

// The latest time since which so many members have answered that the slow and silent ones hide nothing.
ClusterTime all_sources_known_at(const View& view, const std::map<std::string_view, ClusterTime>& asked_at) {
  ClusterTime latest{};
  for (const ClusterTime time : asked_at | std::views::values) {
    const auto is_behind = [&](const Member& member) {
      const auto answer = asked_at.find(member.name);
      return answer == asked_at.end() || answer->second < time;
    };
    if (time > latest && !may_hide_records(view.members, is_behind)) latest = time;
  }
  return latest;
}

// Of two patterns, it goes only by their plain starts and ends, so it errs toward yes.
bool may_share_a_name(const std::string& name_or_pattern, const std::string& allowed) {
  constexpr std::string_view kSpecial = "*?[]\\";
  if (!is_pattern(name_or_pattern))
    return name_or_pattern == allowed || ::fnmatch(allowed.c_str(), name_or_pattern.c_str(), 0) == 0;
  if (allowed.find_first_of(kSpecial) == std::string::npos) return selects(name_or_pattern, allowed);
  const auto plain_end = [&](const std::string& text) { return text.size() - 1 - text.find_last_of(kSpecial); };
  const size_t start = std::min(name_or_pattern.find_first_of(kSpecial), allowed.find_first_of(kSpecial));
  const size_t end = std::min(plain_end(name_or_pattern), plain_end(allowed));
  return name_or_pattern.starts_with(allowed.substr(0, start)) &&
         name_or_pattern.ends_with(allowed.substr(allowed.size() - end));
}

bool may_share_any(const std::vector<std::string>& wanted, const std::vector<std::string>& allowed) {
  return std::ranges::any_of(wanted, [&](const std::string& each) {
    return std::ranges::any_of(allowed, std::bind_front(may_share_a_name, std::cref(each)));
  });
}

// For want of its watermark, which nodes forget when they restart.
ClusterTime lists_all_runs_before(const Manifest& manifest) {
  ClusterTime time = manifest.began;
  for (const ManifestRun& run : manifest.runs) time = std::max(time, run.earliest);
  return time;
}

// The last agent's encoders may bring a new one frames that are older than its first watermarks.
ClusterTime surely_listed_through(const ListedSource& source, const Manifest& manifest) {
  constexpr Duration kHeldThroughRestart = 10s;
  const bool is_starting = source.heard && source.through != ClusterTime{} && source.through < manifest.began;
  return is_starting ? std::max(source.through - kHeldThroughRestart, ClusterTime(1ns)) : source.through;
}

auto summary_of(Listing& listing) {
  return std::tie(listing.sources, listing.silent_members, listing.may_lack_sources, listing.forbidden, listing.through,
                  listing.heard_through, listing.unknown_through, listing.horizon, listing.at_risk, listing.oldest,
                  listing.unlisted, listing.archived_from, listing.silent_archives, listing.least_delay,
                  listing.expected, listing.is_provisional);
}

}  // namespace

Lister::Lister(Host& host, const LedgerLinks& stores, const ArchiveLinks& archives,
               std::vector<RecordKind> also_follows)
    : host_(host), stores_(stores), archives_(archives), also_follows_(std::move(also_follows)) {}

std::vector<LedgerLink*> Lister::links_that_are_up() const {
  std::vector<LedgerLink*> links;
  for (const auto& [name, store] : stores_) links.push_back(store.get());
  for (const auto& [id, archive] : archives_) links.push_back(archive.link.get());
  std::erase_if(links, [](const LedgerLink* link) { return !link->up(); });
  return links;
}

void Lister::list(LedgerQuery query) {
  query_ = std::move(query);
  cameras_ = CameraChoice(query_->cameras);
  companions_ = CameraChoice(query_->companions);
  runs_.clear();
  known_cameras_.clear();
  to_review_.clear();
  dropped_.clear();
  catalog_revision_.reset();
  first_answer_at_.reset();
  listing_ = {.eras = std::move(listing_.eras)};
  for (const auto& [key, index] : query_->places) listing_.vanished.insert(key);
  round_ = {round_.number + 1, host_.now(), round_.cluster_time};
  listed_at_ = round_.began;
  ready_by_.reset();
  provisional_until_ = MachineTime::min();
  for (LedgerLink* store : links_that_are_up()) ask_afresh(*store);
}

void Lister::drop(const RunKey& run) {
  if (!runs_[run].is_settled()) return;
  dropped_.insert(run);
  listing_.runs.erase(run);
  listing_.eras_of_runs.erase(run);
  listing_.origins_of_runs.erase(run);
}

void Lister::ask_afresh(LedgerLink& store) {
  if (!query_) return;
  Dialogue& dialogue = dialogues_[&store];
  dialogue = {.listed_in = round_.number,
              .open = round_,
              .first_membership = std::move(dialogue.first_membership),
              .has_sent_catalog = dialogue.has_sent_catalog,
              .missed_its_chance = dialogue.missed_its_chance};
  dialogue.open->began = host_.now();
  ListRuns request{round_.number, query_->cameras, query_->from, query_->to};
  request.cameras.insert(request.cameras.end(), query_->companions.begin(), query_->companions.end());
  for (const auto& [camera, from] : query_->starts) request.starts.push_back({camera, from});
  store.note_answer_owed(dialogue.open->began);
  store.send(request);
}

void Lister::on_up(LedgerLink& store) {
  dialogues_[&store] = {};
  FollowCatalog request{.kinds = {RecordKind::manifest, RecordKind::source_closure}, .known = catalog_.versions()};
  // A node of an earlier release would hang up on an output's key.
  if (store.has(Feature::archives)) {
    request.kinds.push_back(RecordKind::archive);
    request.kinds.insert(request.kinds.end(), also_follows_.begin(), also_follows_.end());
  }
  // What it has only from an archive, it wants the nodes' word on too.
  std::erase_if(request.known, [this](const RecordVersion& each) { return only_archived_.contains(each.key.author); });
  store.send(request);
  ask_afresh(store);
}

void Lister::on_down(const LedgerLink& store) {
  const auto dialogue = dialogues_.extract(&store);
  may_know_more_than_nodes_ |= dialogue && dialogue.mapped().has_sent_catalog;
  const ArchiveNotice* archive = archives_.notice_of(store);
  for (auto& [key, evidence] : runs_) evidence.note_store_gone(store, archive != nullptr && archive->is_served);
  review_all_ = true;
}

void Lister::poll(std::optional<ClusterTime> cluster_now) {
  round_ = {round_.number + 1, host_.now(), cluster_now.value_or(round_.cluster_time)};
  for (LedgerLink* store : links_that_are_up()) {
    if (!query_) continue;
    store->note_answer_owed(round_.began);
    if (dialogues_[store].open) continue;
    dialogues_[store].open = round_;
    store->send(PollRuns{round_.number});
  }
}

Result<> Lister::handle(LedgerLink& store, Inventory& inventory) {
  Dialogue& dialogue = dialogues_[&store];
  dialogue.missed_its_chance = false;
  if (!dialogue.open || inventory.number != dialogue.open->number) return {};  // to an earlier query
  if (!std::ranges::all_of(inventory.runs, is_well_formed) ||
      !std::ranges::all_of(inventory.membership.members, is_plausible) ||
      !std::ranges::all_of(std::array{inventory.horizon, inventory.at_risk, inventory.found_until}, plausible_time))
    return failure("its inventory is malformed");
  for (RunHolding& run : std::exchange(inventory.runs, {})) {
    RunKey key{std::string(camera_of_log(run.log)), run.run};
    runs_[key].note_holding(store, std::move(run));
    to_review_.insert(std::move(key));
  }
  if (!inventory.is_last) return {};
  known_cameras_.insert(inventory.new_cameras.begin(), inventory.new_cameras.end());
  std::set<std::string> forbidden(inventory.forbidden.begin(), inventory.forbidden.end());
  if (inventory.number != dialogue.listed_in)
    forbidden.insert(dialogue.summary.forbidden.begin(), dialogue.summary.forbidden.end());
  std::erase_if(forbidden,
                [this](const auto& name) { return !cameras_.names().contains(name) && !companions_.includes(name); });
  inventory.forbidden.assign(forbidden.begin(), forbidden.end());
  if (!dialogue.first_membership) dialogue.first_membership = inventory.membership;
  dialogue.summary = std::move(inventory);
  dialogue.answered_at = host_.now();
  dialogue.answered = *std::exchange(dialogue.open, std::nullopt);
  return {};
}

Result<> Lister::handle(const LedgerLink& store, const CatalogNews& news) {
  if (archives_.notice_of(store) != nullptr) {
    take_manifests_of_archive(news);
  } else {
    prefer_the_nodes_word(news);
    if (const Result<bool> merged = catalog_.merge(news, host_.now()); !merged)
      host_.log(Severity::warning, store.describe(merged.error()));
  }
  if (news.answers != 0) dialogues_[&store].has_sent_catalog = true;
  return {};
}

void Lister::note_refused(const LedgerLink& store, const std::string& camera, Range entries) {
  const auto found = runs_.find({camera, entries.run});
  if (found == runs_.end()) return;
  found->second.note_refused(store, entries, round_.number + 1);
  to_review_.insert(found->first);
  has_new_refusals_ = true;
  if (!refusals_end_) refusals_end_ = host_.now() + kRefusalLasts;
}

const RunEvidence* Lister::evidence_of(const RunKey& run) const {
  const auto found = runs_.find(run);
  return found == runs_.end() ? nullptr : &found->second;
}

bool Lister::puts_off_fetches(const LedgerLink& store) const {
  const auto found = dialogues_.find(&store);
  return found != dialogues_.end() && found->second.summary.relief >= Relief::history;
}

bool Lister::is_a_last_resort(const LedgerLink& store) const {
  const auto found = dialogues_.find(&store);
  return (found != dialogues_.end() && found->second.summary.draining) || archives_.notice_of(store) != nullptr;
}

bool Lister::has_missed_a_view(const View& view) const {
  return view.era != 0 && std::ranges::any_of(view.members, [&](const Member& member) {
           const auto found = dialogues_.find(stores_.find(member.name));
           if (found == dialogues_.end()) return false;
           const std::optional<Membership>& theirs = found->second.first_membership;
           return theirs && is_of_a_newer_view(*theirs, view);
         });
}

bool Lister::has_answered(const Dialogue& dialogue) {
  return dialogue.answered.number != 0 && dialogue.has_sent_catalog;
}

bool Lister::has_heard_enough(const View& view, MachineTime now) {
  bool awaits_some = false;
  std::set<std::string_view> in_full;
  for (const Member& member : view.members) {
    const LedgerLink* store = stores_.find(member.name);
    const auto dialogue = dialogues_.find(store);
    if (dialogue != dialogues_.end() && has_answered(dialogue->second)) {
      first_answer_at_ = first_answer_at_.value_or(now);
      awaits_some |= dialogue->second.summary.coverage == Coverage::loading;
      if (dialogue->second.summary.coverage == Coverage::whole) in_full.insert(member.name);
    } else if (dialogue == dialogues_.end() || !dialogue->second.missed_its_chance) {
      awaits_some |=
          store == nullptr || store->up() || (member.state != MemberState::absent && store->problem().empty());
    }
  }
  const std::optional<MachineTime> was_ready_by = std::exchange(ready_by_, std::nullopt);
  const auto is_awaited = [this](const auto& archive) { return is_about_to_answer(archive.second); };
  if (std::ranges::any_of(archives_, is_awaited) && reaches_past_the_rings()) return false;
  if (!first_answer_at_) return false;
  if (!awaits_some || now - *first_answer_at_ >= kChanceToAnswer) return true;
  const auto is_unheard = [&](const Member& member) { return !in_full.contains(member.name); };
  if (!query_.value().is_urgent || view.era == 0 || may_hide_records(view.members, is_unheard)) return false;
  // The rest get as long again as these have taken.
  ready_by_ = was_ready_by.value_or(now + std::max(now - listed_at_, kLeastChance));
  if (now < *ready_by_) return false;
  ready_by_.reset();
  provisional_until_ = *first_answer_at_ + kChanceToAnswer;
  return true;
}

// A saved frame had two holders. A cluster's only seat forgets the other when it loses its disk.
bool Lister::may_have_forgotten_a_member(const View& view) {
  has_seen_two_members_ |= view.members.size() >= kCopies;
  const bool may_read_a_folder = !has_seen_two_members_ && std::ranges::none_of(view.members, &Member::has_seat);
  return view.members.size() < kCopies && !may_read_a_folder;
}

Circumstances Lister::survey_members(const View& view, MachineTime now, Listing& summary) {
  Circumstances found{.query = *query_, .next_round = round_.number + 1, .answered_round = round_.number};
  std::map<std::string_view, ClusterTime> asked_at;
  std::vector<ClusterTime> at_risk;
  for (const Member& member : view.members) {
    const auto entry = dialogues_.find(stores_.find(member.name));
    if (entry == dialogues_.end() || !has_answered(entry->second)) {
      summary.silent_members.push_back(member.name);
      continue;
    }
    const Dialogue& dialogue = entry->second;
    summary.forbidden = dialogue.summary.forbidden;
    summary.least_delay = std::clamp(dialogue.summary.least_delay, 0ns, kLongestFairPlayDelay);
    summary.horizon = std::max(summary.horizon, dialogue.summary.horizon);
    at_risk.push_back(dialogue.summary.at_risk);
    if (const ClusterTime oldest = dialogue.summary.oldest; oldest != ClusterTime{})
      summary.oldest = summary.oldest == ClusterTime{} ? oldest : std::min(summary.oldest, oldest);
    const bool is_overdue = owes_an_answer(*entry->first, dialogue.open, now);
    if (!is_overdue && dialogue.summary.coverage != Coverage::loading)
      asked_at[member.name] = dialogue.answered.cluster_time;
    if (is_overdue || dialogue.summary.coverage != Coverage::whole) {
      summary.silent_members.push_back(member.name);
    } else {
      found.answered_round = std::min(found.answered_round, dialogue.answered.number);
    }
  }
  // The shortest ring may then have the only copy that is in reach.
  if (summary.silent_members.size() >= kCopies && !at_risk.empty()) at_risk = {std::ranges::max(at_risk)};
  summary.at_risk = edge_of_history(std::move(at_risk), round_.cluster_time);
  found.silent_members = summary.silent_members.size();
  // Before an election the view has only the seats, and other members may hold frames.
  if (found.silent_members == view.members.size() || view.era == 0)
    found.silent_members = std::max(found.silent_members, kCopies);
  found.horizon = summary.horizon = std::max(summary.horizon, listing_.horizon);
  if (may_have_forgotten_a_member(view)) found.silent_members = std::max<size_t>(found.silent_members, 1);
  found.skips = view.skips;
  summary.may_lack_sources = may_hide_records(
      view.members, [&](const Member& member) { return std::ranges::count(summary.silent_members, member.name) > 0; });
  asked_at_ = view.era == 0 ? ClusterTime{} : all_sources_known_at(view, asked_at);
  if (lacks_a_member(view)) found.answered_round = 0;  // so nothing is ruled out until the newer view has come
  summary.is_provisional = now < provisional_until_ && !summary.silent_members.empty();
  if (summary.is_provisional) found.answered_round = 0;
  recall_silent_members(found, summary);
  return found;
}

bool Lister::lacks_a_member(const View& view) const {
  const auto is_unknown = [&](const MemberHistory& member) {
    return std::ranges::find(view.members, member.name, &Member::name) == view.members.end();
  };
  return std::ranges::any_of(dialogues_ | std::views::values, [&](const Dialogue& dialogue) {
    const Membership& theirs = dialogue.summary.membership;
    return is_of_a_newer_view(theirs, view) && std::ranges::any_of(theirs.members, is_unknown);
  });
}

// By what the other members last heard from them.
void Lister::recall_silent_members(Circumstances& found, Listing& summary) const {
  ClusterTime least_horizon = ClusterTime::max();
  for (const std::string& name : summary.silent_members) {
    ClusterTime horizon{};
    for (const Dialogue& dialogue : dialogues_ | std::views::values) {
      const std::vector<MemberHistory>& members = dialogue.summary.membership.members;
      const auto member = std::ranges::find(members, name, &MemberHistory::name);
      if (member == members.end()) continue;
      horizon = std::max(horizon, member->horizon);
      summary.members_silent_since =
          std::max(summary.members_silent_since, std::optional(dialogue.answered_at - member->unheard_for));
    }
    least_horizon = std::min(least_horizon, horizon);
  }
  const auto has_listed_all_it_holds = [this](const std::string& name) {
    const auto entry = dialogues_.find(stores_.find(name));
    return entry != dialogues_.end() && has_answered(entry->second) &&
           entry->second.summary.coverage == Coverage::partial &&
           !owes_an_answer(*entry->first, entry->second.open, host_.now());
  };
  // A recorder still waits for them, since an operator may yet bring back such a node's right disk.
  found.silent_keep_nothing = is_replay_ && asked_at_ != ClusterTime{} &&
                              found.silent_members == summary.silent_members.size() &&
                              std::ranges::all_of(summary.silent_members, has_listed_all_it_holds);
  // A node keeps what a recorder lacks, however old that is.
  if (!is_replay_ || !summary.members_silent_since || round_.cluster_time == ClusterTime{}) return;
  found.silent_keep_after = least_horizon;
  found.silent_keep_until = round_.cluster_time - (round_.began - *summary.members_silent_since) + kAnswerOverdue;
}

void Lister::follow_catalog() {
  if (std::exchange(catalog_revision_, catalog_.revision()) == catalog_.revision()) return;
  cameras_of_.clear();
  placed_.clear();
  const ClusterTime to = query_.value().to;
  for (const auto& [id, source] : catalog_.sources()) {
    std::set<std::string> cameras;
    for (const ManifestRun& run : source.manifest.runs) {
      if (!cameras_.includes(run.camera) && !companions_.includes(run.camera)) continue;
      cameras.insert(run.camera);
      if (run.earliest <= to && (run.open() ? catalog_.is_open(id) : run.latest >= to)) placed_.insert(run.camera);
      to_review_.insert({run.camera, run.run});
    }
    cameras_of_[id].assign(cameras.begin(), cameras.end());
  }
}

bool Lister::is_heard(SourceId source, MachineTime now) const {
  const SourceId latest = catalog_.successor_of(source).value_or(source);
  return std::min(catalog_.silence(source, now), catalog_.silence(latest, now)) < kWatermarkOverdue;
}

bool Lister::may_allow_a_camera(const std::vector<std::string>& allowed) const {
  return may_share_any(query_.value().cameras, allowed) || may_share_any(query_.value().companions, allowed);
}

// A run's first frames can reach the disks before its manifest does, and its machine may then fall silent.
ClusterTime Lister::manifests_through(const std::string& camera) const {
  ClusterTime through = std::max(listing_.heard_through, round_.cluster_time - kDefaultHistory);
  for (const auto& [id, source] : listing_.sources) {
    const Manifest& manifest = catalog_.sources().at(id).manifest;
    if (source.closed || source.heard || !may_share_any({pattern_for(camera)}, manifest.key_cameras)) continue;
    through = std::min(through, std::max(source.through, lists_all_runs_before(manifest)));
  }
  return through;
}

void Lister::survey_sources(MachineTime now, Listing& summary) const {
  const bool any_may_matter =
      cameras_.has_patterns() || std::ranges::any_of(cameras_.names(), [&](const std::string& name) {
        return !placed_.contains(name) && std::ranges::count(summary.forbidden, name) == 0;
      });
  summary.through = summary.heard_through = summary.unknown_through =
      std::max(asked_at_ - kUnknownSourceAllowance, ClusterTime{});
  for (const auto& [id, cameras] : cameras_of_) {
    const bool is_open = catalog_.is_open(id);
    const KnownSource& known = catalog_.sources().at(id);
    if (cameras.empty() && (!is_open || !may_allow_a_camera(known.manifest.key_cameras))) continue;
    ListedSource& source = summary.sources[id] = {.machine = known.manifest.machine,
                                                  .closed = !is_open,
                                                  .heard = is_heard(id, now),
                                                  .through = catalog_.through(id),
                                                  .cameras = cameras,
                                                  .matters = !cameras.empty() || any_may_matter};
    for (const RunProgress& progress : known.watermark.progress) {
      for (const Range& unsaved : progress.unsaved) source.backlog += unsaved.size();
    }
    source.matters &=
        !cameras.empty() || source.heard || may_share_any(query_.value().cameras, known.manifest.may_begin);
    if (!source.heard) source.silent_since = known.heard_at;
    if (!source.matters) continue;
    const ClusterTime through = surely_listed_through(source, known.manifest);
    summary.through = std::min(summary.through, through);
    if (source.heard) summary.heard_through = std::min(summary.heard_through, through);
  }
}

void Lister::survey_expected(Listing& summary) const {
  for (const KnownSource& source : catalog_.sources() | std::views::values) {
    for (const ExpectedFrames& frames : source.manifest.expected) {
      if ((cameras_.includes(frames.camera) || companions_.includes(frames.camera)) &&
          may_still_come(frames, source.manifest, summary.unknown_through))
        summary.expected.push_back(frames);
    }
  }
}

bool Lister::may_still_come(const ExpectedFrames& frames, const Manifest& teller, ClusterTime all_known_through) const {
  if (catalog_.is_open(teller.source)) return true;
  ClusterTime lapses = frames.lapses;
  // After a crash, the encoder tells the successor as soon as it connects.
  if (const std::optional<SourceId> heir =
          lapses == ClusterTime{} ? catalog_.successor_of(teller.source) : std::nullopt)
    lapses = catalog_.sources().at(*heir).manifest.began + kUnknownSourceAllowance;
  if (all_known_through >= lapses) return false;
  const std::string camera = camera_of(frames.camera);
  const auto has_brought_them = [&](const ManifestRun& run) {
    return run.camera == camera && !run.eras.empty() && (run.open() || run.latest > frames.from) &&
           std::ranges::count(teller.runs, run.run, &ManifestRun::run) == 0;
  };
  return std::ranges::none_of(catalog_.sources() | std::views::values, [&](const KnownSource& other) {
    const Manifest& later = other.manifest;
    return later.machine == teller.machine && later.began > frames.from && later.source != teller.source &&
           std::ranges::any_of(later.runs, has_brought_them);
  });
}

void Lister::survey_unlisted(Listing& summary) const {
  for (const KnownSource& source : catalog_.sources() | std::views::values) {
    const Manifest& manifest = source.manifest;
    const ClusterTime until = std::min(manifest.unlisted_until, summary.horizon);
    if (until > manifest.began) summary.unlisted.push_back({until, manifest.may_begin, manifest.key_cameras});
  }
}

// No entry that a silent source's last watermark counts is later than that watermark.
ClusterTime Lister::counted_by(SourceId source) {
  const KnownSource& known = catalog_.sources().at(source);
  if (!known.heard_at || round_.cluster_time == ClusterTime{} || catalog_.is_heard(source, round_.began))
    return ClusterTime::max();
  if (known.watermark.sent != ClusterTime{}) return known.watermark.sent + Watermark::kInterval;
  auto& [number, time] = dated_watermarks_[source];
  if (std::exchange(number, known.watermark.number) != known.watermark.number)
    time = std::max(round_.cluster_time - (round_.began - *known.heard_at) + Watermark::kInterval,
                    known.watermark.through + kWatermarkOverdue);
  return time;
}

bool Lister::review(const View& view) {
  const MachineTime now = host_.now();
  if (!query_ || (!listing_.ready && !has_heard_enough(view, now))) return false;
  bool changed = !std::exchange(listing_.ready, true);
  if (changed) {
    for (auto& [key, evidence] : runs_) evidence.note_query_began();
  }
  if (now >= provisional_until_ && (changed || listing_.is_provisional)) {
    for (auto& [store, dialogue] : dialogues_) dialogue.missed_its_chance = dialogue.answered.number == 0;
  }
  if (!std::exchange(has_new_refusals_, false) && refusals_end_ && now >= *refusals_end_) {
    refusals_end_.reset();
    for (auto& [key, evidence] : runs_) evidence.forget_refusals();
  }

  Listing summary;
  Circumstances circumstances = survey_members(view, now, summary);
  survey_archives(circumstances, summary);
  follow_catalog();
  listing_.eras.follow(catalog_, view, jumps_.jumps());
  survey_sources(now, summary);
  survey_expected(summary);
  survey_unlisted(summary);
  circumstances.manifests_through = std::bind_front(&Lister::manifests_through, this);
  listing_.members_silent_since = summary.members_silent_since;
  if (std::exchange(review_all_, false) || summary.silent_members != listing_.silent_members) {
    for (const auto& [key, evidence] : runs_) to_review_.insert(key);
  }
  if (summary_of(summary) != summary_of(listing_)) {
    std::apply([&](auto&... fields) { summary_of(listing_) = std::forward_as_tuple(std::move(fields)...); },
               summary_of(summary));
    changed = true;
  }
  if (listing_.known_cameras.size() != known_cameras_.size()) {
    listing_.known_cameras.assign(known_cameras_.begin(), known_cameras_.end());
    changed = true;
  }

  std::set<RunKey> unsettled;
  while (!to_review_.empty()) {
    auto key = to_review_.extract(to_review_.begin());
    changed |= review_run(key.value(), circumstances);
    if (!runs_[key.value()].is_settled()) unsettled.insert(std::move(key));
  }
  to_review_ = std::move(unsettled);
  return changed;
}

bool Lister::review_run(const RunKey& key, const Circumstances& now) {
  if (dropped_.contains(key)) return false;
  std::optional<RunEvidence::SourceWord> word;
  if (std::optional<RunStanding> standing = catalog_.run(key.camera, key.run)) {
    const ClusterTime through = catalog_.through(standing->source);
    const ClusterTime counted = counted_by(standing->source);
    listing_.origins_of_runs[key] = {standing->machine, standing->listed.spool};
    const bool is_forgotten = forgotten_.contains(standing->source) && !standing->listed.saved;
    word = {std::move(*standing), through, counted, is_forgotten};
  }
  RunEvidence& evidence = runs_[key];
  std::optional<ListedRun> run = evidence.review(key, word, now);
  listing_.passed_over.erase(key);
  if (word || evidence.reach() > 0) listing_.vanished.erase(key);
  if (!run && word && may_seem_wanted(word->standing, now.query)) listing_.passed_over.insert(key);
  if (word) listing_.eras_of_runs[key] = evidence.ended_where_held(word->standing.listed.eras);
  if (!run) return listing_.runs.erase(key) > 0;
  if (word && run->follows == Position{} && evidence.opens_without_keyframe())
    run->follows = end_of_run_before(word->standing);
  if (evidence.needs_earlier_run()) take_in_earlier_run(key, *run);
  ListedRun& listed = listing_.runs[key];
  if (listed == *run) return false;
  listed = std::move(*run);
  return true;
}

// A node may come back with an old disk, and only a source that lives can tell it again where its runs ended.
bool Lister::may_seem_wanted(const RunStanding& run, const LedgerQuery& query) const {
  const ManifestRun& listed = run.listed;
  if (listed.may_overlap(std::min(query.from, query.start_of(listed.camera)), query.to)) return true;
  return may_know_more_than_nodes_ && listed.earliest < query.to &&
         (listed.cut_short || !catalog_.is_open(run.source) || !catalog_.is_heard(run.source, host_.now()));
}

// An encoder may say that it continues its last run, all of which was saved, without naming that to a new agent.
Position Lister::end_of_run_before(const RunStanding& run) const {
  const auto machine_of = [this](const RunStanding& each) {
    return catalog_.sources().at(each.source).manifest.machine;
  };
  std::optional<RunStanding> last;
  for (RunStanding& other : catalog_.runs_of(run.listed.camera)) {
    const ClusterTime began = other.listed.earliest;
    const bool has_only_an_end = other.entries == 1 && !other.listed.open() && !other.listed.cut_short;
    if (machine_of(other) == machine_of(run) && !has_only_an_end && began < run.listed.earliest &&
        (!last || began > last->listed.earliest))
      last = std::move(other);
  }
  if (!last) return {};
  const RunEvidence* evidence = evidence_of({run.listed.camera, last->listed.run});
  const uint64_t entries = std::max(last->entries, evidence != nullptr ? evidence->reach() : 0);
  const uint64_t ends = last->listed.open() || last->listed.cut_short ? 0 : 1;
  return entries > ends ? Position{last->listed.run, entries - ends - 1} : Position{};
}

// Without a manifest, only the order of runs tells which one that is.
void Lister::take_in_earlier_run(const RunKey& key, const ListedRun& run) {
  auto earlier = runs_.find({key.camera, run.follows.run});
  if (run.source == 0 && runs_.find(key) != runs_.begin()) earlier = std::prev(runs_.find(key));
  if (earlier == runs_.end() || earlier->first.camera != key.camera) return;
  if (earlier->second.note_leads_in()) to_review_.insert(earlier->first);
}

}  // namespace framealign
