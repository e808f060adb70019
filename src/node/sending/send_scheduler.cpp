#include "node/sending/send_scheduler.h"

#include <algorithm>
#include <map>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kPollInterval = 3ms;
constexpr Duration kSlowestPoll = 20ms;  // of a link that has long been stuck

// How much of a link's traffic may wait unsent. A whole answer to a credit fits, so a calm link makes one write of it.
constexpr Duration kLiveWindow = 75ms;
constexpr Duration kPacedWindow = 50ms;
constexpr Duration kOtherWindow = 200ms;
constexpr Duration kYieldingWindow = 25ms;  // on a full wire, where whatever is queued takes turns with live frames
constexpr Duration kSlowLink = 100ms;
constexpr size_t kLeastWindow = size_t{128} << 10;
constexpr size_t kLargestWindow = size_t{8} << 20;
constexpr size_t kPaddingWindows = 4;  // in a live window, so that an urgent frame finds little padding ahead of it
static_assert(kSlowestPoll < kLiveWindow);

constexpr Duration kWireBurst = 15ms;  // outlasts a busy turn of the loop
constexpr Duration kMostDebt = 100ms;
constexpr int kWireOverTrickle = 30;  // recorders always get a trickle, since they too must go on after a failure

// A recorder that catches up could keep the cores busy for longer than a reader in haste can wait. The limit eases
// while it binds, so that recorders of any size keep up.
constexpr double kCpuShareBesideHaste = 0.3;
constexpr Duration kEasingTime = 10s;

constexpr Duration kQueued = 30ms;
static_assert(kQueued > WireEstimate::kReviewInterval, "links that are queued were busy ever since the last review");
constexpr Duration kNoQueue = 5ms;
constexpr double kRateOfFrames = 100e3;  // bytes a second
constexpr double kAmpleRoom = 1.5;
constexpr Duration kMeasuredLately = 250ms;
constexpr double kLittleToGiveWay = 0.1;

bool is_far(const LinkMeter& meter) { return meter.facts().least_round_trip >= kFarPath; }

// A far link that is still speeding up waits for its own round trips.
bool is_warming_up(const LinkMeter& meter) { return is_far(meter) && meter.facts().speeding_up; }

WireEstimate::NearLinks as_near_link(const LinkMeter& meter) {
  using enum WireEstimate::NearLinks;
  if (is_far(meter)) return none;
  return meter.whole_wait() > WireEstimate::kCommonQueue || meter.queue_time() > kQueued ? queued : clear;
}

// What the wire carries at least, if this is a lane whose trains meet no queue.
double room_shown_by(const LinkMeter& meter) {
  const LinkFacts& path = meter.facts();
  const bool is_clear = path.round_trip < path.least_round_trip + kNoQueue && meter.rate() > kRateOfFrames;
  return is_clear ? path.train_rate : 0;
}

bool awaits_first_trains(const LinkMeter& meter) {
  return meter.facts().carrier == LinkFacts::Carrier::lane && meter.facts().train_rate == 0 &&
         as_near_link(meter) == WireEstimate::NearLinks::clear;
}

// What the narrowest place on its path carries, if this is a near lane that has a queue.
std::optional<double> bottleneck_of(const LinkMeter& meter) {
  if (as_near_link(meter) != WireEstimate::NearLinks::queued || meter.facts().train_rate == 0) return std::nullopt;
  return meter.facts().train_rate;
}

void add_link(WireEstimate::Share& share, const LinkMeter& meter, bool outranked, double widest_clear) {
  share.all += meter.rate();
  // A full wire would hold up any other link that is about as wide.
  const bool is_singled_out = widest_clear > meter.rate() / 2;
  // A paced link queues for many reasons, and one that gives way could gain nothing from a lower allowance.
  const bool tells_of_wire = meter.pace() == 0 || (!outranked && !is_singled_out && !meter.held_by_pace() &&
                                                   meter.queue_time() > kPacedWindow);
  if (meter.queue_time() > kQueued && tells_of_wire && !is_warming_up(meter)) share.queued += meter.rate();
}

bool may_trickle(Precedence precedence) { return precedence >= Precedence::replay && !is_live(precedence); }

void occupy(MachineTime& free_at, Duration span, MachineTime now) {
  free_at = std::min(std::max(free_at, now - kWireBurst) + span, now + kMostDebt);
}

Duration median(std::vector<Duration>& waits) {
  if (waits.empty()) return 0ns;
  const auto middle = waits.begin() + (std::ssize(waits) - 1) / 2;
  std::ranges::nth_element(waits, middle);
  return *middle;
}

}  // namespace

SendScheduler::Flow::Flow(SendScheduler& scheduler, std::function<LinkFacts()> read_facts,
                          std::function<void()> send_more)
    : scheduler_(scheduler), read_facts_(std::move(read_facts)), send_more_(std::move(send_more)) {
  scheduler_.flows_.push_back(this);
}

SendScheduler::Flow::~Flow() {
  std::erase(scheduler_.flows_, this);
  std::erase(scheduler_.waiting_, this);
  std::ranges::replace(scheduler_.serving_, this, nullptr);
}

void SendScheduler::Flow::lead_to(const std::string& machine) {
  std::erase_if(scheduler_.machines_, [](const auto& each) { return each.second.use_count() == 1; });
  machine_ = scheduler_.machines_.try_emplace(machine, machine_).first->second;
}

bool SendScheduler::Flow::gives_way() const {
  return precedence_ < scheduler_.never_limited_ && scheduler_.wire_is_full(meter_.measured_at());
}

size_t SendScheduler::Flow::window() const {
  const auto bytes_in = [](Duration span, double rate) {
    return std::max(static_cast<size_t>(rate * to_seconds(span)), kLeastWindow / 4);
  };
  if (gives_way()) return bytes_in(kYieldingWindow, meter_.rate());
  if (meter_.pace() > 0) return bytes_in(kPacedWindow, meter_.pace());
  const size_t bytes = std::max(bytes_in(is_live(precedence_) ? kLiveWindow : kOtherWindow, meter_.rate()),
                                std::min(bytes_in(2 * kPollInterval, meter_.facts().train_rate), kLeastWindow * 4));
  // On a small link, the least window would hold a shed camera's frames in everyone's way for most of a second.
  if (is_live(precedence_) && meter_.whole_wait() > kSlowLink + meter_.facts().least_round_trip) return bytes;
  // Finding out in steps how much a link takes would use up all the time that a burst of keyframes has.
  if (in_haste_) return kLargestWindow;
  return std::clamp(std::max(bytes, drained_window_), kLeastWindow, kLargestWindow);
}

void SendScheduler::Flow::note_haste(bool in_haste, MachineTime now) {
  in_haste_ = in_haste;
  if (in_haste) scheduler_.haste_until_ = now + kMaxLiveAge;
}

void SendScheduler::Flow::measure(MachineTime now) {
  if (now >= meter_.measured_at() + kPollInterval) measure_afresh(now);
}

void SendScheduler::Flow::measure_afresh(MachineTime now) {
  const bool was_full_just_now = unsent_ >= window() && now < meter_.measured_at() + kSlowestPoll;
  const LinkFacts facts = read_facts_();
  drained_window_ = was_full_just_now && facts.unsent_bytes == 0 ? 2 * window() : drained_window_ / 2;
  meter_.measure(facts, now);
  unsent_ = meter_.facts().unsent_bytes;
}

bool SendScheduler::Flow::may_send(Precedence precedence, MachineTime now) {
  precedence_ = precedence_of_frames(precedence);
  const auto link_is_full = [&] {
    // Others' traffic may have made the queue that all links share, so only the allowance holds a link back for it.
    const Duration if_yielding = std::min(kQueued + scheduler_.common_wait_, LinkMeter::kOthersQueue);
    if (precedence != precedence_) {
      const size_t usual_window = in_haste_ ? std::min(window(), kLeastWindow) : window();
      return unsent_ + meter_.held_on_path(if_yielding) >= usual_window / kPaddingWindows;
    }
    if (meter_.facts().carrier == LinkFacts::Carrier::lane && !gives_way())
      return unsent_ >= window();  // it bounds its own queue on the path
    return unsent_ + meter_.held_on_path(gives_way() ? if_yielding : LinkMeter::kOthersQueue) >= window();
  };
  if (link_is_full() || now > meter_.measured_at() + kLiveWindow) measure(now);
  if (link_is_full()) {
    scheduler_.wait(*this, precedence, now + std::min(meter_.queue_time() / 32, kSlowestPoll));
    return false;
  }
  const bool awaits_its_turn = now < scheduler_.loop_free_at_ || waiting_as_ != Precedence::none;
  const bool yields_to_haste =
      precedence_ < Precedence::expiring && scheduler_.has_reader_in_haste(now) && awaits_its_turn;
  if (yields_to_haste || (!is_live(precedence_) && !machine_->takes_more(now))) {
    yielded_at_ = now;
    scheduler_.wait(*this, precedence, now);
    return false;
  }
  // Frames that leave one by one make no trains, so a lane that was held from its start could never show room.
  const bool goes_untried = is_live(precedence) && precedence == precedence_ && awaits_first_trains(meter_);
  if (!goes_untried && !scheduler_.wire_takes(precedence, now)) {
    if (precedence_ < scheduler_.never_limited_) yielded_at_ = now;
    scheduler_.wait(*this, precedence, now);
    return false;
  }
  last_sent_ = now;
  return true;
}

void SendScheduler::Flow::note_sent(size_t bytes, MachineTime now) {
  meter_.note_sent(bytes, now);
  unsent_ += bytes;
  const Duration on_the_wire = from_seconds(static_cast<double>(bytes) / scheduler_.wire_.rate());
  occupy(scheduler_.wire_free_at_, on_the_wire, now);
  if (!is_live(precedence_) && scheduler_.has_reader_in_haste(now)) {
    const double seconds = static_cast<double>(bytes) * scheduler_.host_.strain().seconds_per_byte;
    scheduler_.loop_free_at_ = std::max(scheduler_.loop_free_at_, now - kPollInterval) +
                               from_seconds(seconds / (kCpuShareBesideHaste * scheduler_.easing_));
  }
  if (may_trickle(precedence_)) occupy(scheduler_.trickle_free_at_, kWireOverTrickle * on_the_wire, now);
  if (!is_live(precedence_)) machine_->note_sent(bytes, now);
}

SendScheduler::SendScheduler(Host& host)
    : host_(host),
      wire_free_at_(host.now()),
      trickle_free_at_(host.now()),
      reviewed_at_(host.now()),
      serve_timer_(host.make_timer([this] { serve_waiting(); })),
      reviewer_(host, WireEstimate::kReviewInterval, [this] { review(); }) {}

bool SendScheduler::wire_takes(Precedence precedence, MachineTime now) {
  if (precedence >= never_limited_) return true;
  const bool is_in_the_way =
      is_live(precedence) ? top_is_crowded_out_ && precedence_of_frames(precedence) < never_limited_ : live_is_behind_;
  const bool in_turn = precedence > first_in_line_ && !is_in_the_way;
  if (in_turn && wire_free_at_ <= now) return true;
  // Padding is what would show that the wire has grown, so only a queue makes it wait for the estimate.
  if (precedence_of_frames(precedence) >= never_limited_ && !wire_.full_now()) return true;
  if (may_trickle(precedence) && trickle_free_at_ <= now) return true;
  limited_ = true;
  first_in_line_ = std::max(first_in_line_, precedence);
  return false;
}

void SendScheduler::wait(Flow& flow, Precedence precedence, MachineTime until) {
  if (flow.waiting_as_ == Precedence::none) {
    if (waiting_.empty()) serve_timer_->set(host_.now() + kPollInterval);
    waiting_.push_back(&flow);
  }
  flow.waiting_as_ = std::max(flow.waiting_as_, precedence);
  flow.next_try_ = until;
}

void SendScheduler::serve_waiting() {
  const MachineTime now = host_.now();
  first_in_line_ = Precedence::none;
  serving_.swap(waiting_);
  std::ranges::stable_sort(serving_, [](const Flow* one, const Flow* other) {
    return std::pair(other->waiting_as_, one->last_sent_) < std::pair(one->waiting_as_, other->last_sent_);
  });
  for (Flow* flow : serving_) {
    if (flow == nullptr) continue;
    const Precedence precedence = std::exchange(flow->waiting_as_, Precedence::none);
    if (now < flow->next_try_) {
      wait(*flow, precedence, flow->next_try_);
    } else {
      flow->send_more_();
    }
  }
  serving_.clear();
}

// What all links have delivered since the last review, in bytes a second. A calm node saves the system calls.
double SendScheduler::measure_together(MachineTime now) {
  const Duration elapsed = now - std::exchange(reviewed_at_, now);
  uint64_t delivered = 0;
  for (Flow* flow : flows_) {
    const std::optional<uint64_t> before = std::exchange(flow->delivered_at_review_, std::nullopt);
    if (!wire_.full_lately(now) || (flow->meter_.rate() == 0 && flow->unsent_ == 0)) continue;
    flow->measure_afresh(now);
    flow->delivered_at_review_ = flow->meter_.delivered();
    delivered += flow->meter_.delivered() - before.value_or(flow->meter_.delivered());
  }
  return static_cast<double>(delivered) / to_seconds(std::max(elapsed, kPollInterval));
}

// The highest precedence that has little traffic below it to take room from.
Precedence SendScheduler::find_contested(double all) const {
  const MachineTime now = host_.now();
  if (!wire_.full_lately(now)) return Precedence::expiring;
  std::map<Precedence, double> rates;
  for (const Flow* flow : flows_) rates[flow->precedence_] += flow->meter_.rate();
  double below = 0;
  for (const auto& [precedence, rate] : rates) {
    below += rate;
    if (below > kLittleToGiveWay * all) return std::max(precedence, Precedence::expiring);
  }
  return Precedence::expiring;
}

// A link takes no more of the allowance than leaves it, so where the wire is shared evenly, others would have the rest.
// Once the wire is no longer kept busy, what holds that link up is its own.
bool SendScheduler::is_top_crowded_out(double latest_rate, MachineTime now) const {
  return wire_.full_lately(now) && latest_rate >= wire_.rate() && std::ranges::any_of(flows_, [&](const Flow* flow) {
           const LinkMeter& meter = flow->meter_;
           return flow->precedence_ == never_limited_ && now <= meter.measured_at() + kMeasuredLately &&
                  !meter.held_by_pace() && meter.queue_time() > kPacedWindow;
         });
}

double SendScheduler::widest_clear_link(MachineTime now) const {
  double rate = 0;
  for (const Flow* flow : flows_) {
    const LinkMeter& meter = flow->meter_;
    if (now <= meter.measured_at() + kMeasuredLately && as_near_link(meter) == WireEstimate::NearLinks::clear)
      rate = std::max(rate, meter.rate());
  }
  return rate;
}

void SendScheduler::measure_machines(MachineTime now) {
  for (Flow* flow : flows_) flow->machine_->recorders_rate = 0;
  for (Flow* flow : flows_) {
    if (!is_live(flow->precedence_) && now <= flow->meter_.measured_at() + kMeasuredLately &&
        now <= flow->last_sent_ + kMaxLiveAge)
      flow->machine_->recorders_rate += flow->meter_.rate();
  }
}

void SendScheduler::review() {
  const MachineTime now = host_.now();
  measure_machines(now);
  const double step = 1 + (to_seconds(WireEstimate::kReviewInterval) / to_seconds(kEasingTime));
  easing_ = now < loop_free_at_ + kPollInterval ? easing_ * step : std::max(easing_ / step, 1.0);
  WireEstimate::Traffic traffic{.latest_rate = measure_together(now), .limited = std::exchange(limited_, false)};
  std::vector<Duration> waits;
  double room = 0;
  std::optional<double> widest_bottleneck;
  const double widest_clear = widest_clear_link(now);
  const Precedence highest = std::exchange(never_limited_, Precedence::least_live);
  for (const Flow* flow : flows_) {
    if (now > flow->meter_.measured_at() + kMeasuredLately) continue;
    add_link(traffic.links, flow->meter_, flow->precedence_ < highest, widest_clear);
    room = std::max(room, room_shown_by(flow->meter_));
    widest_bottleneck = std::max(widest_bottleneck, bottleneck_of(flow->meter_));
    traffic.near = std::max(traffic.near, as_near_link(flow->meter_));
    if (flow->meter_.rate() > 0 && !flow->meter_.held_by_pace() && !is_warming_up(flow->meter_))
      waits.push_back(flow->meter_.whole_wait());
    if (!is_live(flow->precedence_)) continue;
    add_link(traffic.live, flow->meter_, flow->precedence_ < highest, widest_clear);
    never_limited_ = std::max(never_limited_, flow->precedence_);
  }
  if (room > kAmpleRoom * traffic.links.all) {
    traffic.near = WireEstimate::NearLinks::clear;
    // Room alone may be a shaper's burst, which the allowance has left unused.
    traffic.queue_is_elsewhere = widest_bottleneck && room > kAmpleRoom * *widest_bottleneck;
  }
  traffic.common_wait = common_wait_ = median(waits);
  live_is_behind_ = traffic.live_is_behind();
  contested_up_to_ = find_contested(traffic.links.all);
  const double before = wire_.rate();
  wire_.review(traffic, now);
  top_is_crowded_out_ = is_top_crowded_out(traffic.latest_rate, now);
  if (wire_.rate() < before) host_.count("wire_was_full");
  if (waiting_.empty()) first_in_line_ = Precedence::none;
}

}  // namespace framealign
