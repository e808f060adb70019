#include "node/store/serve/live_sender.h"

#include <algorithm>

#include "base/core/limits.h"
#include "node/store/serve/subscription.h"

namespace framealign {
namespace {

constexpr size_t kMaxQueuedEntries = size_t{1} << 18;
constexpr size_t kPaddingBytes = size_t{32} << 10;
constexpr Duration kNoticeDelay = 1ms;  // gathers the frames that arrive together
constexpr Duration kLeastHold = 4ms;
constexpr Duration kLongestHold = 25ms;
constexpr Duration kTimeToStandIn = 100ms;  // this and the next: what the other holder is left with after that
constexpr int kTripsToStandIn = 6;
// A round costs about the same however little it sends, so a store with many links makes fewer on the light ones
// (journal/what-a-link-costs.md).
constexpr size_t kFewLinks = 32;
constexpr Duration kThriftForEachLink = 2ms;  // beyond those
constexpr Duration kLongestThrift = 80ms;     // within the grace that a reader gives its source
constexpr int kSpareOverThrift = 3;
constexpr double kLightRoundBytes = 64e3;  // one call sends no more
constexpr Duration kLightRoundTime = 2ms;  // to cross its path
constexpr Duration kThriftStep = 5ms;      // rounds of all links begin at multiples of it, and share a wake-up
// TCP notices a loss by the packets that follow it, or else only after a long timeout.
constexpr Duration kPulseOnLossyLink = 15ms;
constexpr Duration kUsualHoldUp = 15ms;    // of a process that has CPU enough
constexpr int kTurnsToLeave = 4;           // for a frame that waits for its lane's report
constexpr Duration kLongestQueue = 150ms;  // of a link that is still moving
// A reader sheds for a lasting queue of 100 ms, which others' delay on the path must not amount to.
constexpr Duration kUntoldDelay = LinkMeter::kOthersQueue - 80ms;

}  // namespace

LiveSender::LiveSender(Host& host, LiveStore& store, Link& link, Owner& owner)
    : host_(host),
      store_(store),
      link_(link),
      owner_(owner),
      flow_(store.wires().toward(link), [this] { return link_.facts(); }, [this] { owner_.send_more(); }) {
  flow_.lead_to(Wires::peer_of(link).host);
}

void LiveSender::take_credit(const Advance& request) {
  if (request.pace != credit_.pace) {
    link_.limit_rate(request.pace > 0 ? std::optional(static_cast<double>(request.pace)) : std::nullopt);
    flow_.note_pace(static_cast<double>(request.pace));
  }
  credit_ = request;
  credit_.priority = link_.peer().allowed_priority(request.priority);
  credit_time_ = host_.now();
  flow_.machine().limit(static_cast<double>(request.recorders_pace), credit_time_);
  flow_.note_haste(request.in_haste(), credit_time_);
  store_.wires().note_reader(std::chrono::milliseconds(request.in_time_below), credit_time_);
  if (request.in_haste()) link_.read_promptly();
}

// On a link with a queue, a frame must also have time to get through it, and a late one would hold up timely ones.
ClusterTime LiveSender::too_late_before(MachineTime now) {
  if (queue_.empty()) return std::min(credit_.since, falling_due(now) - credit_.late_reach_ms * 1ms);
  return falling_due(now) + std::min(flow_.meter().queue_time(), kLongestQueue) +
         overrun_.lead(now - queue_.items().front().since, now);
}

bool LiveSender::batches(ClusterTime time, MachineTime now) {
  if (time >= batched_from_ && time - falling_due(catch_up_at_) > kUrgent) return true;
  const Duration to_spare = time - falling_due(now);
  if (to_spare <= kUrgent) return false;
  batched_from_ = std::min(batched_from_, time);
  catch_up_by(now + longest_batching(to_spare));
  return true;
}

// Each message that goes alone costs both ends a packet and a report, however small it is.
bool LiveSender::holds_briefly(ClusterTime time, Duration left_by_its_age, MachineTime now) {
  if (credit_.in_haste() || notices_.link.lossy()) return false;
  const Duration to_spare = std::min(time - falling_due(now), left_by_its_age);
  const Duration free = to_spare - kTimeToStandIn - kTripsToStandIn * round_trip();
  const Duration usual = std::min(longest_batching(free), kLongestHold);
  if (usual < kLeastHold) return false;
  const Duration thrifty = std::min(free / kSpareOverThrift, thrifty_hold_);
  catch_up_by(std::max(now + usual, next_multiple(now + thrifty, kThriftStep) - kThriftStep));
  return true;
}

Duration LiveSender::longest_thrifty_hold() const {
  const size_t links = store_.live_links();
  if (links <= kFewLinks || credit_.pace > 0) return 0ns;
  const Duration wanted = std::min(static_cast<int64_t>(links - kFewLinks) * kThriftForEachLink, kLongestThrift);
  const LinkMeter& meter = flow_.meter();
  const double train_rate = meter.facts().train_rate;
  const double light =
      train_rate > 0 ? std::min(train_rate * to_seconds(kLightRoundTime), kLightRoundBytes) : kLightRoundBytes;
  return meter.rate() * to_seconds(wanted) > light ? from_seconds(light / meter.rate()) : wanted;
}

void LiveSender::catch_up_by(MachineTime time) {
  if (time < catch_up_at_) catch_up_timer_->set(catch_up_at_ = time);
}

void LiveSender::begin_round(MachineTime now) {
  if (std::exchange(catch_up_at_, MachineTime::max()) != MachineTime::max()) catch_up_timer_->cancel();
  batched_from_ = ClusterTime::max();
  flow_.measure(now);
  thrifty_hold_ = longest_thrifty_hold();
}

void LiveSender::end_round(MachineTime now) {
  send_queued(now);
  send_notices();
  send_padding(now);
  if (notices_.link.lossy() && now - credit_time_ < kMaxLiveAge) catch_up_by(now + kPulseOnLossyLink);
}

bool LiveSender::may_send(MachineTime now, MachineTime due) {
  const Precedence precedence = precedence_of_live(credit_.priority);
  return flow_.may_send(precedence, now) && place_.may_send(precedence, now, due);
}

Duration LiveSender::wait_for_cpu(MachineTime now) {
  return queue_.empty() ? 0ns
                        : std::min(place_.waited(now), std::max(now - queue_.items().front().since, latest_wait()));
}

// The reader must hear of it before it could take the wait for its own link's.
bool LiveSender::lacks_cpu(MachineTime now) {
  if (store_.overload().relief() != Relief::none) return true;
  const Duration harmless = std::max(Duration(std::chrono::milliseconds(credit_.in_time_below)) / 8, kUsualHoldUp);
  const Duration held_up = has_credit() ? store_.overload().held_up(now) : 0ns;
  const bool explains_queue =
      std::min(held_up, latest_wait()) > kUsualHoldUp && latest_wait() < kTurnsToLeave * held_up;
  return wait_for_cpu(now) > kUsualHoldUp || held_up > harmless || explains_queue;
}

void LiveSender::offer(Subscription& subscription, const Held& held, MachineTime now) {
  // A new camera's backlog must not pass frames of the next camera that are due before it.
  const bool in_turn = queue_.empty() && subscription.began();
  if (in_turn && try_to_deliver(subscription, held, now)) return;
  const Position position = held.in_memory->header.position();
  if (queue_.size() == kMaxQueuedEntries) return subscription.notice(position, held);
  queue_.insert({held.time, subscription.slot(), held.payload_bytes, position, now, &subscription});
  place_.hasten(due_time(held.time));
  subscription.tell_if_in_time(position, held);
}

// A frame that is too large to cross a busy link in time would still hold up all behind it.
bool LiveSender::would_only_block(const Entry& entry, MachineTime now) const {
  const LinkFacts& path = flow_.meter().facts();
  if (path.train_rate == 0 || path.unsent_bytes + path.in_flight_bytes == 0) return false;
  const Duration to_cross = from_seconds(static_cast<double>(entry.payload.size()) / path.train_rate);
  const Duration left = entry.header.instant - falling_due(now);
  return to_cross > 2 * kLongestQueue && left > 0ns && to_cross > left;
}

bool LiveSender::try_to_deliver(Subscription& subscription, const Held& held, MachineTime now) {
  auto left_out = subscription.reason_to_leave_out(held.in_memory->header, now);
  if (!left_out && would_only_block(*held.in_memory, now)) left_out = LeftOut::too_late;
  if (!left_out && !may_send(now, due_time(held.time))) return false;
  // A link that gives way to others waits in fits, and a lead would drop frames that its next turn would bring in time.
  if (left_out == LeftOut::too_late && !queue_.empty() && !flow_.yielded_lately(now)) overrun_.note_frame_too_late(now);
  subscription.deliver(*held.in_memory, held.age, left_out, now);
  return true;
}

std::vector<LiveSender::Queued> LiveSender::withdraw(uint32_t slot) {
  std::vector<Queued> withdrawn;
  queue_.erase_if([&](const Queued& item) {
    if (item.slot == slot) withdrawn.push_back(item);
    return item.slot == slot;
  });
  return withdrawn;
}

// Fetched frames join the queue, and so pass any that are due later.
bool LiveSender::has_room_to_fetch(size_t reading_bytes, MachineTime now) {
  return reading_bytes < flow_.window() &&
         ((reading_bytes == 0 && flow_.meter().queue_time() < kLongestQueue) || may_send(now, now));
}

void LiveSender::deliver(Delivery delivery, Bytes payload, MachineTime now) {
  if (notices_go_first_) send_notices_so_far();
  store_.note_sent(payload.size());
  place_.note_sent(payload.size(), now);
  const MachineTime since = queue_.empty() ? now : queue_.items().front().since;
  delivery.stamp = send_stamp(std::max(since, place_.last_in_line(now)));
  link_.set_urgency({{since, now + (delivery.header.instant - falling_due(now))}});
  send(delivery, now, std::move(payload));
  link_.set_urgency(std::nullopt);
}

void LiveSender::send_queued(MachineTime now) {
  for (; !queue_.empty(); queue_.pop_front()) {
    const Queued& first = queue_.items().front();
    Subscription& subscription = *first.subscription;
    const Held* held = subscription.camera.index.find(first.position);
    if (held != nullptr && held->in_memory != nullptr) {
      if (!try_to_deliver(subscription, *held, now)) return;
    } else {
      append_range(held != nullptr ? notices_.held : notices_.gone, first.slot, Range::of(first.position));
    }
  }
}

void LiveSender::send_padding(MachineTime now) {
  static const Bytes zeros = Bytes::copy_of(std::vector<std::byte>(kPaddingBytes));
  while (credit_.padding > 0 && queue_.empty() && flow_.may_send(precedence_of_padding(credit_.priority), now)) {
    const Bytes padding = credit_.padding < kPaddingBytes ? Bytes::copy_of(zeros.view().first(credit_.padding)) : zeros;
    credit_.padding -= static_cast<uint32_t>(padding.size());
    send(Padding{}, now, padding);
  }
}

SenderFigures LiveSender::figures(MachineTime now) {
  const LinkMeter& meter = flow_.meter();
  MachineTime oldest = owner_.next_fetch_asked_at().value_or(now);
  uint64_t backlog = meter.facts().unsent_bytes + meter.held_on_path(kUntoldDelay);
  for (const Queued& item : queue_.items()) {
    oldest = std::min(oldest, item.since);
    backlog += item.bytes;
  }
  const bool is_on_this_machine = meter.facts().carrier == LinkFacts::Carrier::tcp;
  const Duration on_path = std::max(meter.delay_on_path() - kUntoldDelay, 0ns);
  return {std::max(now - oldest, meter.queue_time()) + on_path,
          static_cast<uint64_t>(meter.rate()),
          static_cast<uint32_t>(std::min(meter.loss(), 1.0) * 1e6),
          meter.facts().speeding_up,
          flow_.yielded_lately(now),
          flow_.contested(now),
          backlog,
          static_cast<uint64_t>(meter.facts().train_rate),
          static_cast<uint64_t>(is_on_this_machine ? 0 : flow_.machine().recorders_rate)};
}

void LiveSender::send_notices_soon() {
  if (!std::exchange(notices_scheduled_, true)) notice_timer_->set(host_.now() + kNoticeDelay);
}

void LiveSender::send_notices() {
  if (std::exchange(notices_scheduled_, false)) notice_timer_->cancel();
  notices_.answered = credit_.number;
  send_notices_so_far();
}

void LiveSender::send_notices_so_far() {
  notices_go_first_ = false;
  notices_.load = store_.load();
  store_.describe_itself(notices_, credit_);
  const MachineTime now = host_.now();
  notices_.link = figures(now);
  notices_.stamp = send_stamp(now);
  if (notices_.shed.empty() && lacks_cpu(now)) notices_.shed.emplace_back();
  notices_.relief = store_.overload().relief();
  send(notices_, now);
  notices_.held.clear();
  notices_.gone.clear();
  notices_.dropped.clear();
  notices_.in_time.clear();
  notices_.shed.clear();
}

}  // namespace framealign
