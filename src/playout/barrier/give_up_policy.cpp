#include "playout/barrier/give_up_policy.h"

#include <algorithm>

#include "cluster/links/placement.h"
#include "playout/barrier/timing.h"

namespace framealign {
namespace {

constexpr Duration kAbsenceWait = 10s;   // for one store, which seldom holds an only copy
constexpr Duration kOnlyCopyWait = 30s;  // if another has restarted, and so may have lost its own
constexpr Duration kQuietWait = 5s;      // agents reconnect sooner than this
constexpr Duration kWidenAfter = 1s;
constexpr Duration kHorizonSlack = 1s;  // from the last frame overwritten to the first one kept

// A hole that ends inside the present agent's tenure may be that agent's backlog.
bool nobody_can_fill(const CameraRelease::Hole& hole, const CameraFetcher& supply) {
  const uint64_t tenure = tenure_of(hole.resume.run);
  return supply.agent() == AgentState::released || tenure_of(supply.newest_run()) > tenure ||
         hole.resume == Position{first_run_of(tenure), 0};
}

bool off_air(const CameraFetcher& supply, RunId last_run) {
  const AgentState agent = supply.agent();
  return agent != AgentState::silent && (agent != AgentState::alive || supply.newest_run() <= last_run);
}

ClusterTime last_time_of(CameraRelease& track) {
  return std::max(track.outlook().stop.last_time, track.state().windows.front().from);
}

bool no_run_between(RunId stopped, Position resume) {
  return resume.index == 0 && (stopped == 0 || resume.run == first_run_of(tenure_of(resume.run)));
}

// No further than the hole, if there is one: the stores have what follows it.
void forfeit_through(ClusterTime time, ClusterTime horizon, CameraRelease& track) {
  if (last_time_of(track) < horizon) track.note_expired_through(time);
  const std::optional<CameraRelease::Hole> hole = track.outlook().hole;
  if (hole && hole->due <= time) {
    track.give_up_before(hole->resume, GapReason::late);
  } else {
    track.give_up_through(time);
  }
}

}  // namespace

bool GiveUpPolicy::Answers::absent_were_waited_for(Duration age) const {
  // Once every node has restarted, those that joined are not even listed until they return.
  if (given > 0 && longest_uptime < (given + missing < kCopies ? kOnlyCopyWait : kAbsenceWait)) return false;
  return missing == 0 || absent_for > (shortest_uptime < age ? kOnlyCopyWait : kAbsenceWait);
}

GiveUpPolicy::Answers GiveUpPolicy::collect_answers(const CameraFetcher& supply, MachineTime now) {
  Answers answers{.missing_for = Duration::max(), .absent_for = Duration::max()};
  std::vector<MachineTime> changes;
  questions_.resize(supply.holders().size());
  auto question = questions_.begin();
  for (const CameraFetcher::Holder& holder : supply.holders()) {
    const ReaderLink& store = *holder.store;
    if (question->store != &store || question->connection != store.connection()) {
      const MachineTime since = question->store == &store ? question->open_since.value_or(now) : now;
      *question = {&store, store.connection(), store.asked() + 1, since};
    }
    if (holder.presence && store.answered() >= question->advance) {
      ++answers.given;
      answers.catching_up += holder.presence->catching_up.value != 0 ? 1 : 0;
      answers.horizon = std::max(answers.horizon, store.horizon());
      answers.at_risk = std::max(answers.at_risk, store.at_risk());
      const Duration uptime = holder.listening_since ? now - *holder.listening_since : Duration::max();
      answers.shortest_uptime = std::min(answers.shortest_uptime, uptime);
      answers.longest_uptime = std::max(answers.longest_uptime, uptime);
      changes.push_back(store.changed_at());
      question->open_since.reset();
    } else {
      ++answers.missing;
      const Duration missing_for = store.up() ? store.lag(now) : now - store.changed_at();
      answers.missing_for = std::min(answers.missing_for, missing_for);
      answers.absent_for =
          std::min(answers.absent_for, std::max(missing_for, now - question->open_since.value_or(now)));
    }
    ++question;
  }
  // Agents need time to find stores that have just returned, but one that keeps returning must not hold us for good.
  std::ranges::sort(changes);
  if (changes.size() > kCopies) changes.pop_back();
  answers.settled_for = now - (changes.empty() ? last_news_ : changes.back());
  answers.quiet_for = std::min(now - last_news_, answers.settled_for);
  // Reading a dead agent's last frames from history is no sign of life.
  answers.lifeless_for = supply.agent() == AgentState::alive ? answers.quiet_for : answers.settled_for;
  return answers;
}

// However long a camera has been silent, a run that begins gets the whole wait.
void GiveUpPolicy::watch_for_new_run(const CameraFetcher& supply, MachineTime now) {
  if (newest_run_ && *newest_run_ < supply.newest_run()) {
    run_began_ = now;
    abandoned_ = false;
  }
  if (newest_run_ || supply.heard_enough()) newest_run_ = supply.newest_run();
}

// So does an agent that is cut off: it may have a backlog, or a camera that comes back on air meanwhile. One that comes
// and goes with nothing to show for it gets the wait only for its first silence.
void GiveUpPolicy::watch_agent(const CameraFetcher& supply, ClusterTime watermark, MachineTime now) {
  const AgentState agent = supply.agent();
  if (agent == AgentState::unknown) return;
  const AgentState before = std::exchange(last_known_agent_, agent);
  if (before == AgentState::silent && agent != AgentState::silent && agent_lost_at_) last_news_ = now;
  if (before != AgentState::alive || agent != AgentState::silent) return;
  if (std::exchange(watermark_when_lost_, watermark) == watermark) return agent_lost_at_.reset();
  agent_lost_at_ = now;
  abandoned_ = false;
}

GiveUpPolicy::Outcome GiveUpPolicy::review(CameraRelease& track, CameraFetcher& supply, const Moment& moment) {
  const CameraRelease::Outlook outlook = track.outlook();
  const auto on_offer = supply.first_on_offer();
  watch_for_new_run(supply, moment.now);
  watch_agent(supply, outlook.watermark, moment.now);
  // Quiet counts from a camera's last entry, not from its turn to be waited for, or dead cameras' waits would add up.
  const bool keeps_up = outlook.watermark >= moment.asked_until;
  if (std::exchange(deliveries_, supply.deliveries()) != supply.deliveries() || keeps_up) last_news_ = moment.now;
  if (outlook.release || keeps_up || (on_offer && (!outlook.hole || *on_offer < outlook.hole->resume))) {
    if (outlook.release || on_offer) stuck_at_.reset();
    return Outcome::waiting;
  }
  if (stuck_at_ != outlook.stop.next()) {
    stuck_at_ = outlook.stop.next();
    stuck_since_ = moment.now;
    age_when_stuck_ = moment.cluster_now - last_time_of(track);
    questions_.clear();
    abandoned_ = false;
  }
  const Answers answers = collect_answers(supply, moment.now);

  // A saved frame has two copies, so one silent store hides nothing, unless another may have lost its own.
  const bool between_runs = outlook.stop.run == 0 || outlook.stop.ended;
  const bool heard_enough = answers.given > 0 && answers.missing <= (answers.catching_up > 0 ? 0 : 1) &&
                            answers.missing_for > kAdvanceInterval;
  if (between_runs && heard_enough && outlook.hole && no_run_between(outlook.stop.run, outlook.hole->resume)) {
    track.give_up_before(outlook.hole->resume, GapReason::lost);
    return Outcome::gave_up;
  }
  // Stores that have restarted know of no agent until it calls again.
  const bool agent_may_call = last_known_agent_ != AgentState::unknown && supply.agent() == AgentState::unknown &&
                              answers.settled_for < kQuietWait;
  const bool is_off_air = between_runs && heard_enough && !agent_may_call && off_air(supply, outlook.stop.run);
  // With no member in reach, no other camera gains by giving this one up.
  if (answers.given == 0 && moment.everyone_is_asked) return Outcome::waiting;
  // Several absent stores are waited for once, not once for each camera. While none answers, a camera that has long
  // been quiet may have come back.
  const Duration waited = answers.given > 0 ? std::max(answers.quiet_for, answers.missing_for)
                                            : std::min(answers.quiet_for, answers.absent_for);
  if (!heard_enough && waited < moment.limit) return Outcome::waiting;
  if (!outlook.hole && (abandoned_ || is_off_air)) {
    track.give_up_through(moment.cluster_now - kEncoderAllowance);
    return Outcome::gave_up;
  }
  return judge_loss(track, supply, answers, moment);
}

GiveUpPolicy::Outcome GiveUpPolicy::judge_loss(CameraRelease& track, const CameraFetcher& supply,
                                               const Answers& answers, const Moment& moment) {
  const CameraRelease::Outlook outlook = track.outlook();
  const std::optional<CameraRelease::Hole>& hole = outlook.hole;
  const ClusterTime last_time = last_time_of(track);
  // Cluster time jumps at a new era, and that is no time spent waiting.
  const Duration age = std::min(moment.cluster_now - last_time, age_when_stuck_ + (moment.now - stuck_since_));
  const bool absent_waited_for = answers.absent_were_waited_for(age);
  const RangeSet& dropped = track.dropped();

  const bool overflowed = hole && !dropped.empty() && dropped.ranges().back().limit() > outlook.stop.next() &&
                          dropped.ranges().back().limit() >= Position{hole->resume.run, hole->first_in_hand};
  // The rest of a hole that only begins behind the horizon may be a backlog that is still coming.
  const bool expired = hole && last_time < answers.horizon &&
                       (hole->due < answers.at_risk + kHorizonSlack || answers.quiet_for > kQuietWait);
  const bool never_coming = hole && nobody_can_fill(*hole, supply) && age > kQuietWait && absent_waited_for;
  const bool run_is_new = !hole && run_began_ && moment.now - *run_began_ < moment.limit;
  const bool agent_may_return =
      last_known_agent_ == AgentState::silent && agent_lost_at_ && moment.now - *agent_lost_at_ < moment.limit;
  const bool out_of_patience =
      age > moment.limit && !run_is_new && !agent_may_return && answers.lifeless_for > kQuietWait && absent_waited_for;
  // Waiting any longer would cost the other cameras their frames, even if this one is slowly getting on.
  const bool history_runs_out = outlook.watermark < answers.at_risk;

  if (!moment.everyone_is_asked) {
    const bool hopeless = overflowed || expired || never_coming || out_of_patience || history_runs_out;
    // An agent that our stores can hear, and that has left no hole, most likely just has a slow encoder.
    const Duration wait = !hole && supply.agent() == AgentState::alive ? kQuietWait : kWidenAfter;
    return hopeless || answers.quiet_for > wait ? Outcome::ask_everyone : Outcome::waiting;
  }
  const ClusterTime too_old = moment.cluster_now - moment.limit;
  if (overflowed || expired || never_coming || (hole && out_of_patience && hole->due < too_old)) {
    track.give_up_before(hole->resume, expired ? GapReason::expired : GapReason::lost);
  } else if (out_of_patience && !hole) {
    abandoned_ = true;
  } else if (history_runs_out) {
    forfeit_through(answers.at_risk, answers.horizon, track);
  } else if (out_of_patience) {
    track.give_up_through(too_old);  // the hole's later frames have not been waited for
  } else {
    return Outcome::waiting;
  }
  return Outcome::gave_up;
}

}  // namespace framealign
