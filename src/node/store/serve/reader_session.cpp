#include "node/store/serve/reader_session.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/core/limits.h"
#include "cluster/links/warm_up.h"

namespace framealign {
namespace {

constexpr size_t kMaxReadingBytes = size_t{4} << 20;
constexpr size_t kFetchStepsPerTurn = 32;
constexpr size_t kFetchStepsOnFullWire = 3;  // so that a reader that gets little still moves on with all its cameras
constexpr size_t kMaxFetchTurnsAtOnce = 128;
constexpr size_t kMaxOpenFetches = 4 * kMaxCamerasPerOutput;
constexpr size_t kManyCameras = 512;
constexpr size_t kPrefetchedSubscriptions = 16;
constexpr size_t kMaxQueuedEntries = size_t{1} << 18;
constexpr size_t kPaddingBytes = size_t{32} << 10;
constexpr Duration kNoticeDelay = 1ms;  // gathers the frames that arrive together
constexpr Duration kFetchRetry = 5ms;
// TCP notices a loss by the packets that follow it, or else only after a long timeout.
constexpr Duration kPulseOnLossyLink = 15ms;
constexpr Duration kLongestQueue = 150ms;  // of a link that is still moving
// A reader sheds for a lasting queue of 100 ms, which others' delay on the path must not amount to.
constexpr Duration kUntoldDelay = LinkMeter::kOthersQueue - 80ms;
constexpr Duration kExpiryWarning = 10s;
constexpr Duration kLongestTrailing = 5min;  // as long as a recorder waits for a dead machine

}  // namespace

ReaderSession::ReaderSession(Host& host, Store& store, const Catalog& catalog, Link& link)
    : host_(host),
      store_(store),
      catalog_(catalog),
      link_(link),
      notice_timer_(host.make_timer([this] { send_notices(); })),
      fetch_timer_(host.make_timer([this] { serve_fetches(); })),
      catch_up_timer_(host.make_timer([this] { catch_up_all(); })),
      flow_(store.scheduler(), [this] { return link_.facts(); }, [this] { send_more(); }) {
  if (link_.facts().least_round_trip >= kFarPath) warm_up_timer_->set(opened_at_);
}

// Until the reader says what it wants, or frames fill the link.
void ReaderSession::warm_up() {
  const MachineTime now = host_.now();
  const bool asked = credit_.number > 0 && (!live() || credit_.pace > 0 || !queue_.empty());
  const std::optional<size_t> bytes = asked ? std::nullopt : padding_to_warm_up(link_.facts(), now - opened_at_);
  if (bytes > 0) send(Padding{}, now, Bytes::copy_of(std::vector<std::byte>(*bytes)));
  if (bytes) warm_up_timer_->set(now + kWarmUpInterval);
}

Result<> ReaderSession::on_message(Message& message) {
  return wire::dispatch<Advance, Fetch, Subscribe, Unsubscribe, ChooseSource, Want, Lookup, Heartbeat>(
      message, [this](const auto& request) { return handle(request); });
}

Result<> ReaderSession::handle(const Subscribe& request) {
  std::ignore = handle(Unsubscribe{request.slot});
  if (subscriptions_.size() >= kMaxCamerasPerOutput) {
    return failure("an output has at most {} cameras", kMaxCamerasPerOutput);
  }
  if (!link_.peer().may(Action::watch, request.camera)) {
    send(Presence{request.slot, AgentState::forbidden}, host_.now());
    return {};
  }
  const Store::Use use = subscriptions_.size() < kManyCameras ? Store::Use::reading : Store::Use::reading_many;
  return store_.open_camera(request.camera, use).map([&](StoredCamera* camera) {
    subscriptions_.try_emplace(request.slot, *this, *camera, request).first->second.catch_up(host_.now());
    send_queued(host_.now());
    send_notices_soon();
  });
}

Result<> ReaderSession::handle(const Unsubscribe& request) {
  if (subscriptions_.erase(request.slot) > 0) {
    unread_.erase(request.slot);
    queue_.erase_if([&](const Queued& item) { return item.slot == request.slot; });
  }
  return {};
}

Result<> ReaderSession::handle(const ChooseSource& request) {
  if (const auto found = subscriptions_.find(request.slot); found != subscriptions_.end()) {
    found->second.set_source(request.source);
    if (!request.source) withdraw_queued(request.slot, found->second);
  }
  return {};
}

// The reader turns to another store, and should not get these twice.
void ReaderSession::withdraw_queued(uint32_t slot, Subscription& subscription) {
  queue_.erase_if([&](const Queued& item) {
    const Held* held = item.slot == slot ? subscription.camera.index.find(item.position) : nullptr;
    if (held != nullptr) subscription.notice(item.position, *held);
    return item.slot == slot;
  });
  if (!notices_.held.empty()) send_notices_soon();
}

Result<> ReaderSession::handle(const Want& request) {
  if (const auto found = subscriptions_.find(request.slot); found != subscriptions_.end()) found->second.want(request);
  return {};
}

Result<> ReaderSession::handle(const Advance& request) {
  if (!plausible_time(request.since) || !plausible_time(request.until)) return failure("its credit is out of range");
  if (auto read = store_.require_history(); !read && request.since == ClusterTime{}) return read;
  if (request.pace != credit_.pace) {
    link_.limit_rate(request.pace > 0 ? std::optional(static_cast<double>(request.pace)) : std::nullopt);
    flow_.note_pace(static_cast<double>(request.pace));
  }
  if (request.padding > 0) warm_up_timer_->cancel();
  const bool moved_on = request.until > credit_.until;
  credit_ = request;
  credit_.priority = link_.peer().allowed_priority(request.priority);
  credit_time_ = host_.now();
  if (!is_near_expiry()) last_safe_at_ = credit_time_;
  // A replay can keep pace with the history's end for ever, and so can a recorder that is too slow.
  const bool may_get_away = !credit_.replay && credit_time_ - last_safe_at_ < kLongestTrailing;
  if (is_near_expiry() && may_get_away && (moved_on || credit_.until >= store_.ring().at_risk()))
    store_.trailing_readers().note(this, credit_.until, credit_time_);
  if (const uint64_t edition = store_.agents().edition(credit_time_);
      std::exchange(roll_edition_, edition) != edition) {
    for (Subscription* subscription : in_order_) subscription->on_presence();
  }
  catch_up_all();
  return {};
}

void ReaderSession::catch_up_by(MachineTime time) {
  if (time < catch_up_at_) catch_up_timer_->set(catch_up_at_ = time);
}

void ReaderSession::catch_up_after_loading(uint64_t segment) {
  if (!loading_.insert(segment).second) return;
  store_.chapters().load({segment}, lifetime_.guard([this, segment] {
    loading_.erase(segment);
    catch_up_all();
  }));
}

void ReaderSession::catch_up_all() {
  const MachineTime now = host_.now();
  if (std::exchange(catch_up_at_, MachineTime::max()) != MachineTime::max()) catch_up_timer_->cancel();
  batched_from_ = ClusterTime::max();
  flow_.measure(now);
  const auto some_from = [&](size_t first) {
    return in_order_ | std::views::drop(first) | std::views::take(kPrefetchedSubscriptions);
  };
  for (const Subscription* subscription : some_from(0)) subscription->prefetch_itself();
  for (size_t first = 0; first < in_order_.size(); first += kPrefetchedSubscriptions) {
    const auto some = some_from(first);
    for (const Subscription* next : some_from(first + kPrefetchedSubscriptions)) next->prefetch_itself();
    std::array<LogIndex::Stretch, kPrefetchedSubscriptions> ahead;
    std::ranges::transform(some, ahead.begin(), &Subscription::prefetch_index);
    for (size_t i = 0; const Subscription* subscription : some) subscription->prefetch_entries(ahead[i++]);
    for (Subscription* subscription : some) subscription->catch_up(now);
  }
  send_queued(now);
  send_notices();
  send_padding(now);
  if (live() && notices_.link.lossy() && now - credit_time_ < kMaxLiveAge) catch_up_by(now + kPulseOnLossyLink);
}

// On a link with a queue, a frame must also have time to get through it.
ClusterTime ReaderSession::too_late_before(MachineTime now) {
  if (!live() || queue_.empty()) return credit_.since;
  return falling_due(now) + std::min(flow_.meter().queue_time(), kLongestQueue) +
         overrun_.lead(now - queue_.items().front().since, now);
}

bool ReaderSession::is_near_expiry() const {
  const ClusterTime at_risk = store_.ring().at_risk();
  return !live() && at_risk != ClusterTime{} && credit_.until < at_risk + kExpiryWarning;
}

bool ReaderSession::may_send(MachineTime now) {
  if (live()) {
    const Queued next = queue_.empty() ? Queued{.time = credit_.until, .since = now} : queue_.items().front();
    return flow_.may_send(precedence_of_live(credit_.priority), now,
                          {{now - next.since, next.time - falling_due(now)}});
  }
  if (is_near_expiry()) return flow_.may_send(Precedence::expiring, now);
  return flow_.may_send(credit_.replay ? Precedence::replay : Precedence::recorder, now);
}

// A reader with no deadline is told of what does not fit, and fetches it where there is room.
void ReaderSession::offer(Subscription& subscription, uint32_t slot, const Held& held, MachineTime now) {
  // A new camera's backlog must not pass frames of the next camera that are due before it.
  const bool in_turn = queue_.empty() && (subscription.began() || !live());
  if (in_turn && try_to_deliver(subscription, held, now)) return;
  const Position position = held.in_memory->header.position();
  if (!live() || queue_.size() == kMaxQueuedEntries) return subscription.notice(position, held);
  queue_.insert({held.time, slot, held.payload_bytes, position, now, &subscription});
  subscription.tell_if_in_time(position, held);
}

bool ReaderSession::try_to_deliver(Subscription& subscription, const Held& held, MachineTime now) {
  const auto left_out = subscription.reason_to_leave_out(held.in_memory->header, now);
  if (!left_out && !may_send(now)) return false;
  // A link that gives way to others waits in fits, and a lead would drop frames that its next turn would bring in time.
  if (left_out == LeftOut::too_late && !queue_.empty() && !flow_.yielded_lately(now)) overrun_.note_frame_too_late(now);
  subscription.deliver(*held.in_memory, held.age, left_out, now);
  return true;
}

void ReaderSession::send_more() {
  const MachineTime now = host_.now();
  send_queued(now);
  serve_fetches();
  send_padding(now);
}

void ReaderSession::send_queued(MachineTime now) {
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

void ReaderSession::send_padding(MachineTime now) {
  static const Bytes zeros = Bytes::copy_of(std::vector<std::byte>(kPaddingBytes));
  while (credit_.padding > 0 && live() && queue_.empty() &&
         flow_.may_send(precedence_of_padding(credit_.priority), now)) {
    const Bytes padding = credit_.padding < kPaddingBytes ? Bytes::copy_of(zeros.view().first(credit_.padding)) : zeros;
    credit_.padding -= static_cast<uint32_t>(padding.size());
    send(Padding{}, now, padding);
  }
}

SenderFigures ReaderSession::figures(MachineTime now) {
  const LinkMeter& meter = flow_.meter();
  MachineTime oldest = fetches_.empty() ? now : fetches_.begin()->second.since;
  uint64_t backlog = meter.facts().unsent_bytes + meter.held_on_path(kUntoldDelay);
  for (const Queued& item : queue_.items()) {
    oldest = std::min(oldest, item.since);
    backlog += item.bytes;
  }
  const Duration on_path = std::max(meter.delay_on_path() - kUntoldDelay, 0ns);
  return {std::max(now - oldest, meter.queue_time()) + on_path,
          static_cast<uint64_t>(meter.rate()),
          static_cast<uint32_t>(std::min(meter.loss(), 1.0) * 1e6),
          meter.facts().speeding_up,
          flow_.yielded_lately(now),
          flow_.contested(now),
          backlog};
}

Result<> ReaderSession::handle(const Heartbeat& heartbeat) {
  send(heartbeat, host_.now());
  return {};
}

Result<> ReaderSession::handle(const Fetch& request) {
  if (fetches_.size() >= kMaxOpenFetches) return failure("a link has at most {} open fetches", kMaxOpenFetches);
  open_fetch({request.entries, host_.now()});
  serve_fetches();
  return {};
}

void ReaderSession::open_fetch(const OpenFetch& fetch) {
  const auto& [slot, range] = fetch.entries;
  const auto found = subscriptions_.find(slot);
  if (found == subscriptions_.end() || range.first >= range.end) return;
  const auto first = found->second.camera.first_from(range.start());
  fetches_.emplace(first && first->position < range.limit() ? first->held.time : ClusterTime{}, fetch);
}

void ReaderSession::serve_fetches() {
  const MachineTime now = host_.now();
  // A live reader's frames join the queue, and so pass any that are due later.
  const auto has_room = [&] {
    return reading_bytes_ < std::min(flow_.window(), kMaxReadingBytes) &&
           ((live() && reading_bytes_ == 0 && flow_.meter().queue_time() < kLongestQueue) || may_send(now));
  };
  const size_t steps = store_.scheduler().wire_is_full(now) ? kFetchStepsOnFullWire : kFetchStepsPerTurn;
  for (size_t turn = 0; !fetches_.empty() && has_room(); ++turn) {
    if (turn == kMaxFetchTurnsAtOnce) return fetch_timer_->set(now + kFetchRetry);
    OpenFetch fetch = fetches_.extract(fetches_.begin()).mapped();
    auto& [slot, range] = fetch.entries;
    const auto found = subscriptions_.find(slot);
    std::vector<Store::Wanted> from_disk;
    for (size_t step = 0; found != subscriptions_.end() && range.first < range.end && step < steps && has_room();
         ++step) {
      range.first = serve_start_of(range, slot, found->second, from_disk);
    }
    if (!from_disk.empty()) read_for(slot, std::move(from_disk));
    open_fetch(fetch);
  }
}

uint64_t ReaderSession::serve_start_of(Range range, uint32_t slot, Subscription& subscription,
                                       std::vector<Store::Wanted>& from_disk) {
  const StoredCamera& camera = subscription.camera;
  const auto item = camera.first_from(range.start());
  // A reader can name frames that are too old for it only once it has seen a later header, so the last is always read.
  const auto is_last = [&](Position position) {
    const auto after = camera.first_from({position.run, position.index + 1});
    return !after || after->position.run != position.run;
  };
  Position next = range.limit();
  if (item && item->position != range.start()) {
    next = std::min(next, item->position);
  } else if (item && item->held.in_memory != nullptr) {
    offer(subscription, slot, item->held, host_.now());
    return range.first + 1;
  } else if (item && (subscription.wants_payload_at(item->held.time) || is_last(range.start()))) {
    from_disk.push_back({&subscription.camera, item->position});
    reading_bytes_ += kRecordHeaderBytes + item->held.payload_bytes;
    return range.first + 1;
  } else if (item) {
    next = std::min(next, camera.end_of_cold_stretch(item->position, credit_.since));
    if (is_last({next.run, next.index - 1})) --next.index;
  }
  append_range(notices_.gone, slot, {range.run, range.first, next.index});
  send_notices_soon();
  return next.index;
}

void ReaderSession::read_for(uint32_t slot, std::vector<Store::Wanted> wanted) {
  auto deliver = [this, slot, wanted, bytes = size_on_disk(wanted)](const std::vector<std::optional<Entry>>& entries) {
    reading_bytes_ -= bytes;
    const MachineTime now = host_.now();
    const auto found = subscriptions_.find(slot);
    for (size_t i = 0; found != subscriptions_.end() && &found->second.camera == wanted[0].camera && i < wanted.size();
         ++i) {
      if (const std::optional<Entry>& entry = entries[i]) {
        const Held* held = found->second.camera.index.find(wanted[i].position);
        found->second.deliver(*entry, held != nullptr ? held->age : kNoAge,
                              found->second.reason_to_leave_out(entry->header, now), now);
      } else {
        append_range(notices_.gone, slot, Range::of(wanted[i].position));
        if (!live() && found->second.camera.index.find(wanted[i].position) != nullptr)
          offer_again_when_readable(slot, wanted[i].position);
        send_notices_soon();
      }
    }
    serve_fetches();
  };
  store_.read(std::move(wanted), lifetime_.guard(std::move(deliver)));
}

// The reader may turn to another copy. But until then it gets no answer, which it would take for proof of a loss.
void ReaderSession::offer_again_when_readable(uint32_t slot, Position position) {
  const bool is_first = unread_.empty();
  unread_[slot].add(Range::of(position));
  if (!is_first) return;
  store_.when_readable(lifetime_.guard([this] {
    send_notices();  // that they were gone
    for (const auto& [its_slot, entries] : std::exchange(unread_, {})) {
      for (const Range& range : entries.ranges()) append_range(notices_.held, its_slot, range);
    }
    send_notices();
  }));
}

Result<> ReaderSession::handle(const Lookup& request) {
  if (!link_.peer().may(Action::watch, request.camera)) return failure("this key may not watch that camera");
  if (auto read = store_.require_history(); !read) return read;
  return lookups_.add(request);
}

void ReaderSession::look_up(const Lookup& request) {
  const StoredCamera* camera = store_.find_camera(request.camera);
  if (camera == nullptr) return look_through(request, {});
  const uint64_t from = request.seq - std::min<uint64_t>(request.seq, kMaxBundleFrames);
  const Shelf::Piece* piece = camera->shelf.first_from({request.run, from});
  if (piece != nullptr && piece->entries.start() <= Position{request.run, from + (2 * kMaxBundleFrames)})
    return store_.chapters().load({piece->segment}, lifetime_.guard([this, request] { look_up(request); }));
  look_through(request, camera->index.bundles_around({request.run, request.seq}));
}

void ReaderSession::look_through(const Lookup& request, std::vector<Position> places) {
  StoredCamera* camera = store_.find_camera(request.camera);
  const auto answer_with = [this, request](const Entry& entry) {
    if (entry.header.seq != request.seq || entry.header.kind == EntryKind::end) return false;
    lookups_.note_answered();
    send(Found{request.ticket, true, {entry.header}}, host_.now(), entry.payload);
    return true;
  };
  while (camera != nullptr && !places.empty()) {
    const Position position = places.back();
    places.pop_back();
    const Held* held = camera->index.find(position);
    if (held == nullptr || held->in_memory == nullptr) {
      auto examine = [this, request, places, answer_with](const std::vector<std::optional<Entry>>& entries) {
        const std::optional<Entry>& entry = entries.front();
        if (!entry || !answer_with(*entry)) look_through(request, places);
      };
      store_.read({{camera, position}}, lifetime_.guard(std::move(examine)));
      return;
    }
    if (answer_with(*held->in_memory)) return;
  }
  lookups_.note_answered();
  send(Found{request.ticket}, host_.now());
}

void ReaderSession::send_notices_soon() {
  if (!std::exchange(notices_scheduled_, true)) notice_timer_->set(host_.now() + kNoticeDelay);
}

void ReaderSession::send_notices() {
  if (std::exchange(notices_scheduled_, false)) notice_timer_->cancel();
  if (loading_.empty() && unread_.empty()) notices_.answered = credit_.number;
  send_notices_so_far();
}

void ReaderSession::send_notices_so_far() {
  notices_go_first_ = false;
  notices_.horizon = store_.ring().horizon();
  notices_.at_risk = store_.ring().at_risk();
  // Other readers give way to live ones, which would otherwise crowd onto the store that those have had to leave.
  notices_.load = live() ? store_.live_load() : store_.load();
  notices_.draining = store_.draining();
  const MachineTime now = host_.now();
  notices_.link = figures(now);
  send(notices_, now);
  notices_.held.clear();
  notices_.gone.clear();
  notices_.dropped.clear();
  notices_.in_time.clear();
}

}  // namespace framealign
