#include "node/store/serve/reader_session.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kManyCameras = 512;
constexpr size_t kPrefetchedSubscriptions = 16;

}  // namespace

ReaderSession::ReaderSession(Host& host, LiveStore& store, const SilentSources& sources, Link& link, Supplier* supplier)
    : host_(host),
      store_(store),
      link_(link),
      sender_(host, store, link, *this),
      context_{host, store, sources, sender_, supplier},
      fetches_(host, store, sender_, subscriptions_) {}

ReaderSession::ReaderSession(Host& host, Store& store, const SilentSources& sources, Link& link, Supplier* supplier)
    : ReaderSession(host, static_cast<LiveStore&>(store), sources, link, supplier) {
  lookups_.emplace(host, store, link,
                   [this](const Found& found, Bytes payload) { sender_.send(found, host_.now(), std::move(payload)); });
}

size_t ReaderSession::streams_served() const {
  return static_cast<size_t>(std::ranges::count_if(in_order_, &Subscription::is_source));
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
    sender_.send(Presence{request.slot, AgentState::forbidden}, host_.now());
    return {};
  }
  const LiveStore::Use use =
      subscriptions_.size() < kManyCameras ? LiveStore::Use::reading : LiveStore::Use::reading_many;
  return store_.open_camera(request.camera, use).map([&](StoredCamera* camera) {
    in_order_.push_back(&subscriptions_.try_emplace(request.slot, context_, *camera, request).first->second);
    in_order_.back()->catch_up(host_.now());
    sender_.send_queued(host_.now());
    sender_.send_notices_soon();
  });
}

Result<> ReaderSession::handle(const Unsubscribe& request) {
  if (const auto found = subscriptions_.find(request.slot); found != subscriptions_.end()) {
    sender_.withdraw(request.slot);
    std::erase(in_order_, &found->second);
    subscriptions_.erase(found);
  }
  return {};
}

Result<> ReaderSession::handle(const ChooseSource& request) {
  if (const auto found = subscriptions_.find(request.slot); found != subscriptions_.end())
    found->second.choose_source(request.source);
  return {};
}

Result<> ReaderSession::handle(const Want& request) {
  if (const auto found = subscriptions_.find(request.slot); found != subscriptions_.end()) found->second.want(request);
  return {};
}

Result<> ReaderSession::handle(const Advance& request) {
  if (!plausible_time(request.since) || !plausible_time(request.until)) return failure("its credit is out of range");
  sender_.take_credit(request);
  catch_up_all();
  return {};
}

void ReaderSession::catch_up_all() {
  const MachineTime now = host_.now();
  sender_.begin_round(now);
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
  sender_.end_round(now);
}

void ReaderSession::send_more() {
  const MachineTime now = host_.now();
  sender_.send_queued(now);
  fetches_.serve();
  sender_.send_padding(now);
}

Result<> ReaderSession::handle(const Lookup& request) {
  return lookups_ ? lookups_->add(request) : failure("a relay has no history, so look up frames at a node");
}

Result<> ReaderSession::handle(const Heartbeat& heartbeat) {
  sender_.send(heartbeat, host_.now());
  return {};
}

}  // namespace framealign
