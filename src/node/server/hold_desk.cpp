#include "node/server/hold_desk.h"

#include <algorithm>
#include <ranges>

#include "base/wire/marks.h"

namespace framealign {

HoldDesk::HoldDesk(NodeCatalog& catalog, Retention& retention, const View& view, Clock clock)
    : catalog_(catalog), retention_(retention), view_(view), clock_(std::move(clock)) {
  catalog.add_watcher(*this);
  for (const CatalogRecord* record : catalog.catalog().records_of(RecordKind::hold))
    HoldDesk::on_record(record->key, NodeCatalog::From::node);
  HoldDesk::flush();  // before the ring can reuse anything
}

void HoldDesk::on_record(RecordKey key, NodeCatalog::From /*from*/) {
  must_date_runs_ |= key.kind == RecordKind::manifest;
  if (key.kind == RecordKind::manifest) revised_.insert(key.author);
  marks_have_changed_ |= is_by_an_operator(key.kind);
  if (key.kind != RecordKind::hold && key.kind != RecordKind::hold_closure) return;
  Result<Hold> hold = hold_in(catalog_.catalog(), key.author);
  if (!hold || hold->version == 0) return;  // the last sound word stays in force
  has_changed_ = true;
  ended_.erase(key.author);
  whole_.erase(key.author);
  if (!hold->is_open()) ended_[key.author] = {hold->state != HoldState::released, hold->from};
  if (hold->is_honoured()) {
    const Hold& before = open_[key.author];
    must_date_runs_ |=
        std::tie(before.start, before.end, before.cameras) != std::tie(hold->start, hold->end, hold->cameras);
    open_[key.author] = std::move(*hold);
  } else {
    open_.erase(key.author);
    if (hold->state != HoldState::complete) return;
    whole_[key.author] = std::move(*hold);
    newly_whole_.insert(key.author);
  }
}

// Its recorder could only presume that runs which it never heard of would be later than its end.
void HoldDesk::await_unseen_runs(Hold& hold, const Manifest& manifest) const {
  for (const ManifestRun& run : manifest.runs) {
    if (run.eras.empty() || !run.may_overlap(hold.from, hold.to) || !hold.covers(run.camera)) continue;
    // A source that died lists its last runs as open for ever.
    const std::optional<RunStanding> standing = catalog_.catalog().run(run.camera, run.run);
    if (!standing || !standing->listed.may_overlap(hold.start_of(run.camera), hold.to)) continue;
    auto camera = std::ranges::lower_bound(hold.progress, run.camera, {}, &HeldCamera::name);
    if (camera == hold.progress.end() || camera->name != run.camera)
      camera = hold.progress.insert(camera, {run.camera});
    if (camera->settled().first_from({run.run, 0}).value_or(Range{}).run != run.run)
      camera->presumed_later.push_back({run.run, 0, ManifestRun::kOpen});
  }
}

// An encoder can bring a new agent frames from before the end of a recording that has since been called whole.
void HoldDesk::keep_runs_that_turned_up() {
  const std::set<HoldId> newly_whole = std::exchange(newly_whole_, {});
  const std::set<SourceId> revised = std::exchange(revised_, {});
  if (newly_whole.empty() && revised.empty()) return;
  for (const auto& [source, known] : catalog_.catalog().sources()) {
    const bool is_revised = revised.contains(source);
    if (!is_revised && newly_whole.empty()) continue;
    for (auto& [id, hold] : whole_) {
      if (is_revised || newly_whole.contains(id)) await_unseen_runs(hold, known.manifest);
    }
  }
  for (auto next = whole_.begin(); next != whole_.end();) {
    if (const auto each = next++; each->second.is_honoured()) {
      open_.insert(whole_.extract(each));
      has_changed_ = must_date_runs_ = true;
    }
  }
}

void HoldDesk::keep_misdated_runs() {
  Retention::RunsByHold wanted;
  if (!open_.empty()) eras_.follow(catalog_.catalog(), view_);
  for (const auto& [id, hold] : open_) {
    if (hold.start == Occasion{}) continue;
    for (const RunStanding& run : catalog_.catalog().runs(std::bind_front(&Hold::covers, &hold))) {
      if (eras_.has_misdated_frames_for(hold, run.listed.eras))
        wanted[id][run.listed.camera].add({run.listed.run, 0, ManifestRun::kOpen});
    }
  }
  retention_.also_keep(std::move(wanted));
}

void HoldDesk::follow_marks() {
  for (const RecordKey key : surplus_deletions_in(catalog_.catalog())) catalog_.forget(key);
  marked_ = hold_for(marks_in(catalog_.catalog()));
  has_changed_ = true;
}

void HoldDesk::flush() {
  if (std::exchange(marks_have_changed_, false)) follow_marks();
  keep_runs_that_turned_up();
  if (std::exchange(must_date_runs_, false)) keep_misdated_runs();
  if (!std::exchange(has_changed_, false)) return;
  const auto recordings = open_ | std::views::values;
  std::vector<Hold> holds(recordings.begin(), recordings.end());
  if (marked_) holds.push_back(*marked_);
  retention_.follow(std::move(holds));
  while (ended_.size() > kMostEnded) {
    const auto oldest = std::ranges::min_element(ended_, {}, [](const auto& each) { return each.second; });
    for (const RecordKind kind : {RecordKind::hold, RecordKind::hold_closure}) catalog_.forget({kind, oldest->first});
    has_changed_ |= open_.erase(oldest->first) > 0;
    whole_.erase(oldest->first);
    ended_.erase(oldest);
  }
}

// A key that could not record those cameras must not be able to end their protection.
bool HoldDesk::may_take_over(HoldId id, const Identity& author) const {
  const auto found = open_.find(id);
  const auto may_record = [&](const std::string& camera) { return author.may(Action::watch_the_past, camera); };
  return found == open_.end() || found->second.is_reminder() || found->second.key_cameras == author.cameras ||
         std::ranges::all_of(found->second.key_cameras, may_record) ||
         (found->second.state == HoldState::expected && std::ranges::any_of(found->second.cameras, may_record)) ||
         std::ranges::all_of(found->second.cameras, may_record);
}

Result<> HoldDesk::take(Hold hold, const Identity& sender) {
  const bool is_for_a_client = sender.role == Role::node && !hold.key_name.empty();
  const Identity author = is_for_a_client ? Identity{hold.key_name, Role::output, hold.key_cameras} : sender;
  hold.key_name = author.key_name;
  hold.key_cameras = author.cameras;
  if (auto valid = hold.check(); !valid) return valid;
  if (hold.state == HoldState::given_up) return failure("only an operator may give a hold up");
  if (!may_take_over(hold.id, author)) return failure("the hold of that recording belongs to a key with other cameras");
  const auto is_of_this_key = [&](const Hold& other) { return other.is_open() && other.key_name == hold.key_name; };
  const bool is_another = hold.is_open() && !open_.contains(hold.id);
  if (is_another &&
      std::cmp_greater_equal(std::ranges::count_if(open_ | std::views::values, is_of_this_key), kMostOpenForAKey))
    return failure("this key has {} open holds; `finish --without` closes them", kMostOpenForAKey);
  return catalog_.take(record_of(hold)).map([](bool /*is_news*/) {});
}

void HoldDesk::note_author_died(HoldId id, uint64_t version) {
  Result<Hold> hold = hold_in(catalog_.catalog(), id);
  if (!hold || hold->version != version || !hold->ends_with_author || hold->state == HoldState::given_up) return;
  ++hold->version;
  hold->state = HoldState::abandoned;
  std::ignore = catalog_.take(record_of(*hold));
}

HoldAnswer HoldDesk::answer(HoldId id, const Identity& asker) const {
  HoldAnswer answer{.now = clock_()};
  if (may_take_over(id, asker)) answer.hold = hold_in(catalog_.catalog(), id).value_or(Hold{});
  answer.hold.progress.clear();  // its author knows that better
  return answer;
}

std::vector<HoldStanding> HoldDesk::standings() const {
  std::vector<HoldStanding> standings = retention_.standings();
  for (HoldStanding& standing : standings)
    standing.author_is_heard = standing.state == HoldState::recording && authors_.contains(standing.id);
  return standings;
}

}  // namespace framealign
