#include "node/store/reader_session.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{32} << 20;  // past this a reader gets notices, not frames
constexpr size_t kMaxReadingBytes = size_t{4} << 20;
constexpr size_t kFetchStepsPerTurn = 32;
constexpr size_t kMaxFetchTurnsAtOnce = 128;
constexpr size_t kMaxOpenFetches = 4 * kMaxCamerasPerOutput;
constexpr size_t kPrefetchedSubscriptions = 16;
constexpr size_t kPrefetchedEntries = 10;
constexpr size_t kNoticesPerMessage = 4096;
constexpr Duration kNoticeDelay = 1ms;  // gathers the frames that arrive together
constexpr Duration kFetchRetry = 5ms;

}  // namespace

ReaderSession::Subscription::Subscription(ReaderSession& session, StoredCamera& camera, const Subscribe& request)
    : camera(camera),
      session_(session),
      slot_(request.slot),
      from_(request.from),
      from_time_(request.from_time),
      from_keyframe_(request.from_keyframe),
      next_(request.from) {
  camera.watchers.push_back(this);
  session.in_order_.push_back(this);
  set_at_end(true);
  set_source(request.source);
  for (const Range& range : camera.dropped.ranges()) Subscription::on_dropped(range);
  Subscription::on_presence();
}

ReaderSession::Subscription::~Subscription() {
  set_at_end(false);
  set_source(false);
  std::erase(session_.in_order_, this);
  std::erase(camera.watchers, static_cast<Watcher*>(this));
  session_.store_.forget_if_unused(camera);
}

void ReaderSession::Subscription::tell_of_run(RunId run) {
  told_run_ = run;
  session_.notices_.gone.push_back({slot_, {run, 0, 0}});
  if (run < from_.run) tell_of_arrivals({run, 0, UINT64_MAX});
}

void ReaderSession::Subscription::set_source(bool is_source) {
  if (std::exchange(source, is_source) == is_source) return;
  camera.demand.sources += is_source ? 1 : -1;
  session_.sources_ += is_source ? 1 : -1;
}

void ReaderSession::Subscription::prefetch_index() const {
  for (const Held& held : camera.index.stretch_from(next_).entries | std::views::take(kPrefetchedEntries)) {
    __builtin_prefetch(&held);
  }
}

void ReaderSession::Subscription::prefetch_entries() const {
  if (!source) return;
  for (const Held& held : camera.index.stretch_from(next_).entries | std::views::take(kPrefetchedEntries)) {
    if (held.in_memory == nullptr || held.time > session_.credit_.until) break;
    __builtin_prefetch(&held.in_memory->header);
    __builtin_prefetch(&held.in_memory->header.era);
    __builtin_prefetch(&held.in_memory->payload);
  }
}

void ReaderSession::Subscription::catch_up() {
  const ClusterTime until = session_.credit_.until;
  if (until == ClusterTime{}) return;
  if (!std::exchange(began_, true)) {
    // A whole run can pass, or be overwritten, while a reader cannot hear its holders. It is owed a gap all the same.
    for (const auto& [run, end] : camera.run_ends) {
      if (run != from_.run && end >= from_time_) tell_of_run(run);
    }
  }
  if (last_time_ < from_time_) next_ = std::max(next_, camera.index.last_before(from_time_, from_keyframe_));
  for (auto stretch = camera.index.stretch_from(next_); !stretch.entries.empty();
       stretch = camera.index.stretch_from(next_)) {
    Position position = stretch.start;
    for (const Held& held : stretch.entries) {
      if (last_time_ > until && held.time != last_time_) return set_at_end(false);
      if (held.in_memory == nullptr) {
        notice_cold_stretch(position);
        break;
      }
      if (source && !session_.congested()) {
        deliver(*held.in_memory, held.age);
      } else {
        notice(position, held);
      }
      ++position.index;
      next_ = position;
      last_time_ = held.time;
    }
  }
  set_at_end(true);
}

void ReaderSession::Subscription::notice(Position position, const Held& held) {
  Range range = Range::of(position);
  append_range(session_.notices_.held, slot_, range);
  if (held.age >= session_.credit_.in_time_below) return;
  // The rest of its bundle may have been noticed before it was whole.
  if (const Entry* entry = held.in_memory)
    range = {range.run, entry->header.bundle_first(), entry->header.bundle_end()};
  if (range.end == position.index + 1) append_range(session_.notices_.in_time, slot_, range);
}

void ReaderSession::Subscription::notice_cold_stretch(Position start) {
  next_ = camera.index.end_of_cold_stretch(start, session_.credit_.until);
  last_time_ = camera.index.find({next_.run, next_.index - 1})->time;
  append_range(session_.notices_.held, slot_, {next_.run, start.index, next_.index});
  tell_of_arrivals({next_.run, start.index, next_.index});
}

void ReaderSession::Subscription::tell_of_arrivals(Range range) {
  for (Position next = range.start(); next < range.limit();) {
    const auto [start, entries] = camera.index.stretch_from(next);
    if (entries.empty() || start >= range.limit()) return;
    next = start;
    for (const Held& held : entries) {
      if (next == range.limit()) return;
      if (held.age < session_.credit_.in_time_below) append_range(session_.notices_.in_time, slot_, Range::of(next));
      ++next.index;
    }
  }
}

void ReaderSession::Subscription::set_at_end(bool at_end) {
  if (std::exchange(at_end_, at_end) != at_end) camera.watchers_at_end += at_end ? 1 : -1;
}

// Only a live reader has frames that are too old for it.
bool ReaderSession::Subscription::in_a_hurry() const { return at_end_ && session_.credit_.since != ClusterTime{}; }

bool ReaderSession::Subscription::wants_payload_at(ClusterTime time) const {
  return time >= session_.credit_.since || (from_keyframe_ && time < from_time_);
}

void ReaderSession::Subscription::deliver(const Entry& entry, ArrivalAge age) {
  const bool with_payload = wants_payload_at(entry.header.instant);
  if (with_payload) session_.store_.note_sent(entry.payload.size());
  wire::send(session_.link_, Delivery{slot_, with_payload, entry.header, age}, with_payload ? entry.payload : Bytes());
}

void ReaderSession::Subscription::on_entry(Position position, ClusterTime time) {
  if (position >= next_) {
    if (last_time_ > session_.credit_.until && time != last_time_) return;
    catch_up();
  } else if (position >= from_ || time >= from_time_) {
    notice(position, *camera.index.find(position));
    // An older run can turn up after the reader has subscribed, from the disk or by repair.
    if (position.run < next_.run && time >= from_time_ && position.run != told_run_) tell_of_run(position.run);
  }
  // News of frames that are too old for this reader can wait for its next Advance.
  const size_t waiting = session_.notices_.held.size();
  if ((waiting > 0 && time >= session_.credit_.since - 1s) || waiting > kNoticesPerMessage)
    session_.send_notices_soon();
}

void ReaderSession::Subscription::on_dropped(Range range) {
  append_range(session_.notices_.dropped, slot_, range);
  session_.send_notices_soon();
}

void ReaderSession::Subscription::on_presence() {
  Presence presence{slot_,
                    camera.claim.state(),
                    camera.claim.newest_run(),
                    {camera.demand.spread()},
                    {camera.claim.sole_store() ? 1U : 0U}};
  presence.catching_up.value = session_.store_.caught_up() ? 0 : 1;
  if (session_.credit_.since == ClusterTime{}) presence.outstanding = camera.outstanding;
  if (told_ && told_->fields() == presence.fields()) return;
  told_ = presence;
  presence.listening_ns.value = static_cast<uint64_t>(std::max(session_.store_.listening_for(), 1ns).count());
  wire::send(session_.link_, presence);
}

ReaderSession::ReaderSession(Host& host, Store& store, Link& link)
    : host_(host),
      store_(store),
      link_(link),
      notice_timer_(host.make_timer([this] { send_notices(); })),
      fetch_timer_(host.make_timer([this] { serve_fetches(); })) {}

Result<> ReaderSession::on_message(Message& message) {
  return wire::dispatch<Advance, Fetch, Subscribe, Unsubscribe, ChooseSource, Lookup, Heartbeat>(
      message, [this](const auto& request) { return handle(request); });
}

Result<> ReaderSession::handle(const Subscribe& request) {
  subscriptions_.erase(request.slot);
  if (subscriptions_.size() >= kMaxCamerasPerOutput) {
    return failure("an output has at most {} cameras", kMaxCamerasPerOutput);
  }
  if (!link_.peer().may(Action::watch, request.camera)) {
    wire::send(link_, Presence{request.slot, AgentState::forbidden});
    return {};
  }
  return store_.open_camera(request.camera, Store::Use::reading).map([&](StoredCamera* camera) {
    subscriptions_.try_emplace(request.slot, *this, *camera, request).first->second.catch_up();
    send_notices_soon();
  });
}

Result<> ReaderSession::handle(const Unsubscribe& request) {
  subscriptions_.erase(request.slot);
  return {};
}

Result<> ReaderSession::handle(const ChooseSource& request) {
  if (const auto found = subscriptions_.find(request.slot); found != subscriptions_.end()) {
    found->second.set_source(request.source);
  }
  return {};
}

Result<> ReaderSession::handle(const Advance& request) {
  if (request.since < ClusterTime{} || request.until < ClusterTime{}) return failure("cluster times are positive");
  credit_ = request;
  for (size_t first = 0; first < in_order_.size(); first += kPrefetchedSubscriptions) {
    const auto some = in_order_ | std::views::drop(first) | std::views::take(kPrefetchedSubscriptions);
    for (const Subscription* subscription : some) subscription->prefetch_index();
    for (const Subscription* subscription : some) subscription->prefetch_entries();
    for (Subscription* subscription : some) subscription->catch_up();
  }
  send_notices();
  return {};
}

Result<> ReaderSession::handle(const Heartbeat& heartbeat) {
  wire::send(link_, heartbeat);
  return {};
}

Result<> ReaderSession::handle(const Fetch& request) {
  if (fetches_.size() >= kMaxOpenFetches) return failure("a link has at most {} open fetches", kMaxOpenFetches);
  fetches_.push_back(request.entries);
  serve_fetches();
  return {};
}

bool ReaderSession::congested() const { return link_.queued_bytes() > kMaxQueuedBytes; }

void ReaderSession::serve_fetches() {
  for (size_t turn = 0; !fetches_.empty() && reading_bytes_ < kMaxReadingBytes; ++turn) {
    if (congested() || turn == kMaxFetchTurnsAtOnce) {
      fetch_timer_->set(host_.now() + kFetchRetry);
      return;
    }
    auto& [slot, range] = fetches_.front();
    const auto found = subscriptions_.find(slot);
    std::vector<Store::Wanted> from_disk;
    for (size_t step = 0; found != subscriptions_.end() && range.first < range.end && step < kFetchStepsPerTurn &&
                          reading_bytes_ < kMaxReadingBytes;
         ++step) {
      range.first = serve_start_of(range, slot, found->second, from_disk);
    }
    if (!from_disk.empty()) read_for(slot, std::move(from_disk));
    if (found == subscriptions_.end() || range.first >= range.end) fetches_.pop_front();
  }
}

uint64_t ReaderSession::serve_start_of(Range range, uint32_t slot, Subscription& subscription,
                                       std::vector<Store::Wanted>& from_disk) {
  const LogIndex& index = subscription.camera.index;
  const auto item = index.first_from(range.start());
  // A reader can name frames that are too old for it only once it has seen a later header, so the last is always read.
  const auto is_last = [&](Position position) {
    const auto after = index.first_from({position.run, position.index + 1});
    return !after || after->position.run != position.run;
  };
  Position next = range.limit();
  if (item && item->position != range.start()) {
    next = std::min(next, item->position);
  } else if (item && item->held->in_memory != nullptr) {
    subscription.deliver(*item->held->in_memory, item->held->age);
    return range.first + 1;
  } else if (item && (subscription.wants_payload_at(item->held->time) || is_last(range.start()))) {
    from_disk.push_back({&subscription.camera, item->position});
    reading_bytes_ += kRecordHeaderBytes + item->held->payload_bytes;
    return range.first + 1;
  } else if (item) {
    next = std::min(next, index.end_of_cold_stretch(item->position, credit_.since));
    if (is_last({next.run, next.index - 1})) --next.index;
  }
  append_range(notices_.gone, slot, {range.run, range.first, next.index});
  send_notices_soon();
  return next.index;
}

void ReaderSession::read_for(uint32_t slot, std::vector<Store::Wanted> wanted) {
  auto deliver = [this, slot, wanted, bytes = size_on_disk(wanted)](const std::vector<std::optional<Entry>>& entries) {
    reading_bytes_ -= bytes;
    const auto found = subscriptions_.find(slot);
    for (size_t i = 0; found != subscriptions_.end() && &found->second.camera == wanted[0].camera && i < wanted.size();
         ++i) {
      if (const std::optional<Entry>& entry = entries[i]) {
        const Held* held = found->second.camera.index.find(wanted[i].position);
        found->second.deliver(*entry, held != nullptr ? held->age : kNoAge);
      } else {
        append_range(notices_.gone, slot, Range::of(wanted[i].position));
        send_notices_soon();
      }
    }
    serve_fetches();
  };
  store_.read(std::move(wanted), lifetime_.guard(std::move(deliver)));
}

Result<> ReaderSession::handle(const Lookup& request) {
  if (!link_.peer().may(Action::watch, request.camera)) return failure("this key may not watch that camera");
  if (open_lookups_ >= kMaxOpenLookups) return failure("a link has at most {} open lookups", kMaxOpenLookups);
  ++open_lookups_;
  const StoredCamera* camera = store_.find_camera(request.camera);
  look_through(request,
               camera != nullptr ? camera->index.bundles_around({request.run, request.seq}) : std::vector<Position>());
  return {};
}

void ReaderSession::look_through(const Lookup& request, std::vector<Position> places) {
  StoredCamera* camera = store_.find_camera(request.camera);
  const auto answer_with = [this, request](const Entry& entry) {
    if (entry.header.seq != request.seq || entry.header.kind == EntryKind::end) return false;
    --open_lookups_;
    wire::send(link_, Found{request.ticket, true, entry.header}, entry.payload);
    return true;
  };
  while (camera != nullptr && !places.empty()) {
    const Position position = places.back();
    places.pop_back();
    const Held* held = camera->index.find(position);
    if (held == nullptr) continue;
    if (held->in_memory == nullptr) {
      auto examine = [this, request, places, answer_with](const std::vector<std::optional<Entry>>& entries) {
        const std::optional<Entry>& entry = entries.front();
        if (!entry || !answer_with(*entry)) look_through(request, places);
      };
      store_.read({{camera, position}}, lifetime_.guard(std::move(examine)));
      return;
    }
    if (answer_with(*held->in_memory)) return;
  }
  --open_lookups_;
  wire::send(link_, Found{request.ticket});
}

void ReaderSession::send_notices_soon() {
  if (!std::exchange(notices_scheduled_, true)) notice_timer_->set(host_.now() + kNoticeDelay);
}

void ReaderSession::send_notices() {
  if (std::exchange(notices_scheduled_, false)) notice_timer_->cancel();
  notices_.answered = credit_.number;
  notices_.horizon = store_.ring().horizon();
  notices_.at_risk = store_.ring().at_risk();
  notices_.load.value = store_.load();
  notices_.draining = store_.draining();
  wire::send(link_, notices_);
  notices_.held.clear();
  notices_.gone.clear();
  notices_.dropped.clear();
  notices_.in_time.clear();
}

}  // namespace framealign
