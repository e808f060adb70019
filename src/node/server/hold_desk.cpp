#include "node/server/hold_desk.h"

#include <algorithm>
#include <ranges>

#include "base/wire/marks.h"
#include "node/server/arrears.h"
#include "node/server/folderless_holds.h"
#include "time/clock/held_runs.h"

namespace framealign {
namespace {

// A released hold overrules the open copies that agents and absent nodes still have.
constexpr size_t kFewestReleased = HoldDesk::kMostEnded / 2;
constexpr size_t kMostReleased = 8 * HoldDesk::kMostEnded;
constexpr Duration kTimeToTellAgents = 10s;
constexpr Duration kJudgeAgainAfter = 1min;
constexpr size_t kMostJudgedAtOnce = 4;

bool is_over(const Hold& hold) { return hold.state == HoldState::released || hold.state == HoldState::given_up; }

bool reminds_of_key(const Hold& hold, const std::string& key_name) {
  return hold.is_reminder() && (hold.author == 0 || hold.author == mark_of_key(key_name));
}

ClusterTime listed_through(const Catalog& catalog) {
  ClusterTime time = ClusterTime::max();
  for (const SourceId source : catalog.sources() | std::views::keys) time = std::min(time, catalog.through(source));
  return time;
}

// Each running agent has been told of the holds that had ended by then.
ClusterTime agents_know_until(const Catalog& catalog) { return listed_through(catalog) - kTimeToTellAgents; }

}  // namespace

HoldDesk::HoldDesk(NodeCatalog& catalog, Retention& retention, const View& view, Clock clock)
    : catalog_(catalog),
      retention_(retention),
      clock_(std::move(clock)),
      misdated_(catalog.catalog(), view, retention) {
  catalog.add_watcher(*this);
  for (const RecordKey key : catalog.catalog().records() | std::views::keys)
    HoldDesk::on_record(key, NodeCatalog::From::node);
  marked_.flush();
  misdated_.flush();  // before the ring can reuse anything
}

void HoldDesk::on_record(RecordKey key, NodeCatalog::From /*from*/) {
  if (is_by_an_operator(key.kind)) return marked_.note_change();
  if (key.kind == RecordKind::hold_vacancy) return;
  if (key.kind != RecordKind::hold && key.kind != RecordKind::hold_closure) return misdated_.note_source(key.author);
  if (is_kept_for_marks(key.author)) return;
  Result<Hold> hold = hold_in(catalog_.catalog(), key.author);
  if (!hold || hold->version == 0) return;  // the last sound word stays in force
  has_newly_ended_ |= !hold->is_open();
  reminders_.erase({hold->reminds_of, hold->id});
  if (hold->reminds_of != 0 && hold->is_open()) reminders_.emplace(hold->reminds_of, hold->id);
  folderless_.erase(hold->id);
  if (is_folderless(*hold)) folderless_.insert(hold->id);
  misdated_.note_hold(*hold);
  std::vector<HeldCamera> progress = std::exchange(hold->progress, {});
  known_[key.author] = {*hold, catalog_.catalog().records().at({RecordKind::hold, key.author}).body.size()};
  std::vector<Hold> changed;
  changed.emplace_back(std::move(*hold)).progress = std::move(progress);
  retention_.follow(std::move(changed));
}

void HoldDesk::flush() {
  release_reminders();
  release_folderless();
  marked_.flush();
  misdated_.flush();
  if (!std::exchange(has_newly_ended_, false)) return;
  release_settled();
  forget_released();
}

// Once the rings have overwritten a take, only its manifest shows that a recording lacks it.
bool HoldDesk::needs(SourceId closed) {
  if (clock_() < needed_until_[closed]) return true;
  needed_until_.erase(closed);
  const Catalog& catalog = catalog_.catalog();
  const bool is_needed =
      std::ranges::any_of(catalog.sources().at(closed).manifest.runs, [&](const ManifestRun& listed) {
        const RunStanding run = catalog.run(listed.camera, listed.run).value_or(RunStanding{});
        return retention_.any_hold_on(listed.camera, [&](const Hold& hold) {
          return !unsettled_frames(hold, run, misdated_.last_eras()).empty();
        });
      });
  if (is_needed) needed_until_[closed] = clock_() + kJudgeAgainAfter;
  return is_needed;
}

bool HoldDesk::is_settled(HoldId id) {
  const Result<Hold> hold = hold_in(catalog_.catalog(), id);
  if (!hold || hold->state == HoldState::given_up) return hold.has_value();
  const auto lacks_some = [](const HeldCamera& camera) {
    return !camera.missed.empty() || !camera.in_chunks.empty() || camera.missed_uncounted;
  };
  if (hold->to == Hold::kOpenEnded || !hold->awaited.empty() || std::ranges::any_of(hold->progress, lacks_some))
    return false;
  HeldCameras cameras(*hold);
  const EraMap& eras = misdated_.eras();
  return std::ranges::all_of(catalog_.catalog().runs(std::bind_front(&HeldCameras::includes, &cameras)),
                             [&](const RunStanding& run) { return unsettled_frames(*hold, run, eras).empty(); }) &&
         retention_.keeps_nothing_for(id);
}

void HoldDesk::release_reminders() {
  std::vector<CatalogRecord> released;
  for (const auto& [original, id] : reminders_) {
    if (!known_.contains(original)) continue;
    const Hold& word = known_.at(original).terms;
    Hold reminder = known_.at(id).terms;
    if (!reminds_of_key(reminder, word.key_name) && !key_covers(word.key_cameras, reminder.key_cameras)) continue;
    reminder.version += 2;
    reminder.state = HoldState::released;
    reminder.end = {.time = clock_()};
    released.push_back(record_of(reminder));
  }
  for (const CatalogRecord& record : released) std::ignore = catalog_.take(record);
}

// A recording that is turned on again has the same id, but frames from before its break may still turn up.
void HoldDesk::set_aside_if_ended(const Hold& next) {
  const auto known = known_.find(next.id);
  if (known == known_.end() || known->second.terms.state != HoldState::complete) return;
  Result<Hold> ended = hold_in(catalog_.catalog(), next.id);
  if (!ended || !next.is_open() || next.version <= ended->version || next.from <= ended->to) return;
  ended->id = hash_of(wire::encode(ended->to), next.id) | 1;
  std::ignore = catalog_.take(record_of(*ended));
}

void HoldDesk::release_settled() {
  size_t bytes = 0;
  std::vector<Known*> ended;
  for (Known& known : known_ | std::views::values) {
    const HoldState state = known.terms.state;
    if (known.terms.is_open() || known.is_unsettled || state == HoldState::released || state == HoldState::replaying)
      continue;
    bytes += ended.emplace_back(&known)->bytes;
  }
  std::ranges::sort(ended, std::greater(), [](const Known* each) {
    return std::tuple(each->terms.state != HoldState::given_up, each->terms.from, each->terms.id);
  });
  for (size_t judged = 0; ended.size() > kMostEnded || bytes > kMostEndedBytes; ended.pop_back()) {
    if (++judged > kMostJudgedAtOnce) {
      has_newly_ended_ = true;
      return catalog_.flush_soon();
    }
    Known& known = *ended.back();
    const Hold& hold = known.terms;
    bytes -= known.bytes;
    known.is_unsettled = !is_settled(hold.id);
    if (known.is_unsettled) continue;
    release(hold);
  }
}

void HoldDesk::release(const Hold& hold) {
  std::ignore = catalog_.take(record_of(Hold{.id = hold.id,
                                             .version = (hold.version + 1) | 1,
                                             .name = hold.name,
                                             .from = hold.from,
                                             .to = hold.to,
                                             .state = HoldState::released,
                                             .key_name = hold.key_name,
                                             .key_cameras = hold.key_cameras,
                                             .end = {.time = clock_()},
                                             .written_through = hold.written_through}));
}

// They take turns, since each is compared with every other hold.
void HoldDesk::release_folderless() {
  if (folderless_.empty()) return;
  const auto next = folderless_.upper_bound(last_folderless_);
  last_folderless_ = next != folderless_.end() ? *next : *folderless_.begin();
  std::vector<const Hold*> others;
  for (const Known& known : known_ | std::views::values) others.push_back(&known.terms);
  const Hold& hold = known_.at(last_folderless_).terms;
  if (is_written_elsewhere(hold, others, catalog_.catalog())) release(hold);
}

void HoldDesk::forget_released() {
  size_t ended = 0;
  std::vector<std::pair<ClusterTime, HoldId>> released;
  for (const auto& [id, known] : known_) {
    ended += known.terms.is_open() ? 0 : 1;
    if (known.terms.state == HoldState::released) released.emplace_back(known.terms.end.time, id);
  }
  if (ended <= kMostEnded) return;
  std::ranges::sort(released, std::greater());
  const ClusterTime told_until = agents_know_until(catalog_.catalog());
  for (; ended > kMostEnded && released.size() > kFewestReleased; --ended, released.pop_back()) {
    const auto [released_at, id] = released.back();
    if (released_at > told_until && released.size() <= kMostReleased) return;
    for (const RecordKind kind : {RecordKind::hold, RecordKind::hold_closure, RecordKind::hold_vacancy})
      catalog_.forget({kind, id});
    known_.erase(id);
  }
}

// A key that could not record those cameras must not be able to end their protection, or to erase their losses.
bool HoldDesk::may_take_over(HoldId id, const Identity& author) const {
  const auto found = known_.find(id);
  if (found == known_.end()) return true;
  const Hold& hold = found->second.terms;
  const auto may_record = [&](const std::string& cameras) {
    return is_pattern(cameras) ? key_covers(author.cameras, {cameras}) : key_allows(author.cameras, cameras);
  };
  return reminds_of_key(hold, author.key_name) || is_over(hold) || key_covers(author.cameras, hold.key_cameras) ||
         (hold.state == HoldState::expected && std::ranges::any_of(hold.cameras, may_record)) ||
         std::ranges::all_of(hold.cameras, may_record);
}

// A key has at most half of the catalog's room for holds, of which a gateway's clients leave half.
Result<> HoldDesk::check_share(const Hold& hold, size_t bytes) const {
  const auto before = known_.find(hold.id);
  const bool was_its_own = before != known_.end() && before->second.terms.key_name == hold.key_name;
  const bool opens = hold.is_open() && (before == known_.end() || !before->second.terms.is_open());
  if (hold.state == HoldState::released || (was_its_own && !opens && bytes <= before->second.bytes)) return {};
  const bool is_a_clients = hold.place.is_at_a_gateway();
  size_t open = 0;
  size_t open_for_its_client = 0;
  size_t all = 0;
  for (const auto& [id, other] : known_) {
    if (id == hold.id || is_over(other.terms) || other.terms.key_name != hold.key_name) continue;
    if (other.terms.is_open() && other.terms.place.is_at_a_gateway() == is_a_clients) {
      ++open;
      open_for_its_client += is_a_clients && other.terms.place.client == hold.place.client ? 1 : 0;
    }
    bytes += other.bytes;
    ++all;
  }
  if (opens && open >= kMostOpenForAKey)
    return failure("this key has {} open holds; `finish --without` closes them", kMostOpenForAKey);
  if (opens && open_for_its_client >= kMostOpenForAClient)
    return failure("this client has {} open holds; `finish --without` closes them", kMostOpenForAClient);
  const size_t shares = is_a_clients ? 2 : 1;
  if (all >= NodeCatalog::kUsualRecords / 2 / shares || bytes > NodeCatalog::kUsualBytes / shares)
    return failure("this key's holds fill its share of the catalog; `finish --without` closes them");
  return {};
}

Result<> HoldDesk::take(Hold hold, const Identity& sender) {
  const bool is_for_a_client = sender.role == Role::node && !hold.key_name.empty();
  const Identity author = is_for_a_client ? Identity{hold.key_name, Role::output, hold.key_cameras} : sender;
  hold.key_name = author.key_name;
  hold.key_cameras = author.cameras;
  hold.reminds_of = 0;
  if (auto valid = hold.check(); !valid) return valid;
  if (is_kept_for_marks(hold.id)) return failure("hold {} has an id that is kept for marks", hold.name);
  if (hold.state == HoldState::given_up) return failure("only an operator may give a hold up");
  if (!may_take_over(hold.id, author)) return failure("the hold of that recording belongs to a key with other cameras");
  if (catalog_.is_a_leap({{RecordKind::hold, hold.id}, hold.version}))
    return failure("hold {} has an impossible version", hold.name);
  if (hold.state == HoldState::released) {
    hold.cameras = {};
    hold.progress = {};
    hold.awaited = {};
    hold.written = {};
    hold.place = {};
    hold.end = {.time = clock_()};
  }
  const CatalogRecord record = record_of(hold);
  Result<> taken = check_share(hold, record.body.size()).and_then([&] {
    set_aside_if_ended(hold);
    return catalog_.take(record).map([](bool /*is_news*/) {});
  });
  // An earlier version stays in force, and `finish` goes by that.
  const auto known = known_.find(hold.id);
  if (!taken && (known == known_.end() || !known->second.terms.is_open())) catalog_.note_refused(record.key, hold.name);
  return taken;
}

std::vector<HoldDesk::Author*> HoldDesk::authors_of(HoldId id) const {
  const auto [first, last] = authors_.equal_range(id);
  const auto authors = std::ranges::subrange(first, last) | std::views::values;
  return {authors.begin(), authors.end()};
}

void HoldDesk::note_author_went(HoldId id, Author* author) {
  authors_.erase(
      std::ranges::find(authors_.lower_bound(id), authors_.end(), author, [](auto& each) { return each.second; }));
}

void HoldDesk::note_author_died(HoldId id, uint64_t version, bool is_certain) {
  const auto known = known_.find(id);
  if (known == known_.end() || known->second.terms.version != version) return;
  Result<Hold> hold = hold_in(catalog_.catalog(), id);
  if (!hold || hold->state == HoldState::given_up) return;
  if (hold->ends_with_author) {
    ++hold->version;
    hold->state = HoldState::abandoned;
    std::ignore = catalog_.take(record_of(*hold));
  } else if (is_certain && hold->state == HoldState::recording && !hold->place.is_at_a_gateway()) {
    std::ignore = catalog_.take(vacancy_of(*hold));
  }
}

// A gateway also hangs up for a client that is only paused, and a client can outlive its gateway.
void HoldDesk::note_client_hung_up(HoldId id, uint64_t session, const Identity& gateway) {
  const auto known = known_.find(id);
  if (known != known_.end() && known->second.terms.place.session == session && may_take_over(id, gateway))
    std::ignore = catalog_.take(vacancy_of(known->second.terms));
}

HoldAnswer HoldDesk::answer(HoldId id, const Identity& asker, bool is_its_author) const {
  HoldAnswer answer{.now = clock_()};
  if (const auto known = known_.find(id); known != known_.end() && may_take_over(id, asker)) {
    answer.hold = known->second.terms;  // its author knows its progress better
    answer.author_is_connected = authors_.count(id) > (is_its_author ? 1U : 0U);
    answer.author_has_ended = is_vacant(catalog_.catalog(), answer.hold);
    if (answer.hold.state == HoldState::recording && answer.hold.written_through == ClusterTime{})
      answer.lacks_from = std::min({answer.now, listed_through(catalog_.catalog()), retention_.lacks_from(id)});
  }
  const auto reminder = reminders_.lower_bound({id, 0});
  if (!known_.contains(id) && reminder != reminders_.end() && reminder->first == id &&
      may_take_over(reminder->second, asker)) {
    answer.hold = known_.at(reminder->second).terms;
    answer.author_has_ended = answer.hold.place.is_vacant;
  }
  return answer;
}

void HoldDesk::add_what_it_lacks(HoldAnswer& answer) {
  Hold& hold = answer.hold;
  answer.arrears = Arrears::none;
  if (hold.version == 0) return;
  hold.progress = hold_in(catalog_.catalog(), hold.id).value_or(Hold{}).progress;
  answer.sealed_at = seal_of(hold, catalog_.catalog());
  answer.arrears = arrears_of(hold, catalog_.catalog(), misdated_.eras());
  if (answer.arrears != Arrears::some && !retention_.keeps_nothing_for(hold.id)) answer.arrears = Arrears::some;
}

std::vector<HoldStanding> HoldDesk::standings() const {
  std::vector<HoldStanding> standings = retention_.standings();
  for (HoldStanding& standing : standings)
    standing.author_is_heard =
        standing.state == HoldState::recording && std::ranges::any_of(authors_of(standing.id), &Author::is_heard);
  MarkedHolds::join_standings(standings);
  return standings;
}

}  // namespace framealign
