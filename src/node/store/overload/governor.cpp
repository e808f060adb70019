#include "node/store/overload/governor.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace framealign {
namespace {

constexpr Duration kReviewInterval = 100ms;
constexpr int kLeastSamples = 2;
constexpr int kSamplesOfShortTurns = 4;
constexpr double kSaturated = 0.03;  // of the time idle
constexpr double kLittleIdle = 0.1;

// A frame waits one turn to be read and another to be sent, and its reader may need time to fetch it.
constexpr int kSpareOverTurn = 4;
constexpr int kUsualSpareOverTurn = 20;  // cameras that are all but late must not cost the others more than they save
constexpr Duration kLongestTurn = 80ms;  // or peers would take the node for dead, and send everything again
constexpr int kSpareOverLine = 2;
constexpr Duration kLongestLine = 500ms;
constexpr Duration kLeastLimit = 24ms;
constexpr Duration kLookAhead = 200ms;  // until a decision has its effect
constexpr Duration kTimeToSettle = 300ms;
constexpr Duration kTimeToDrain = 1500ms;

// What can wait does so as soon as any backlog stands.
constexpr Duration kStandingBacklog = 20ms;
constexpr double kStandingPressure = 0.33;
constexpr double kPressureToPutOffSaving = 0.6;
constexpr double kSteepGrowth = 0.25;
constexpr Duration kIdleMemory = 700ms;
// It then tries saving again after this long with time to spare, which doubles each time that that was too soon.
constexpr Duration kLeastPutOff = 500ms;
constexpr Duration kMostPutOff = 4s;
constexpr Duration kTimeToProveRoom = 1500ms;
constexpr double kMostThatSavingCosts = 0.35;  // of the time
// Agents with backlogs send three times as much, so they are let in a few at a time while the node has time to spare.
constexpr double kBacklogsPerIdle = 0.25;
constexpr double kLeastIdleForBacklogs = 0.02;
// While cameras are left out, it keeps between these. Larger batches are cheaper, so it carries most with a backlog.
constexpr double kPressureToCut = 0.7;
constexpr double kUsualPressure = 0.45;
constexpr double kSlack = 0.05;  // of the streams: it takes none back for less

constexpr double kShareCut = 0.35;  // of the excess that one review finds, which is rough
constexpr double kMostCut = 0.5;
constexpr double kLeastGrowth = 0.01;
constexpr double kBoldness = 12;
constexpr double kWeightOfLatest = 0.35;
constexpr double kLeastRoom = 0.1;  // of all streams: if that is too much, they are not what the node is short for

Relief step(Relief relief, int by) { return static_cast<Relief>(static_cast<int>(relief) + by); }

// Streams are only a part of the work. Much idle time means that the shortage is over, and a cut soon mends an error.
double growth_for(double idle) { return idle / std::max(1 - idle, kSaturated) * (1 + (kBoldness * idle * idle)); }

}  // namespace

void Governor::Backlog::update(Duration standing, Duration longest_harmless, Duration elapsed) {
  const double latest = to_seconds(standing - std::exchange(length, standing)) / to_seconds(elapsed);
  recent_growth = (recent_growth + latest) / 2;
  growth = std::min(latest, recent_growth);
  limit = std::max(longest_harmless, kLeastLimit);
}

double Governor::Backlog::pressure() const {
  return (to_seconds(length) + (std::max(growth, 0.0) * to_seconds(kLookAhead))) / to_seconds(limit);
}

double Governor::Backlog::share_to_drain() const {
  return (to_seconds(length) - (kUsualPressure * to_seconds(limit))) / to_seconds(kTimeToDrain);
}

bool Governor::take_sample(Strain strain, bool frames_are_in_line, MachineTime now) {
  standing_ = std::min(standing_, strain.backlog);
  line_stood_ &= frames_are_in_line;
  idle_ = strain.idle;
  return ++samples_ >= kLeastSamples && now - reviewed_at_ >= kReviewInterval;
}

double Governor::idle_share(MachineTime now) const {
  return to_seconds(idle_ - idle_at_review_) / to_seconds(now - reviewed_at_);
}

bool Governor::is_calm(MachineTime now) const { return relief_ == Relief::none && !is_saturated(now) && !line_stood_; }

bool Governor::is_saturated(MachineTime now) const {
  return standing_ > 0ns && idle_share(now) <= (relief_ == Relief::none ? kSaturated : kLittleIdle);
}

void Governor::review(const Streams& streams, MachineTime now) {
  const Duration elapsed = now - reviewed_at_;
  const double idle = line_stood_ ? 0 : idle_share(now);
  recent_idle_ += (idle - recent_idle_) * kWeightOfLatest;
  lasting_idle_ += (idle - lasting_idle_) * std::min(to_seconds(elapsed) / to_seconds(kIdleMemory), 1.0);
  const double carried =
      static_cast<double>(streams.sent - std::exchange(sent_at_review_, streams.sent)) / to_seconds(elapsed);
  carried_ += (carried - carried_) * (relief_ == Relief::none ? 1 : kWeightOfLatest);
  // While it has time to spare, frames that are not in line wait for something else.
  const bool is_busy = is_saturated(now);
  const Duration harmless_turn =
      std::max(streams.least_to_spare / kSpareOverTurn, streams.usual_to_spare / kUsualSpareOverTurn);
  turns_.update(is_busy ? standing_ : 0ns, std::min(harmless_turn, kLongestTurn), elapsed);
  line_.update(std::max(is_busy ? streams.usual_wait : 0ns, line_stood_ ? streams.wait_in_line : 0ns),
               std::min(streams.usual_to_spare / kSpareOverLine, kLongestLine), elapsed);
  const Duration usual_turn = samples_ < kSamplesOfShortTurns ? elapsed / samples_ : 0ns;
  std::tie(reviewed_at_, idle_at_review_) = std::tie(now, idle_);
  std::tie(standing_, line_stood_, samples_) = std::tuple(Duration::max(), true, 0);

  const Backlog& worst = turns_.pressure() > line_.pressure() ? turns_ : line_;
  // The driver's backlog can be only a recorder's burst, which holds up no turn.
  const bool is_steep = worst.growth >= kSteepGrowth && (&worst == &line_ || usual_turn > worst.length / 2);
  steep_reviews_ = is_steep ? steep_reviews_ + 1 : 0;
  const Relief next = next_relief(worst, streams, now);
  adjust_backlogs(next, std::min(idle, recent_idle_));
  if (relief_ < Relief::saving && next >= Relief::saving)
    put_off_for_ = now < saves_from_ + kTimeToProveRoom ? std::min(2 * put_off_for_, kMostPutOff) : kLeastPutOff;
  if (next >= Relief::saving && (relief_ != Relief::saving || recent_idle_ < kLittleIdle))
    saves_from_ = now + put_off_for_;
  if (std::exchange(relief_, next) < next) tightened_at_ = now;
  if (relief_ == Relief::cameras) room_ = next_room(streams, std::min(idle, recent_idle_), elapsed);
}

Relief Governor::looser_relief(MachineTime now) const {
  const bool too_soon = relief_ == Relief::saving && now < saves_from_ && recent_idle_ < kMostThatSavingCosts;
  if (relief_ == Relief::none || too_soon) return relief_;
  return relief_ == Relief::backlogs && lasting_idle_ > kLittleIdle ? Relief::repair : step(relief_, -1);
}

// A stall looks like a steep rise for one review, so that takes it no further than the backlogs.
Relief Governor::next_relief(const Backlog& worst, const Streams& streams, MachineTime now) const {
  if (relief_ == Relief::cameras) return streams.admitted >= streams.wanted ? Relief::saving : relief_;
  const auto stands = [](const Backlog& backlog) {
    return backlog.length >= kStandingBacklog || backlog.length >= backlog.limit * kStandingPressure;
  };
  if (!stands(turns_) && !stands(line_)) return looser_relief(now);
  if (relief_ < Relief::backlogs) return worst.pressure() >= 1 ? Relief::backlogs : step(relief_, 1);
  // What it has just put off may be enough, once the work on hand is done.
  const bool is_steep = steep_reviews_ >= 2;
  const bool can_wait = now < tightened_at_ + kTimeToSettle && !is_steep && line_.pressure() < 1;
  if (worst.excess() <= 0 || can_wait) return relief_;
  if (relief_ == Relief::saving) return worst.pressure() >= 1 ? Relief::cameras : relief_;
  // A node that had time to spare a moment ago has only been held up, as by its host.
  const bool lasts = is_steep || lasting_idle_ <= kLittleIdle;
  return line_.pressure() >= kPressureToPutOffSaving || (lasts && turns_.pressure() >= 1) ? Relief::saving : relief_;
}

void Governor::adjust_backlogs(Relief next, double idle) {
  if (next >= Relief::backlogs) {
    share_of_backlogs_ = 0;
  } else if (next > relief_) {
    share_of_backlogs_ /= 2;
  } else {
    const double spare = std::max(idle - kLittleIdle, kLeastIdleForBacklogs);
    share_of_backlogs_ = std::min(share_of_backlogs_ + (kBacklogsPerIdle * spare), 1.0);
  }
}

// It keeps the same streams unless a backlog says otherwise, since each change can cost a GOP.
double Governor::next_room(const Streams& streams, double idle, Duration elapsed) const {
  const double least = std::max(kLeastRoom * streams.wanted, std::min(streams.admitted, streams.spared));
  // While frames wait in line, what it carries is all that it can, and the line fills each turn whatever is left out.
  const bool line_stands = line_.length > 0ns;
  const double fits = carried_ - (streams.flowing * line_.share_to_drain());
  double room = line_.pressure() >= kPressureToCut ? fits : std::numeric_limits<double>::infinity();
  if (turns_.pressure() >= (line_stands ? 1 : kPressureToCut)) {
    // Reviews are rare while turns are long, and each then says more.
    const double weight = std::min(kShareCut * to_seconds(elapsed) / to_seconds(kReviewInterval), 1.0);
    const double cut = std::min(weight * turns_.excess(), kMostCut);
    room = std::min(room, cut > 0 ? streams.flowing * (1 - cut) : streams.admitted);
  }
  if (std::isfinite(room)) return std::max(std::min(room, streams.admitted), least);
  const double base = std::max(streams.flowing, streams.wanted / 4);
  if (line_stands) return streams.admitted + std::max((fits - streams.admitted - (kSlack * base)) / 2, 0.0);
  if (turns_.pressure() >= kUsualPressure) return streams.admitted;
  // Those that await a keyframe cost nothing yet, so the idle time speaks only for what flows.
  return std::max(streams.admitted + (base * kLeastGrowth), streams.flowing + (base * growth_for(idle)));
}

}  // namespace framealign
