#include "agent/uplink/spread_rule.h"

namespace framealign {
namespace {

// After a cut, links come back one by one. Frames wait in the spool meanwhile.
constexpr Duration kWaitForAnotherDomain = 5s;
constexpr Duration kShortestPause = 500ms;

}  // namespace

Separation SpreadRule::widest_in_reach() const {
  return widest_among(view_.members, [this](const Member& member) {
    StoreLink* store = stores_.find(member.name);
    if (store != nullptr) store = &store->best();
    return store != nullptr && (store->health() == StoreHealth::good || (store->answers() && store->behind()));
  });
}

// The new store may yet say that it cannot save, so the wait for another domain does not start again.
void SpreadRule::note_connection() { needed_ = std::max(needed_, widest_in_reach()); }

void SpreadRule::note_view_is_fresh(bool is_fresh) {
  if (is_fresh) {
    touch_ = touch_ == Touch::lost ? Touch::regained : Touch::kept;
  } else {
    touch_ = Touch::lost;
  }
}

bool SpreadRule::review(MachineTime now) {
  // A member that an old view calls absent may be back. But with no conductor the view never stays fresh, so only the
  // stores' own answers decide the wait.
  const bool view_may_be_old = touch_ != Touch::kept;
  listed_ = widest_among(view_.members, [&](const Member& member) {
    return member.takes_frames() || (view_may_be_old && member.state == MemberState::absent && !member.is_arbiter);
  });
  const Separation in_reach = widest_in_reach();
  const bool is_short = in_reach != Separation::none && in_reach < listed_;
  // What the links showed before a pause says nothing of the time since.
  const Duration away = now - std::exchange(reviewed_at_, now);
  if (short_since_ && away > kShortestPause) *short_since_ += away;
  short_since_ = is_short ? std::optional(short_since_.value_or(now)) : std::nullopt;
  // Readers take it that one silent domain hides no source, so this one must first be known in another.
  const bool is_known_elsewhere = manifest_.widest() >= listed_;
  const bool settles = is_short && is_known_elsewhere && now - *short_since_ >= kWaitForAnotherDomain;
  const Separation needed = settles ? in_reach : std::max({listed_, in_reach, Separation::disks});
  return std::exchange(needed_, needed) != needed;
}

}  // namespace framealign
