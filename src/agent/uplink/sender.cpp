#include "agent/uplink/sender.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

void set_urgency(std::span<StoreLink* const> stores, const Outbox::Waiting* live) {
  for (StoreLink* store : stores) {
    store->set_urgency(live == nullptr
                           ? std::nullopt
                           : std::optional(Urgency{live->arrived, live->live_until - store->needs_frames_early_by()}));
  }
}

ArrivalAge age_on_leaving(const Outbox::Waiting& waiting, MachineTime now) {
  const EntryHeader& header = waiting.entry.header;
  const int64_t reordering = static_cast<int64_t>(header.seq) - static_cast<int64_t>(header.index);
  return arrival_age(header.age_us * 1us + (now - waiting.arrived) + reordering * header.rate.period());
}

constexpr auto kIsOverloaded = [](const auto& item) { return item.second->answers() && item.second->is_overloaded(); };

bool is_soon_overwritten(const Outbox::Waiting& waiting, const StoreLink& store) {
  return store.at_risk() != ClusterTime{} &&
         waiting.entry.header.bundle_time < store.at_risk() + uplink::kMarginForPutOff;
}

}  // namespace

using namespace uplink;

Sender::Sender(Host& host, const ClusterClock& clock, const MemberLinks<StoreLink>& stores, const Outboxes& outboxes,
               const EraWitness& eras)
    : host_(host),
      clock_(clock),
      stores_(stores),
      by_name_(outboxes),
      eras_(eras),
      budget_(host.now()),
      shortage_(host.now()),
      poll_(host.make_timer([this] { send_all(); })) {}

void Sender::on_cameras() {
  outboxes_.clear();
  for (const auto& [name, outbox] : by_name_) outboxes_.push_back(outbox);
}

// While nothing else waits, there is no other camera to look at.
void Sender::on_append(Outbox& outbox) {
  input_rate_ = std::max(input_rate_, outbox.input_rate());
  if (!live_waits_) send(std::array{&outbox}, polling_);
}

void Sender::send_all() {
  polling_ = false;
  send(outboxes_, false);
}

void Sender::send(std::span<Outbox* const> outboxes, bool live_only) {
  const MachineTime now = host_.now();
  // No frame can be aligned until the clock locks, and they wait in the spool meanwhile.
  Outcome outcome = clock_.needs_quiet_link() ? Outcome::no_budget : serve(Errand::live, outboxes, now);
  live_waits_ = outcome == Outcome::no_room;
  if (!live_only) {
    budget_.refill(now, input_rate_, lag_);
    if (outcome == Outcome::done) outcome = serve(Errand::saving, outboxes, now);
    if (outcome == Outcome::done) outcome = serve(Errand::backlog, outboxes, now);
  }
  had_room_ |= !live_only && outcome != Outcome::no_room;
  if (outcome == Outcome::done) return;
  polling_ = true;
  poll_->set(now + (outcome == Outcome::no_room ? kRoomPoll : kBudgetPoll));
}

Sender::Outcome Sender::serve(Errand errand, std::span<Outbox* const> outboxes, MachineTime now) {
  struct Head {
    int64_t order;
    Outbox* outbox;
    Outbox::Waiting* waiting;
  };
  const auto later = [](const Head& one, const Head& other) {
    return std::pair(one.order, one.outbox->slot()) > std::pair(other.order, other.outbox->slot());
  };
  std::vector<Head> heads;
  const auto push_next = [&](Outbox* outbox) {
    Outbox::Waiting* waiting = outbox->next(errand, now);
    if (waiting == nullptr) return;
    const bool live = errand == Errand::live;
    heads.push_back({live ? to_ns(waiting->live_until) : to_ns(waiting->entry.header.bundle_time), outbox, waiting});
    std::ranges::push_heap(heads, later);
  };
  std::ranges::for_each(outboxes, push_next);

  Outcome outcome = Outcome::done;
  while (!heads.empty()) {
    std::ranges::pop_heap(heads, later);
    const Head head = heads.back();
    heads.pop_back();
    // One camera's stores may have room where another's have none.
    switch (send_one(*head.outbox, *head.waiting, errand, now)) {
      case Outcome::done:
        push_next(head.outbox);
        break;
      case Outcome::no_budget:
        return Outcome::no_budget;
      case Outcome::no_room:
        outcome = Outcome::no_room;
        break;
      case Outcome::disk_busy:
        if (outcome == Outcome::done) outcome = Outcome::no_budget;
        break;
      case Outcome::stuck:
        break;
    }
  }
  return outcome;
}

Sender::Outcome Sender::send_one(Outbox& outbox, Outbox::Waiting& waiting, Errand errand, MachineTime now) {
  const bool live = waiting.live_until > now;
  Copies::Targets missing = waiting.copies.missing_and_ready(outbox.route(), live, waiting.entry.header.bundle_time);
  const std::span<StoreLink*> targets = missing.stores();
  if (targets.empty()) {
    if (errand == Errand::live || (errand == Errand::backlog && waiting.copies.never_sent())) return Outcome::stuck;
    outbox.note_sent(waiting, false, now);
    return Outcome::done;
  }
  const bool urgent = errand == Errand::live;
  if (is_held_back(errand, now)) return Outcome::no_budget;
  const auto takes_it = [&](const StoreLink* store) { return takes_backlog(*store, waiting); };
  if (errand == Errand::backlog && !std::ranges::all_of(targets, takes_it)) return Outcome::disk_busy;

  if (!urgent && uplink_overflows(now)) return Outcome::no_room;
  const size_t live_queue = bytes_in(shortage_.one_copy() ? kShortLiveQueue : kLiveQueue);
  const auto has_room = [&](StoreLink* store) {
    return urgent ? store->has_room_for_live(live_queue, now)
                  : store->has_room_for_backlog(bytes_in(kBacklogQueue), now);
  };
  const auto first = std::ranges::find_if(targets, has_room);
  if (first == targets.end()) return Outcome::no_room;
  std::iter_swap(targets.begin(), first);
  // Copies that take different networks share no uplink.
  const bool relay = targets.size() >= kCopies && targets[0]->network() == targets[1]->network() &&
                     sends_once(waiting, urgent && std::ranges::none_of(targets, &StoreLink::is_overloaded), now);
  const std::span<StoreLink*> direct = targets.subspan(relay ? kCopies : 0);
  // A store that has just died has no room, and must not hold up a live frame's other copy.
  if (!urgent && !std::ranges::all_of(direct, has_room)) return Outcome::no_room;
  if (!waiting.in_memory) {
    outbox.load(waiting);
    return Outcome::stuck;
  }

  eras_.disown_if_reused(waiting.entry.header);
  if (urgent) set_urgency(targets, &waiting);
  const ArrivalAge age = live ? age_on_leaving(waiting, now) : kNoAge;
  if (relay) {
    targets[0]->relay(outbox.slot(), waiting.entry, live, *targets[1], now, age);
    waiting.copies.note_sent(*targets[0], live);
    waiting.copies.note_sent(*targets[1], live, targets[0]);
  }
  for (StoreLink* store : direct) put(*store, outbox, waiting, age, now);
  set_urgency(targets, nullptr);
  budget_.spend(waiting.entry.payload.size() * (direct.size() + (relay ? 1 : 0)));
  outbox.note_sent(waiting, relay, now);
  return Outcome::done;
}

bool Sender::takes_backlog(const StoreLink& store, const Outbox::Waiting& waiting) const {
  if (!waiting.copies.was_put_off()) return store.room_to_spare();
  if (forbearance_.is_overdue(waiting.arrived) || is_soon_overwritten(waiting, store)) return true;
  return store.room_to_spare() && !store.asks_to_put_off_saving();
}

void Sender::put(StoreLink& store, Outbox& outbox, Outbox::Waiting& waiting, ArrivalAge age, MachineTime now) {
  const bool live = waiting.live_until > now;
  const bool put_off = live && store.asks_to_put_off_saving() && forbearance_.puts_off() &&
                       outbox.may_put_off(waiting) && !is_soon_overwritten(waiting, store);
  store.put(outbox.slot(), waiting.entry, live, now, age, put_off);
  waiting.copies.note_sent(store, live);
  if (put_off) waiting.copies.note_put_off(store);
}

bool Sender::is_held_back(Errand errand, MachineTime now) const {
  if (errand == Errand::live) return false;
  return !budget_.allows_backlog() || shortage_.in_lull(now) || (errand == Errand::backlog && clock_lull_.is_on());
}

size_t Sender::bytes_in(Duration span) const {
  return std::max(static_cast<size_t>(input_rate_ * to_seconds(span)), kLeastQueueBytes);
}

// All links share the uplink, so once it drops packets, a backlog on one link crowds out live frames on the others.
bool Sender::uplink_overflows(MachineTime now) const {
  const auto lost_lately = [&](const auto& item) { return item.second->lost_packets_lately(now); };
  if (!shortage_.live_limit() || std::ranges::none_of(stores_, lost_lately)) return false;
  size_t bytes = 0;
  Duration round_trip{};
  for (const auto& [name, store] : stores_) {
    if (!store->answers()) continue;
    bytes += store->undelivered(now);
    round_trip = std::max(round_trip, store->least_round_trip());
  }
  return bytes >= bytes_in(kBacklogQueue + 2 * round_trip);
}

// Once live frames queue, as after an outage, a second copy would cost another frame its first.
bool Sender::sends_once(const Outbox::Waiting& waiting, bool urgent, MachineTime now) const {
  return !waiting.relay_failed &&
         (shortage_.one_copy() || (urgent && live_waits_ && now - waiting.arrived > kLiveQueue));
}

// One store that takes nothing is that store's fault. Two are our uplink's, unless another network has room.
Shortage::Sample Sender::sample(MachineTime now) {
  Shortage::Sample sample{.live_waits = live_waits_};
  size_t in_use = 0;
  struct Cable {
    size_t in_use = 0;
    size_t queued = 0;
    size_t standing = 0;
    size_t most_standing = 0;
  };
  std::map<Network, Cable> cables;
  for (const auto& [name, store] : stores_) {
    const StoreLink::Flow flow = store->take_flow(now);
    sample.carried += flow.carried;
    if (!store->answers() || !store->carries_frames(now)) continue;
    sample.path_queue = in_use++ == 0 ? store->path_queue() : std::min(sample.path_queue, store->path_queue());
    sample.train_rate = std::max(sample.train_rate, store->train_rate());
    Cable& cable = cables[store->network()];
    sample.is_draining |= flow.standing > 0;
    ++cable.in_use;
    cable.queued += flow.queued ? 1 : 0;
    cable.standing += flow.standing;
    cable.most_standing = std::max(cable.most_standing, flow.standing);
  }
  const auto all_are = [&](const auto& test) {
    return in_use > 0 && std::ranges::all_of(cables | std::views::values, test);
  };
  sample.brimming =
      all_are([this](const Cable& cable) { return cable.standing - cable.most_standing > bytes_in(kBacklogQueue); });
  sample.full = !std::exchange(had_room_, false) ||
                all_are([](const Cable& cable) { return cable.queued >= std::min(cable.in_use, kCopies); });
  // An uplink that has not been short so far is not what the sockets wait for.
  if (!shortage_.one_copy() && std::ranges::any_of(stores_, kIsOverloaded))
    sample.full = sample.brimming = sample.live_waits = false;
  input_rate_ = 0;
  for (const Outbox* outbox : outboxes_) {
    input_rate_ += outbox->input_rate();
    sample.behind |= outbox->has_backlog();
    sample.live_rate += outbox->left_out() ? 0 : outbox->live_rate(now);
  }
  return sample;
}

void Sender::review(Duration lag, const std::function<bool()>& can_afford_to_wait) {
  const MachineTime now = host_.now();
  lag_ = lag;
  const bool one_copy = shortage_.one_copy();
  const std::optional<double> live_limit = shortage_.live_limit();
  const Shortage::Sample latest = sample(now);
  shortage_.update(latest, now);
  const bool is_asked = std::ranges::any_of(
      stores_, [](const auto& item) { return item.second->answers() && item.second->asks_to_put_off_saving(); });
  const bool did_put_off = forbearance_.puts_off();
  forbearance_.update({is_asked, is_asked && can_afford_to_wait(), latest.behind}, now);
  if (forbearance_.puts_off() && !did_put_off) host_.count("uplink_put_off_saving");
  clock_lull_.update(clock_.at(now), shortage_.one_copy() && latest.behind && latest.carried > 0, now);
  if (shortage_.one_copy() && !one_copy) host_.count("uplink_one_copy");
  if (shortage_.live_limit() != live_limit) choose_live_cameras(now);
  send_all();
}

void Sender::choose_live_cameras(MachineTime now) {
  const std::optional<double> limit = shortage_.live_limit();
  double rate = 0;
  for (Outbox* outbox : outboxes_) {
    const double own = outbox->live_rate(now);
    const bool fits = !limit || own == 0 || rate + own <= *limit;
    if (!fits && !outbox->left_out()) host_.count("uplink_camera_left_out");
    outbox->leave_out(!fits);
    rate += fits ? own : 0;
  }
}

std::string Sender::problem() const {
  std::vector<std::string_view> left_out;
  for (const auto& [name, outbox] : by_name_) {
    if (outbox->left_out()) left_out.push_back(name);
  }
  if (left_out.empty()) return {};
  return fmt::format("its uplink is too small for {:.0f} Mbps of cameras, so these are saved later and not live: {}",
                     input_rate_ * 8e-6, fmt::join(left_out, ", "));
}

}  // namespace framealign
