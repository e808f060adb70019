#include "testbed/check/air_log.h"

#include "testbed/check/ledger.h"

namespace framealign::checking {
namespace {

constexpr Duration kTimeToNotice = 100ms;  // from when a frame fails to come
constexpr Duration kUnnoticedPause = 15ms;
constexpr Duration kTimeToSettle = 3s;  // after a start, a change of source or a disturbance
constexpr Duration kStaleNews = 1s;

}  // namespace

AirLog::AirLog(Findings& findings, uint32_t camera)
    : findings_(findings), camera_(camera), info_(findings.run.cameras[camera]), was_on_air_(!info_.standby_of) {}

void AirLog::pair(AirLog& first, AirLog& standby) {
  first.partner_ = &standby;
  standby.partner_ = &first;
}

void AirLog::add(const TakenRow& row) {
  if (partner_ == nullptr) return;
  const Duration reach = info_.rate.period() * 3 / 4;
  captured_.add({row.captured - reach, row.captured + reach});
  if (row.on_air) {
    on_air_.add({row.captured - reach, row.captured + reach});
    air_starts_.emplace(row.run, row.captured);
  }
  if (!std::exchange(last_row_was_on_air_, row.on_air) && row.on_air) takeovers_.emplace(row.run, row.handed);
  if (row.handed - last_handed_ > bundle_time() + kUnnoticedPause) pauses_.add({last_handed_ + 1ns, row.handed - 1ns});
  last_handed_ = row.handed;
}

bool AirLog::is_displaced(const Fact& fact) const {
  if (partner_ == nullptr || !fact.on_air) return false;
  const auto successor = partner_->air_starts_.upper_bound(fact.name.run);
  return successor != partner_->air_starts_.end() && successor->second < fact.needs_until + info_.rate.period() / 2;
}

bool AirLog::is_spare(const Fact& fact) const {
  if (partner_ == nullptr || (fact.on_air && !is_displaced(fact))) return false;
  return partner_->on_air_.overlaps({fact.captured, fact.captured});
}

bool AirLog::changes_in(Span captured) const {
  const auto is_in = [&](const auto& start) { return captured.from <= start.second && start.second <= captured.until; };
  return partner_ != nullptr &&
         (std::ranges::any_of(air_starts_, is_in) || std::ranges::any_of(partner_->air_starts_, is_in));
}

bool AirLog::was_yet_to_take_over(const Fact& fact, TrueTime time) const {
  const auto takeover = takeovers_.find(fact.name.run);
  return takeover != takeovers_.end() && time < takeover->second + info_.transit + kTimeToNotice &&
         findings_.faults.camera(partner_->camera_).silences.overlaps({time, time});
}

bool AirLog::partner_has_frames_in(Span captured) const {
  return partner_ != nullptr && partner_->captured_.overlaps(captured);
}

bool AirLog::is_hindered(Span span) const {
  const MachineFaults& machine = findings_.faults.machine(info_.machine);
  return info_.slow_link || info_.transit > 0ns || !info_.well_locked || machine.trouble.overlaps(span) ||
         machine.link.slowed(span) || findings_.faults.cluster().trouble.overlaps(span);
}

bool AirLog::is_disturbed(Span span) const {
  return is_hindered(span) || findings_.faults.cluster().one_node.overlaps(span);
}

// Having sent steadily until then.
bool AirLog::has_surely_stopped_by(TrueTime time) const {
  TrueTime stopped = pauses_.first_overlap({time, time}).value_or(Span{last_handed_}).from;
  for (const EventInfo& info : findings_.run.events) {
    const Event& event = info.event;
    const bool is_its_own = event.target.kind == TargetKind::machine && event.target.first == info_.machine;
    const bool silences =
        event.kind == EventKind::pause || (event.kind == EventKind::partition && event.from <= Peers::nodes);
    if (is_its_own && silences && info.until > time) stopped = std::min(stopped, info.from);
  }
  const Span steady{stopped - kTimeToSettle, stopped - bundle_time()};
  const std::optional<Span> on_air = on_air_.first_overlap({steady.from, steady.from});
  return time - stopped > bundle_time() + kTimeToNotice + findings_.reference_error && !pauses_.overlaps(steady) &&
         !is_hindered(steady) && on_air.has_value();
}

bool AirLog::may_seem_silent_at(TrueTime time) const {
  const Span lately{time - kStaleNews, time};
  return time > last_handed_ || pauses_.overlaps(lately) || is_disturbed(lately) ||
         findings_.faults.camera(camera_).silences.overlaps(lately);
}

void AirLog::check(const Fact& fact) {
  if (partner_ == nullptr) return;
  const bool took_over = !std::exchange(was_on_air_, fact.on_air) && fact.on_air;
  const Span lately{fact.handed - kTimeToSettle, fact.handed + bundle_time()};
  if (!fact.key || is_hindered(lately)) return;
  const auto complain = [&](Breach breach, std::string_view what) {
    findings_.report(breach, fact.captured, "camera {} (machine {}): run {} seq {}, captured at {:.4f} s, {} camera {}",
                     camera_, info_.machine, fact.name.run, fact.name.seq, findings_.seconds(fact.captured), what,
                     partner_->camera_);
  };
  if (took_over && !is_disturbed(lately) && !partner_->may_seem_silent_at(fact.handed) &&
      !partner_->may_seem_silent_at(fact.handed + 2 * bundle_time()) &&
      partner_->on_air_.overlaps({fact.captured - bundle_time(), fact.captured}))
    complain(Breach::shifted, "went on air, though nothing was wrong with");
  if (!fact.on_air && !partner_->on_air_.overlaps({fact.captured - kHalfWindow, fact.captured}) &&
      !pauses_.overlaps({fact.handed - kTimeToSettle, fact.handed}) && partner_->has_surely_stopped_by(fact.handed))
    complain(Breach::frozen, "is a keyframe that stayed off air, over 100 ms after the end of");
}

}  // namespace framealign::checking
