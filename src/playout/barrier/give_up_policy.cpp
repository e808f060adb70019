#include "playout/barrier/give_up_policy.h"

#include <algorithm>

#include "cluster/links/placement.h"
#include "playout/barrier/timing.h"
#include "time/clock/time_of_day.h"

namespace framealign {
namespace {

constexpr Duration kLongestPause = 10s;  // no encoder buffers for longer
constexpr Duration kWidenAfter = 1s;
constexpr Duration kOpeningDoubt = 100ms;  // the clock's estimate moves
constexpr Duration kHorizonSlack = 1s;     // from the last frame overwritten to the first one kept

bool agent_has_said(const CameraFetcher& supply, auto question, Position first, Position end) {
  return std::ranges::any_of(supply.holders(), [&](const CameraFetcher::Holder& holder) {
    return holder.presence && std::invoke(question, holder.presence->outstanding, first, end);
  });
}

bool next_is_in_backlog(const CameraFetcher& supply, Position next) {
  return agent_has_said(supply, &Outstanding::lists_any, next, {next.run, next.index + 1});
}

// Stores that have restarted since the camera's last agent left have no word from it. Then only the runs of the agents
// before that one are known to be over.
bool agent_will_not_send(const CameraFetcher& supply, Position first, Position end, bool agent_may_call) {
  if (supply.agent() == AgentState::released || agent_has_said(supply, &Outstanding::rules_out, first, end))
    return true;
  return supply.agent() == AgentState::unknown && !agent_may_call &&
         end <= Position{first_run_of(tenure_of(supply.newest_run())), 0};
}

// `agent` is the last word that any store gave: one that restarts forgets an agent that is only paused or cut off.
bool off_air(const CameraFetcher& supply, AgentState agent, RunId last_run) {
  return agent != AgentState::silent && (agent != AgentState::alive || supply.newest_run() <= last_run);
}

bool is_only_asked(const CameraFetcher::Holder& holder) {
  return holder.presence && holder.presence->asking.value != 0;
}

ClusterTime last_time_of(CameraRelease& track) {
  return std::max(track.outlook().stop.last_time, track.state().windows.front().from);
}

// A spare's word says nothing of what the machine before it has spooled. Nobody waits for that while they replay.
bool displaced_machine_may_send(CameraRelease& track, const CameraFetcher& supply, const GiveUpPolicy::Moment& moment) {
  const CameraRelease::Outlook& outlook = track.outlook();
  const ClusterTime last_time = last_time_of(track);
  if (!outlook.hole || outlook.stop.run == 0 || (moment.is_replay && last_time < moment.opened_at) ||
      last_time < rewound(*moment.view, moment.cluster_now, moment.limit))
    return false;
  const auto is_in_hole = [&](RunId run) {
    return tenure_of(outlook.stop.run) <= tenure_of(run) &&
           Position{first_run_of(tenure_of(run)), 0} < outlook.hole->resume;
  };
  return std::ranges::any_of(supply.holders(), [&](const CameraFetcher::Holder& holder) {
    return holder.presence && std::ranges::any_of(holder.presence->displaced, is_in_hole);
  });
}

// A backlog can overwrite newer frames than those that it has yet to bring.
bool next_has_expired(CameraRelease& track, const CameraFetcher& supply, ClusterTime horizon) {
  return last_time_of(track) < horizon && !next_is_in_backlog(supply, track.outlook().stop.next());
}

// Whether a machine that is only cut off would come back with frames that can still be released. Its clock coasts for
// about kLeastHistory, and later frames are unsynced whenever they come.
bool may_yet_release(CameraRelease& track, const CameraFetcher& supply, ClusterTime sealed) {
  const Progress& stop = track.outlook().stop;
  const bool was_running = stop.run != 0 && !stop.ended && stop.last_time >= track.state().windows.front().from;
  const bool may_have_more = supply.agent() <= AgentState::silent || next_is_in_backlog(supply, stop.next());
  return was_running && may_have_more && sealed < stop.last_time + kLeastHistory;
}

bool no_run_between(const CameraFetcher& supply, const Progress& stop, Position resume, bool never_coming) {
  if (resume.index != 0) return false;
  // An agent that has yet to read its spool has said nothing.
  if (stop.run == 0 && supply.agent() == AgentState::alive) return never_coming;
  if (stop.run == 0) return !agent_has_said(supply, &Outstanding::lists_any, stop.next(), resume);
  return never_coming && resume.run == first_run_of(tenure_of(resume.run));
}

// The run's own agent has said that it is done with these entries, and not that it dropped them.
bool hole_was_saved(CameraRelease& track, const CameraFetcher& supply) {
  const CameraRelease::Outlook& outlook = track.outlook();
  const Position next = outlook.stop.next();
  if (!outlook.hole || outlook.hole->resume.run != next.run || track.dropped().contains(Range::of(next))) return false;
  return std::ranges::any_of(supply.holders(), [&](const CameraFetcher::Holder& holder) {
    return holder.presence && tenure_of(holder.presence->outstanding.before.run) == tenure_of(next.run) &&
           holder.presence->outstanding.rules_out(next, {next.run, next.index + 1});
  });
}

// Saved frames that have not expired, and that no store which answers has, are on an absent one.
bool awaits_only_copy(CameraRelease& track, const CameraFetcher& supply, const StorePoll::Answers& answers,
                      const GiveUpPolicy::Moment& moment) {
  if (answers.missing == 0 || next_has_expired(track, supply, answers.horizon)) return false;
  // The agent's word ends with the agent. But a store that has lost its disk stays catching up while another is away.
  // And two that went away since then may have both copies.
  const bool both_may_be_away =
      answers.missing >= kCopies && answers.missing_for < moment.cluster_now - last_time_of(track);
  const bool may_have_been_saved = (answers.catching_up > 0 || both_may_be_away) && track.outlook().hole &&
                                   !track.dropped().contains(Range::of(track.outlook().stop.next()));
  if (!may_have_been_saved && !hole_was_saved(track, supply)) return false;
  const bool history_will_end = !moment.show_has_ended || moment.hands_reach == ClusterTime{};
  return (moment.waits_for_history && history_will_end) || answers.absent_for < moment.limit;
}

GapReason reason_for_hole(CameraRelease& track, const CameraFetcher& supply, const StorePoll::Answers& answers) {
  return next_has_expired(track, supply, answers.horizon) ? GapReason::expired : GapReason::lost;
}

// Stores that have not heard the machine since they started do not know when it fell silent.
bool predates_stores(Duration silent_for, const StorePoll::Answers& answers) {
  return silent_for + kAdvanceInterval >= answers.longest_uptime;
}

// Beyond the usual time from one credit to the next.
Duration out_of_touch_for(const CameraFetcher& supply, MachineTime now) {
  MachineTime heard = now - kSilenceLimit;
  for (const CameraFetcher::Holder& holder : supply.holders()) {
    if (holder.presence) heard = std::max(heard, holder.store->caught_up_to());
  }
  return std::max(now - heard - 4 * kAdvanceInterval, 0ns);
}

// A still picture, or a hung encoder. The frames that were held back at its start come during it, so it counts from
// their capture.
bool is_paused(CameraRelease& track, const CameraFetcher& supply, Duration quiet, Duration age) {
  return !track.outlook().hole && !track.missing_end() && supply.agent() == AgentState::alive &&
         quiet > (age > kLongestPause ? kWidenAfter : kLongestPause) &&
         !next_is_in_backlog(supply, track.outlook().stop.next());
}

bool is_between_runs(const Progress& stop) { return stop.run == 0 || stop.ended; }

ClusterTime unknown_from(CameraRelease& track, const GiveUpPolicy::Moment& moment) {
  return std::max(last_time_of(track), moment.sealed);
}

size_t absent_members(const CameraFetcher& supply, const View& view) {
  return static_cast<size_t>(std::ranges::count_if(supply.holders(), [&](const CameraFetcher::Holder& holder) {
    const auto member = std::ranges::find(view.members, holder.store->address(), &Member::address);
    return !holder.store->up() && member != view.members.end() && member->state == MemberState::absent;
  }));
}

// An agent claims each run at three stores, so two that have listened all along know of it though two others do not
// answer. But unless the conductor misses one of those too, it may be we who are cut off from the agent.
// And two that a recorder has seen go may be saving a machine that began on their side of a partition.
bool no_run_was_claimed(CameraRelease& track, const CameraFetcher& supply, const StorePoll::Answers& answers,
                        const GiveUpPolicy::Moment& moment) {
  const auto was_reached = [](const CameraFetcher::Holder& holder) { return holder.store->connection() > 0; };
  const bool may_be_split = moment.waits_for_history && std::ranges::all_of(supply.holders(), was_reached);
  return !track.outlook().hole && supply.newest_run() <= track.outlook().stop.run && answers.given >= kCopies &&
         absent_members(supply, *moment.view) > 0 && answers.catching_up == 0 && answers.missing < kCandidates &&
         answers.missing_for > (may_be_split ? kLeastHistory : kWidenAfter) &&
         answers.shortest_uptime > moment.cluster_now - unknown_from(track, moment);
}

// Stores know the runs that they have overwritten only until they restart.
bool may_have_forgotten_runs(CameraRelease& track, const CameraFetcher& supply, const StorePoll::Answers& answers,
                             const GiveUpPolicy::Moment& moment) {
  const ClusterTime from = unknown_from(track, moment);
  const auto started_since = [&](const CameraFetcher::Holder& holder) {
    return holder.listening_since > moment.now - (moment.cluster_now - from);
  };
  const auto restarted = static_cast<size_t>(std::ranges::count_if(supply.holders(), started_since));
  return from < answers.horizon && restarted >= std::min(kCopies, supply.holders().size());
}

// How far the rings reached when they were last read, if this camera was running then.
std::optional<ClusterTime> stop_of_all_stores(CameraRelease& track, const CameraFetcher& supply) {
  if (supply.agent() != AgentState::unknown || is_between_runs(track.outlook().stop)) return std::nullopt;
  ClusterTime found_until{};
  for (const CameraFetcher::Holder& holder : supply.holders()) {
    if (holder.presence)
      found_until = std::max(found_until, ClusterTime(Duration(holder.presence->found_until_ns.value)));
  }
  const ClusterTime last_time = track.outlook().stop.last_time;
  const bool was_running = found_until - kEncoderAllowance < last_time && last_time < found_until + kHorizonSlack;
  return was_running ? std::optional(found_until) : std::nullopt;
}

// A camera that is off the air may begin a run at any moment, and on a silent machine nobody would hear of it.
ClusterTime idle_through(const CameraRelease& track, const CameraFetcher& supply, const StorePoll::Answers& answers,
                         const GiveUpPolicy::Moment& moment) {
  const auto before_now = [&](Duration span) { return rewound(*moment.view, moment.cluster_now, span); };
  const ClusterTime if_heard = before_now(kEncoderAllowance + out_of_touch_for(supply, moment.now));
  const auto silence = supply.silence(moment.now);
  if (!silence) return if_heard;
  const Duration silent_for = moment.now - silence->since;
  // An output that keeps unaligned frames gets them anyway, so it waits only while they could be aligned.
  Duration wait =
      silence->of_its_own && !track.keeps_unaligned() ? moment.limit : std::min(moment.limit, kLeastHistory);
  // If nobody knows where the camera is, the machine is most likely another's, unless the stores have just forgotten.
  const bool forgotten = predates_stores(silent_for, answers);
  if (!silence->of_its_own && !moment.waits_for_history && (!forgotten || track.keeps_unaligned())) wait = 0ns;
  // Stores tell of one machine's silence at a time, so only their word ends the wait for any machine.
  if (silent_for > wait && (silence->of_its_own || wait < kLeastHistory)) return if_heard;
  // A machine that has not called since was most likely switched off, so a replay gives what had been saved by then.
  const ClusterTime last_heard = forgotten && silent_for <= wait
                                     ? moment.saved_before_restart + kHorizonSlack
                                     : before_now(kEncoderAllowance + std::min(silent_for, wait));
  return std::min(std::max(answers.at_risk, last_heard), if_heard);
}

}  // namespace

// An output that keeps unaligned frames can move on in time, and leave the hole open. If the machine is silent, the
// entries behind the hole must not wait for it.
bool GiveUpPolicy::keeps_hole(CameraRelease& track, const CameraFetcher& supply) const {
  const std::optional<CameraRelease::Hole>& hole = track.outlook().hole;
  return hole && track.keeps_unaligned() && !never_coming_ && !awaits_displaced_ && !track.hand_is_filling_up() &&
         (supply.agent() == AgentState::alive || !hole->followed);
}

void GiveUpPolicy::forfeit_through(ClusterTime time, bool expired, CameraRelease& track,
                                   const CameraFetcher& supply) const {
  track.note_forfeited_through(time, expired);
  for (const CameraFetcher::Holder& holder : supply.holders()) {
    if (!holder.presence) continue;
    for (const Range& range : holder.presence->outstanding.ranges) track.note_unsaved(range);
  }
  move_on_through(time, expired, track, supply);
}

// No further than the hole, if there is one: the stores have what follows it.
void GiveUpPolicy::move_on_through(ClusterTime time, bool expired, CameraRelease& track,
                                   const CameraFetcher& supply) const {
  const std::optional<CameraRelease::Hole> hole = track.outlook().hole;
  if (hole && hole->due <= time + (expired ? kHorizonSlack : 0s) && !keeps_hole(track, supply)) {
    track.give_up_before(hole->resume, expired ? GapReason::expired : GapReason::late);
  } else {
    track.give_up_through(time);
  }
}

// However old its last frame is, a camera gets the whole wait when a run begins, and while its agent is silent: that
// one may be cut off with a backlog. An agent that comes and goes with nothing to show for it gets the wait only once.
void GiveUpPolicy::watch_agent(CameraRelease& track, const CameraFetcher& supply, MachineTime now) {
  const ClusterTime watermark = track.outlook().watermark;
  if (newest_run_ && *newest_run_ < supply.newest_run()) {
    run_began_at_ = now;
    abandoned_ = false;
    track.wait_again();
  }
  if (newest_run_ || supply.heard_enough()) newest_run_ = supply.newest_run();
  const AgentState agent = supply.agent();
  // We may have missed the machine's silence, and it asks for the name before it can tell of its run. If it was the
  // stores that stood still, they have yet to hear it ask.
  if (newest_run_ && out_of_touch_for(supply, now) > kWidenAfter) out_of_touch_at_ = now;
  back_at_ = std::max(back_at_, out_of_touch_at_);
  watch_asking(supply, now);
  if (agent == AgentState::unknown) return;
  const AgentState before = std::exchange(last_known_agent_, agent);
  if (agent != AgentState::silent) {
    if (std::exchange(fell_silent_at_, std::nullopt)) last_news_ = now;
    if (before == AgentState::silent) {
      back_at_ = now;
      track.wait_again();
    }
  } else if (before == AgentState::alive && std::exchange(watermark_when_lost_, watermark) != watermark) {
    fell_silent_at_ = now;
    abandoned_ = false;
  }
}

// Frames that wait for the name get their run just after it is granted. But an agent with no clock may ask for ever.
void GiveUpPolicy::watch_asking(const CameraFetcher& supply, MachineTime now) {
  if (std::ranges::none_of(supply.holders(), is_only_asked)) {
    if (now > run_is_due_by_) asking_since_.reset();
    return;
  }
  if (!asking_since_) asking_since_ = now;
  run_is_due_by_ = std::min(now + kWidenAfter, *asking_since_ + kAbsenceWait);
}

void GiveUpPolicy::watch_displaced(CameraRelease& track, const CameraFetcher& supply, const Moment& moment) {
  const bool may_send = displaced_machine_may_send(track, supply, moment);
  awaits_displaced_ = may_send && (waits_for_machines_ || moment.now - last_news_ < kQuietWait);
  const CameraRelease::Outlook& outlook = track.outlook();
  if (may_send && outlook.hole && tenure_of(outlook.hole->resume.run) > tenure_of(outlook.stop.run))
    takeover_ = {tenure_of(outlook.hole->resume.run), outlook.hole->due};
}

// That loses nothing only if it keeps unaligned frames: its place in the log stays where the backlog will begin.
bool GiveUpPolicy::passes_silent_machine(CameraRelease& track, const CameraFetcher& supply, const Moment& moment) {
  if (waits_for_machines_ || !track.keeps_unaligned() || !moment.everyone_is_asked) return false;
  const std::optional<CameraFetcher::Silence> silence = supply.silence(moment.now);
  if (!silence || !silence->of_its_own || supply.agent() == AgentState::alive) return false;
  if (track.outlook().hole && !keeps_hole(track, supply)) return false;
  has_passed_silent_machine_ = true;
  track.give_up_through(rewound(*moment.view, moment.cluster_now, kEncoderAllowance));
  return true;
}

// An output that has heard of the machine has outlived that stop, and the machine may have too.
bool GiveUpPolicy::passes_stop_of_stores(CameraRelease& track, const CameraFetcher& supply, const Moment& moment) {
  const bool came_afterwards = moment.is_replay && last_known_agent_ == AgentState::unknown;
  const std::optional<ClusterTime> stopped_at = came_afterwards ? stop_of_all_stores(track, supply) : std::nullopt;
  went_down_with_stores_ = stopped_at.has_value();
  if (!stopped_at) return false;
  const ClusterTime saved_then = std::min(moment.hands_reach, *stopped_at + kHorizonSlack);
  if (track.outlook().watermark >= saved_then) return false;
  move_on_through(saved_then, false, track, supply);
  return true;
}

bool GiveUpPolicy::would_displace_spare(const EntryHeader& header) {
  if (tenure_of(header.run) >= takeover_.tenure ||
      header.bundle_time + header.bundle_size * header.rate.period() <= takeover_.from)
    return false;
  const Position start{header.run, header.bundle_first()};
  overlap_ = tenure_of(overlap_.run) == tenure_of(header.run) ? std::min(overlap_, start) : start;
  return true;
}

bool GiveUpPolicy::has_long_waited(MachineTime now) const {
  return stuck_at_ && now - std::max(stuck_since_, last_news_) > kQuietWait;
}

Duration GiveUpPolicy::quiet_for(const StorePoll::Answers& answers, MachineTime now) const {
  return std::min(now - last_news_, answers.settled_for);
}

bool GiveUpPolicy::shows_no_life(const CameraFetcher& supply, const StorePoll::Answers& answers,
                                 const Moment& moment) const {
  const std::optional<MachineTime> renewed_at = std::max(run_began_at_, fell_silent_at_);
  if (renewed_at && moment.now - *renewed_at <= moment.limit) return false;
  // Reading a dead agent's last frames from history is no sign of life.
  return (supply.agent() == AgentState::alive ? quiet_for(answers, moment.now) : answers.settled_for) > kQuietWait;
}

GiveUpPolicy::Outcome GiveUpPolicy::review(CameraRelease& track, CameraFetcher& supply, const Moment& moment) {
  watch_agent(track, supply, moment.now);
  track.note_overlap(overlap_);
  const CameraRelease::Outlook outlook = track.outlook();
  const auto on_offer = supply.first_on_offer();
  const std::optional<Position> missing_until = outlook.hole ? outlook.hole->resume : track.missing_end();
  // Stores offer nothing beyond the credit, so one that lacks the log's end says nothing of the others until then.
  const bool was_gone_past = outlook.hole ? outlook.hole->due <= outlook.watermark
                                          : missing_until && outlook.stop.last_time < moment.asked_until;
  // Quiet counts from a camera's last entry, not from its turn to be waited for, or dead cameras' waits would add up.
  const bool keeps_up = outlook.watermark >= moment.asked_until && !was_gone_past;
  if (std::exchange(deliveries_, supply.deliveries()) != supply.deliveries() || keeps_up) last_news_ = moment.now;
  if (outlook.release || keeps_up || (on_offer && (!outlook.hole || *on_offer < outlook.hole->resume))) {
    if (outlook.release || on_offer) stuck_at_.reset();
    return Outcome::waiting;
  }
  const Position next = outlook.stop.next();
  // A backlog that is coming in keeps starting the poll afresh, and the history does not wait for that.
  const ClusterTime at_risk = supply.history_edge(&ReaderLink::at_risk, moment.now, moment.cluster_now);
  if (outlook.watermark < at_risk && next_is_in_backlog(supply, next) && moment.now - last_news_ < kWidenAfter) {
    never_coming_ = false;
    forfeit_through(at_risk, false, track, supply);
    return Outcome::gave_up;
  }
  if (std::exchange(stuck_at_, next) != next) {
    stuck_since_ = moment.now;
    age_when_stuck_ = moment.cluster_now - last_time_of(track);
    poll_.restart();
    abandoned_ = doubt_is_named_ = went_down_with_stores_ = false;
  }
  // A member that was gone before the output was opened holds no run from after that.
  const bool since_opening =
      is_between_runs(outlook.stop) && unknown_from(track, moment) + kOpeningDoubt >= moment.opened_at;
  StorePoll::Answers answers = poll_.collect(supply, moment.now, since_opening ? moment.view : nullptr);
  answers.at_risk = std::min(answers.at_risk, at_risk);
  answers.horizon =
      std::min(answers.horizon, supply.history_edge(&ReaderLink::horizon, moment.now, moment.cluster_now));
  // Stores that have restarted know of no agent until it calls again, or until they grant a new one its name.
  const bool stores_are_new = last_known_agent_ != AgentState::unknown
                                  ? answers.settled_for < kQuietWait
                                  : answers.given > 0 && answers.longest_uptime < kQuietWait;
  const bool agent_may_call = supply.agent() == AgentState::unknown && stores_are_new;
  // What the agent has saved since the stores answered is not in their answers.
  watch_displaced(track, supply, moment);
  const bool never_coming =
      missing_until && !awaits_displaced_ && agent_will_not_send(supply, next, *missing_until, agent_may_call);
  if (!std::exchange(never_coming_, never_coming) && never_coming && stuck_since_ < moment.now) {
    poll_.restart();
    return Outcome::waiting;
  }

  return judge_answers(track, supply, answers, moment, agent_may_call);
}

// A whole run may be on an absent store, if another has lost its disk. If two sound stores have no trace of one, there
// is most likely none, and somebody is waiting for a replay.
bool GiveUpPolicy::goes_on_in_doubt(CameraRelease& track, const CameraFetcher& supply,
                                    const StorePoll::Answers& answers, const Moment& moment) {
  const bool has_trace = !track.outlook().hole && supply.newest_run() > track.outlook().stop.run;
  if (!moment.is_replay || has_trace || answers.given - answers.catching_up < kCopies) return false;
  if (answers.missing != 1 || answers.missing_for < kAbsenceWait) return false;
  name_doubt(track);
  return true;
}

void GiveUpPolicy::name_doubt(CameraRelease& track) {
  if (!std::exchange(doubt_is_named_, true)) track.note_forgotten_runs();
}

std::optional<GiveUpPolicy::Outcome> GiveUpPolicy::judge_runs_between(CameraRelease& track, const CameraFetcher& supply,
                                                                      const StorePoll::Answers& answers,
                                                                      const Moment& moment, bool heard_enough) {
  const CameraRelease::Outlook outlook = track.outlook();
  // New members may be all of its usual stores, and have yet to be given its earlier runs.
  if (answers.catching_up > 0 && !moment.everyone_is_asked) return Outcome::ask_everyone;
  if (heard_enough && may_have_forgotten_runs(track, supply, answers, moment)) name_doubt(track);
  if (heard_enough && outlook.hole && no_run_between(supply, outlook.stop, outlook.hole->resume, never_coming_)) {
    track.give_up_before(outlook.hole->resume, reason_for_hole(track, supply, answers));
    return Outcome::gave_up;
  }
  return std::nullopt;
}

GiveUpPolicy::Outcome GiveUpPolicy::judge_answers(CameraRelease& track, const CameraFetcher& supply,
                                                  const StorePoll::Answers& answers, const Moment& moment,
                                                  bool agent_may_call) {
  const CameraRelease::Outlook outlook = track.outlook();
  // A saved frame has two copies, so one silent store hides nothing, unless another may have lost its own.
  const bool between_runs = is_between_runs(outlook.stop);
  const bool heard_enough = (answers.given > 0 && answers.missing <= (answers.catching_up > 0 ? 0 : 1) &&
                             answers.missing_for > kAdvanceInterval) ||
                            (between_runs && (no_run_was_claimed(track, supply, answers, moment) ||
                                              goes_on_in_doubt(track, supply, answers, moment)));
  if (const auto outcome =
          between_runs ? judge_runs_between(track, supply, answers, moment, heard_enough) : std::nullopt)
    return *outcome;
  // With no member in reach, no other camera gains by giving this one up.
  if (answers.given == 0 && moment.everyone_is_asked) return Outcome::waiting;
  // Several absent stores are waited for once, not once for each camera. While none answers, a camera that has long
  // been quiet may have come back.
  const Duration quiet = quiet_for(answers, moment.now);
  const Duration waited =
      answers.given > 0 ? std::max(quiet, answers.missing_for) : std::min(quiet, answers.absent_for);
  const bool must_move_on = outlook.watermark < answers.at_risk && answers.missing_for > kQuietWait;
  if (!heard_enough && waited < moment.limit && !must_move_on) return Outcome::waiting;
  // An agent that was paused or cut off ends the old run before it can tell of those that began meanwhile.
  const bool just_back =
      between_runs && ((back_at_ && moment.now - *back_at_ < kQuietWait) || moment.now < run_is_due_by_);
  if (!outlook.hole && just_back && outlook.watermark >= answers.at_risk) return Outcome::waiting;
  if (heard_enough && !abandoned_ && passes_silent_machine(track, supply, moment)) return Outcome::gave_up;
  const bool is_off_air =
      between_runs && heard_enough && !agent_may_call && off_air(supply, last_known_agent_, outlook.stop.run);
  if (outlook.hole ? abandoned_ && keeps_hole(track, supply) : (abandoned_ || is_off_air) && !track.missing_end()) {
    track.give_up_through(idle_through(track, supply, answers, moment));
    return Outcome::gave_up;
  }
  return judge_loss(track, supply, answers, moment);
}

GiveUpPolicy::Outcome GiveUpPolicy::judge_loss(CameraRelease& track, const CameraFetcher& supply,
                                               const StorePoll::Answers& answers, const Moment& moment) {
  const CameraRelease::Outlook outlook = track.outlook();
  const std::optional<CameraRelease::Hole>& hole = outlook.hole;
  const ClusterTime last_time = last_time_of(track);
  // Cluster time jumps at a new era, and that is no time spent waiting.
  const Duration age = std::min(moment.cluster_now - last_time, age_when_stuck_ + (moment.now - stuck_since_));
  const Duration quiet = quiet_for(answers, moment.now);
  const bool nobody_has_it =
      answers.absent_were_waited_for(age, moment.limit) && !awaits_only_copy(track, supply, answers, moment);

  const bool is_lost = (hole ? never_coming_ : supply.agent() == AgentState::released) && nobody_has_it;
  // Waiting any longer would cost the other cameras their frames, even if this one is slowly getting on.
  const bool history_runs_out = outlook.watermark < answers.at_risk;
  const bool overdue = age > moment.limit && nobody_has_it && shows_no_life(supply, answers, moment);
  const bool out_of_patience = overdue && !(moment.waits_for_history && may_yet_release(track, supply, moment.sealed));
  if (!moment.everyone_is_asked) {
    // An agent that our stores can hear, and that has left no hole, most likely just has a slow encoder.
    const Duration wait = !hole && supply.agent() == AgentState::alive ? kQuietWait : kWidenAfter;
    return is_lost || history_runs_out || overdue || quiet > wait ? Outcome::ask_everyone : Outcome::waiting;
  }

  if (nobody_has_it && passes_stop_of_stores(track, supply, moment)) return Outcome::gave_up;

  const bool overwritten = last_time < answers.horizon;
  const bool will_not_return = never_coming_ || (overwritten && supply.agent() != AgentState::alive);
  if (track.missing_end() && (out_of_patience || (nobody_has_it && will_not_return))) {
    track.give_up_end(overwritten ? GapReason::expired : GapReason::lost, supply.agent() == AgentState::released);
    return Outcome::gave_up;
  }
  // An output that keeps unaligned frames gets whatever comes later anyway.
  if (track.keeps_unaligned() && is_paused(track, supply, quiet, age)) {
    abandoned_ = true;
    return Outcome::gave_up;
  }
  return give_up(track, supply, answers, moment, {is_lost, history_runs_out, overdue, out_of_patience});
}

GiveUpPolicy::Outcome GiveUpPolicy::give_up(CameraRelease& track, const CameraFetcher& supply,
                                            const StorePoll::Answers& answers, const Moment& moment, Grounds grounds) {
  const auto [is_lost, history_runs_out, overdue, out_of_patience] = grounds;
  const CameraRelease::Outlook outlook = track.outlook();
  const std::optional<CameraRelease::Hole>& hole = outlook.hole;
  const bool expired = next_has_expired(track, supply, answers.horizon);
  const ClusterTime too_old = moment.cluster_now - moment.limit;
  const bool may_pass = hole && !keeps_hole(track, supply);
  if (may_pass && (is_lost || (out_of_patience && hole->due < too_old))) {
    track.give_up_before(hole->resume, reason_for_hole(track, supply, answers));
  } else if (!may_pass && (is_lost || out_of_patience)) {
    abandoned_ = true;
  } else if (history_runs_out) {
    forfeit_through(answers.at_risk, expired, track, supply);
  } else if (out_of_patience) {
    track.give_up_through(too_old);  // the hole's later frames have not been waited for
  } else if (overdue && moment.show_has_ended && outlook.watermark < moment.hands_reach) {
    move_on_through(moment.hands_reach, false, track, supply);  // no history will run out now
  } else {
    return Outcome::waiting;
  }
  return Outcome::gave_up;
}

}  // namespace framealign
