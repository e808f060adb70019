#include "node/server/hold_desk.h"

#include <algorithm>
#include <ranges>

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
  if (key.kind != RecordKind::hold && key.kind != RecordKind::hold_closure) return;
  Result<Hold> hold = hold_in(catalog_.catalog(), key.author);
  if (!hold || hold->version == 0) return;  // the last sound word stays in force
  has_changed_ = true;
  ended_.erase(key.author);
  if (!hold->is_open()) ended_[key.author] = {hold->state != HoldState::released, hold->from};
  if (hold->is_honoured()) {
    const Hold& before = open_[key.author];
    must_date_runs_ |=
        std::tie(before.start, before.end, before.cameras) != std::tie(hold->start, hold->end, hold->cameras);
    open_[key.author] = std::move(*hold);
  } else {
    open_.erase(key.author);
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

void HoldDesk::flush() {
  if (std::exchange(must_date_runs_, false)) keep_misdated_runs();
  if (!std::exchange(has_changed_, false)) return;
  const auto holds = open_ | std::views::values;
  retention_.follow({holds.begin(), holds.end()});
  while (ended_.size() > kMostEnded) {
    const auto oldest = std::ranges::min_element(ended_, {}, [](const auto& each) { return each.second; });
    for (const RecordKind kind : {RecordKind::hold, RecordKind::hold_closure}) catalog_.forget({kind, oldest->first});
    has_changed_ |= open_.erase(oldest->first) > 0;
    ended_.erase(oldest);
  }
}

// A key that could not record those cameras must not be able to end their protection.
bool HoldDesk::may_take_over(HoldId id, const Identity& author) const {
  const auto found = open_.find(id);
  const auto may_record = [&](const std::string& camera) { return author.may(Action::watch, camera); };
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
