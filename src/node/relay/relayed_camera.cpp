#include "node/relay/relayed_camera.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "node/store/index/frame_memory.h"
#include "playout/output/group.h"

namespace framealign {
namespace {

constexpr size_t kMostOldEntries = 2 * LogIndex::kMaxKeyframeSearch;  // whatever their times say
constexpr size_t kMostOpenRuns = 16;
constexpr size_t kMostEarlierArrivals = 1024;
constexpr ArrivalAge kAgeStep = 25;  // so that neighbours mostly have one age

}  // namespace

RelayedCamera::RelayedCamera(StoredCamera& camera, Subscribe first, MachineTime now)
    : camera_(camera), start_(std::move(first)), started_at_(now), known_from_(start_.from_time) {
  camera.hearsay = &hearsay_;
}

RelayedCamera::~RelayedCamera() {
  while (!kept_.empty()) forget_first();
  camera_.hearsay = nullptr;
}

bool RelayedCamera::is_starting(MachineTime now) const { return now < started_at_ + kMaxLiveAge; }

// Each store begins with its own last frame before the time that we ask for, and a former holder's can be long before.
bool RelayedCamera::skips_frames_after(Position position) const {
  for (auto kept = std::prev(kept_.upper_bound(position)); kept != kept_.end(); ++kept) {
    const EntryHeader& header = kept->second.entry.header;
    if (header.bundle_time + header.bundle_size * header.rate.period() >= known_from_) break;
    if (header.kind != EntryKind::end && !kept_.contains({header.run, header.index + 1}))
      return std::next(kept) != kept_.end();
  }
  return false;
}

bool RelayedCamera::has_all_for(const Subscribe& request, MachineTime now) const {
  const Position first = std::max(request.from, camera_.index.last_before(request.from_time, request.from_keyframe));
  // Frames that were too late for the readers so far may be in time for this one.
  if (first_too_late_from(first)) return false;
  const bool was_asked_for = request.from_time >= start_.from_time && request.from >= start_.from;
  if ((is_starting(now) || kept_.empty()) && was_asked_for && (start_.from_keyframe || !request.from_keyframe))
    return true;
  if (kept_.empty() || first < kept_.begin()->first) return false;
  if (request.from_time < known_from_ && skips_frames_after(first)) return false;
  const auto there = kept_.find(first);
  return !request.from_keyframe || first == request.from || (there != kept_.end() && there->second.entry.header.key);
}

std::optional<Position> RelayedCamera::first_too_late_from(Position position) const {
  const auto ahead = std::ranges::subrange(hearsay_.headers_only.lower_bound(position), hearsay_.headers_only.end());
  const auto found = std::ranges::find_if(ahead, [](const auto& each) { return each.second == LeftOut::too_late; });
  return found != ahead.end() ? std::optional(found->first) : std::nullopt;
}

std::optional<Subscribe> RelayedCamera::request_for_late_frames(ClusterTime useful_from) const {
  const std::optional<Position> first = first_too_late_from(camera_.index.last_before(useful_from, false));
  if (!first) return std::nullopt;
  return Subscribe{.camera = camera_.name, .from = *first, .from_time = std::max(useful_from, known_from_)};
}

std::optional<Subscribe> RelayedCamera::reach_back_for(const Subscribe& request, Position pulled_to, MachineTime now) {
  if (has_all_for(request, now)) return std::nullopt;
  Subscribe start = request;
  // The other readers still need all that has yet to come.
  start.from = std::min(start.from, pulled_to);
  if (is_starting(now) || kept_.empty()) {
    start.from_time = std::min(start.from_time, start_.from_time);
    start.from_keyframe |= start_.from_keyframe;
  } else {
    const auto next = kept_.lower_bound(pulled_to);
    const Kept& last = (next == kept_.begin() ? next : std::prev(next))->second;
    start.from_time = std::min(start.from_time, std::max(last.entry.header.bundle_time + 1ns, known_from_));
  }
  start_ = start;
  started_at_ = now;
  was_known_from_ = std::exchange(known_from_, std::min(known_from_, start.from_time));
  return start;
}

void RelayedCamera::take(const Delivery& delivery, const Bytes& payload, MachineTime now) {
  const EntryHeader& header = delivery.header;
  const Position position = header.position();
  const auto [place, is_new] = kept_.try_emplace(position);
  if (!is_new && !(delivery.with_payload && hearsay_.headers_only.erase(position) > 0)) return;
  const Entry& entry = (place->second = {{header, payload}, now}).entry;
  if (is_new) {
    camera_.index.insert(position, describe(entry));
    camera_.index.note_arrival(header, age_of_bundle(header, delivery.age));
  }
  if (!delivery.with_payload) hearsay_.headers_only[position] = delivery.left_out;
  Held& held = *camera_.index.find(position);
  held.in_memory = &entry;
  held.payload_bytes = static_cast<uint32_t>(payload.size());
  if (header.kind == EntryKind::end) {
    open_runs_.erase(position.run);
    unended_runs_.erase(position.run);
  } else if (position > camera_.newest || !camera_.run_ends.contains(position.run)) {
    open_runs_[position.run] = position.index + 1;
    if (open_runs_.size() > kMostOpenRuns) open_runs_.erase(open_runs_.begin());
  }
  camera_.announce(position, held, now);
}

bool RelayedCamera::take_news_of_backlog(Range held) {
  if (tenure_of(held.run) >= tenure_of(camera_.newest.run)) return false;
  const auto run = open_runs_.find(held.run);
  if (run == open_runs_.end() || held.end <= run->second) return false;
  open_runs_.erase(run);
  return true;
}

std::optional<ClusterTime> RelayedCamera::note_run(RunId run, ClusterTime present, MachineTime now) {
  if (run != Gap::kLaterRuns && !camera_.run_ends.contains(run)) unended_runs_.insert(run);
  if (unended_runs_.size() > kMostOpenRuns) unended_runs_.erase(unended_runs_.begin());
  const bool is_from_before = was_known_from_ && is_starting(now) && run < camera_.newest.run;
  const ClusterTime reached = is_from_before ? *was_known_from_ - 1ns : std::max(present, start_.from_time);
  if (run != Gap::kLaterRuns && (camera_.run_ends.contains(run) || run <= camera_.last_forgotten_run))
    return std::nullopt;
  if (run != Gap::kLaterRuns) camera_.note_run_end(run, reached);
  return reached;
}

std::vector<RunId> RelayedCamera::displaced_runs() const {
  std::vector<RunId> runs;
  if (!hearsay_.presence || !hearsay_.presence->has_standby) return runs;
  std::set<RunId> unended = unended_runs_;
  for (const RunId run : open_runs_ | std::views::keys) unended.insert(run);
  for (const RunId run : unended) {
    if (tenure_of(run) < tenure_of(hearsay_.presence->newest_run)) runs.push_back(run);
  }
  return runs;
}

void RelayedCamera::note_arrivals(Arrivals arrivals) {
  if (!kept_.empty() && arrivals.seqs.start() >= kept_.begin()->first) return;
  std::deque<Arrivals>& earlier = hearsay_.earlier_arrivals;
  Arrivals* last = earlier.empty() ? nullptr : &earlier.back();
  if (last != nullptr && last->below == arrivals.below && last->seqs.limit() == arrivals.seqs.start()) {
    last->seqs.end = arrivals.seqs.end;
    return;
  }
  if (earlier.size() == kMostEarlierArrivals) earlier.pop_front();
  earlier.push_back(arrivals);
}

void RelayedCamera::note_presence(const Presence& presence, MachineTime listening_since) {
  hearsay_.listening_since = listening_since;
  if (std::exchange(hearsay_.presence, presence) != presence) camera_.tell_presence();
}

void RelayedCamera::forget_old(ClusterTime present, MachineTime now) {
  const Position needed = camera_.index.last_before(present - kMaxLiveAge, true);
  while (!kept_.empty() && now > kept_.begin()->second.arrived + kMaxLiveAge &&
         (kept_.begin()->first < needed || kept_.size() > kMostOldEntries)) {
    forget_first();
  }
}

void RelayedCamera::forget_first() {
  const Position position = kept_.begin()->first;
  const ArrivalAge age = camera_.index.find(position)->age;
  camera_.index.erase(position);
  if (!camera_.dropped.empty()) camera_.dropped.remove_before(position);
  hearsay_.headers_only.erase(position);
  kept_.erase(kept_.begin());
  if (age < arrival_age(kMaxLiveAge))
    note_arrivals({Range::of(position), static_cast<ArrivalAge>(age - (age % kAgeStep) + kAgeStep)});
}

}  // namespace framealign
