#include "node/catalog/hold_reminders.h"

#include <algorithm>
#include <ranges>

#include "base/core/camera_choice.h"

namespace framealign {
namespace {

Hold terms_of(Hold hold, uint64_t version) {
  if (!hold.is_open()) return {.id = hold.id, .version = version, .state = hold.state};
  return {.id = hold.id,
          .version = version,
          .name = std::move(hold.name),
          .cameras = std::move(hold.cameras),
          .from = hold.from,
          .to = hold.to,
          .start = hold.start,
          .end = hold.end,
          .author = hold.is_reminder() ? hold.author : mark_of_key(hold.key_name),
          .place = hold.place};
}

}  // namespace

void HoldTerms::note(const Catalog& catalog, HoldId id) {
  Result<Hold> hold = hold_in(catalog, id);
  if (!hold || hold->ends_with_author || hold->reminds_of != 0) return;
  if (hold->version == 0) {
    terms_.erase(id);
    return;
  }
  auto& [known, edition] = terms_[id];
  const uint64_t version = hold->version;
  if (hold->state == HoldState::put_down || is_vacant(catalog, *hold)) hold->place = {.is_vacant = true};
  Hold terms = terms_of(std::move(*hold), known.version);
  if (terms == known) return;
  known = std::move(terms);
  known.version = version;
  edition = ++edition_;
}

HoldReminders HoldTerms::reminders_for(const Identity& agent) const {
  HoldReminders reminders;
  std::vector<const Noted*> told;
  for (const Noted& noted : terms_ | std::views::values) told.push_back(&noted);
  std::ranges::sort(told, std::greater(),
                    [](const Noted* each) { return std::pair(each->terms.is_open(), each->edition); });
  for (const Noted* noted : told | std::views::take(HoldReminders::kMost)) {
    Hold& hold = reminders.holds.emplace_back(noted->terms);
    // Its key must not learn of other cameras, and a hold on too many only makes a node keep more.
    if (hold.is_open() && !agent.may(Action::publish, "*")) hold.cameras = {"*"};
  }
  return reminders;
}

Result<CatalogRecord> record_of_reminder(Hold hold, const Identity& agent) {
  hold.state = HoldState::recording;
  hold.version = 1;
  hold = terms_of(std::move(hold), 1);
  hold.key_name = agent.key_name;
  hold.key_cameras = agent.cameras;
  if (!key_covers(agent.cameras, {"*"}))
    hold.reminds_of = std::exchange(hold.id, hash_of(wire::encode(agent.cameras), hold.id) | 1);
  invariant(hold.is_reminder());
  return hold.check().map([&] { return record_of(hold); });
}

}  // namespace framealign
