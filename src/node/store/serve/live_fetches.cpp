#include "node/store/serve/live_fetches.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kMaxReadingBytes = size_t{4} << 20;
constexpr size_t kFetchStepsPerTurn = 32;
constexpr size_t kFetchStepsOnFullWire = 3;  // so that a reader that gets little still moves on with all its cameras
constexpr size_t kMaxFetchTurnsAtOnce = 128;
constexpr size_t kMaxOpenFetches = 4 * kMaxCamerasPerOutput;
constexpr Duration kFetchRetry = 5ms;

}  // namespace

Result<> LiveFetches::add(const Fetch& request) {
  if (fetches_.size() >= kMaxOpenFetches) return failure("a link has at most {} open fetches", kMaxOpenFetches);
  open({request.entries, host_.now()});
  serve();
  return {};
}

void LiveFetches::open(const OpenFetch& fetch) {
  const auto& [slot, range] = fetch.entries;
  const auto found = subscriptions_.find(slot);
  if (found == subscriptions_.end() || range.first >= range.end) return;
  const auto first = found->second.camera.first_from(range.start());
  fetches_.emplace(first && first->position < range.limit() ? first->held.time : ClusterTime{}, fetch);
}

void LiveFetches::serve() {
  const MachineTime now = host_.now();
  const auto has_room = [&] {
    return reading_bytes_ < kMaxReadingBytes && sender_.has_room_to_fetch(reading_bytes_, now);
  };
  const size_t steps = sender_.wire_is_full(now) ? kFetchStepsOnFullWire : kFetchStepsPerTurn;
  for (size_t turn = 0; !fetches_.empty() && has_room(); ++turn) {
    if (turn == kMaxFetchTurnsAtOnce) return fetch_timer_->set(now + kFetchRetry);
    OpenFetch fetch = fetches_.extract(fetches_.begin()).mapped();
    auto& [slot, range] = fetch.entries;
    const auto found = subscriptions_.find(slot);
    std::vector<LiveStore::Wanted> from_disk;
    for (size_t step = 0; found != subscriptions_.end() && range.first < range.end && step < steps && has_room();
         ++step) {
      range.first = serve_start_of(range, found->second, from_disk);
    }
    if (!from_disk.empty()) read_for(slot, std::move(from_disk));
    open(fetch);
  }
}

uint64_t LiveFetches::serve_start_of(Range range, Subscription& subscription,
                                     std::vector<LiveStore::Wanted>& from_disk) {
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
    sender_.offer(subscription, item->held, host_.now());
    return range.first + 1;
  } else if (item && (subscription.wants_payload_at(item->held.time) || is_last(range.start()))) {
    from_disk.push_back({&subscription.camera, item->position});
    reading_bytes_ += kRecordHeaderBytes + item->held.payload_bytes;
    return range.first + 1;
  } else if (item) {
    next = std::min(next, camera.end_of_cold_stretch(item->position, sender_.credit().since));
    if (is_last({next.run, next.index - 1})) --next.index;
  }
  append_range(sender_.notices().gone, subscription.slot(), {range.run, range.first, next.index});
  sender_.send_notices_soon();
  return next.index;
}

void LiveFetches::read_for(uint32_t slot, std::vector<LiveStore::Wanted> wanted) {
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
        append_range(sender_.notices().gone, slot, Range::of(wanted[i].position));
        sender_.send_notices_soon();
      }
    }
    serve();
  };
  store_.read(std::move(wanted), lifetime_.guard(std::move(deliver)));
}

}  // namespace framealign
