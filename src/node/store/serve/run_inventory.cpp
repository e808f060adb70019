#include "node/store/serve/run_inventory.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "base/core/track_name.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

constexpr uint64_t kNone = RunPlaces::kNone;
constexpr size_t kBytesPerPart = size_t{256} << 10;
constexpr uint64_t kEntriesSampledForSize = 16;
constexpr uint64_t kEntriesBetweenSamples = 250;
constexpr size_t kAnswersToLookAtAll = 50;       // the logs that the query does not take in
constexpr Duration kLongestUsualBundle = 500ms;  // the index has only a bundle's first time

struct Bounds {
  ClusterTime earliest;
  ClusterTime latest;
  uint32_t bytes = 0;
};

// Of a saved entry. They are exact unless it is on the shelf.
Bounds bounds_of(StoredCamera& camera, Position position) {
  if (const Held* held = camera.index.find(position)) return {held->time, held->time, held->payload_bytes};
  const Shelf::Piece* piece = camera.shelf.find(position);
  invariant(piece != nullptr);
  return {piece->oldest, piece->newest, piece->mean_payload_bytes};
}

uint32_t sampled_bytes(StoredCamera& camera, const Range& range) {
  const uint64_t count = std::min(range.size(), kEntriesSampledForSize);
  uint64_t total = 0;
  for (uint64_t index = range.end - count; index < range.end; ++index)
    total += bounds_of(camera, {range.run, index}).bytes;
  return static_cast<uint32_t>(total / count);
}

std::span<const Range> ranges_of(std::span<const Range> all, RunId run) {
  return std::ranges::equal_range(all, run, {}, &Range::run);
}

// The last saved index below `limit`.
std::optional<uint64_t> saved_before(const RunHolding& run, uint64_t limit) {
  const auto after = std::ranges::lower_bound(run.saved, limit, {}, &SavedSpan::first);
  if (after == run.saved.begin()) return std::nullopt;
  return std::min(limit, std::prev(after)->end) - 1;
}

bool has_unbroken(const RunHolding& run, uint64_t first, uint64_t last) {
  return std::ranges::any_of(run.saved, [&](const SavedSpan& span) { return span.first <= first && last < span.end; });
}

// No entry that turns up can move them.
bool is_final(const RunPlaces& start, const RunHolding& run) {
  return start.first_within == 0 || (start.first_within != kNone && start.keyframe_before != kNone &&
                                     has_unbroken(run, start.keyframe_before, start.first_within));
}

// Given the first entry that this store has of a bundle. After a hole, it may have begun at another store.
uint64_t earliest_bundle_start(const RunHolding& run, uint64_t index) {
  return saved_before(run, index) == index - 1 ? index : index - std::min<uint64_t>(index, kMaxBundleFrames - 1);
}

}  // namespace

RunInventory::RunInventory(Store& store, const Identity& peer, ListRuns query)
    : store_(store), peer_(peer), query_(std::move(query)), choice_(query_.cameras) {
  for (const auto& [camera, from] : query_.starts) starts_[camera] = from;
}

void RunInventory::introduce(StoredCamera& camera, Told& told, Inventory& summary) {
  const std::string name(camera_of_log(camera.name));
  told.log.emplace(camera);
  if (!peer_.may(Action::watch_the_past, name)) {
    if (peer_.may(Action::watch_the_past, camera_of(name)) && choice_.includes(name)) summary.forbidden.push_back(name);
    return;
  }
  summary.new_cameras.push_back(name);
  told.selected = choice_.includes(name);
  told.from = starts_.try_emplace(name, query_.from).first->second;
}

void RunInventory::introduce_new_logs(Inventory& summary) {
  if (std::exchange(logs_begun_, store_.logs_begun()) == store_.logs_begun()) return;
  for (; told_.size() < store_.cameras().size(); told_.emplace_back())
    untold_.push_back(static_cast<uint32_t>(told_.size()));
  std::erase_if(untold_, [&](uint32_t id) {
    StoredCamera& camera = store_.cameras()[id];
    if (camera.saved.empty()) return false;
    introduce(camera, told_[id], summary);
    if (told_[id].selected) selected_.push_back(id);
    return true;
  });
}

// So that the store can give its place to another log.
bool RunInventory::forget_if_empty(uint32_t id) {
  Told& told = told_[id];
  if (!told.log || !(*told.log)->saved.empty()) return false;
  told = {};
  untold_.push_back(id);
  return true;
}

std::vector<Inventory> RunInventory::answer(uint64_t number, ClusterTime released_through) {
  released_through_ = released_through;
  Inventory summary{.number = number, .draining = store_.draining()};
  if (number == query_.number) {
    std::ranges::copy_if(choice_.names(), std::back_inserter(summary.forbidden),
                         [&](const std::string& name) { return !peer_.may(Action::watch_the_past, name); });
  }
  std::vector<RunHolding> runs;
  introduce_new_logs(summary);
  runs.reserve(selected_.size());
  std::erase_if(selected_, [&](uint32_t id) {
    Told& told = told_[id];
    if (!add_changes(**told.log, told, runs)) summary.coverage = Coverage::loading;
    return forget_if_empty(id);
  });
  for (size_t count = (told_.size() / kAnswersToLookAtAll) + 1; count > 0 && !told_.empty(); --count) {
    last_looked_at_ = (last_looked_at_ + 1) % static_cast<uint32_t>(told_.size());
    if (!told_[last_looked_at_].selected) forget_if_empty(last_looked_at_);
  }
  if (!store_.ring().recovered()) summary.coverage = Coverage::loading;
  if (summary.coverage == Coverage::whole && (!store_.has_all_it_had() || store_.ring_is_lost()))
    summary.coverage = Coverage::partial;
  summary.found_until = store_.found_until();
  summary.horizon = store_.ring().horizon();
  summary.at_risk = store_.ring().at_risk();
  summary.least_delay = peer_.least_delay;
  summary.relief = store_.overload().relief();
  summary.oldest = store_.ring().oldest();

  std::vector<Inventory> parts;
  size_t bytes = 0;
  for (RunHolding& run : runs) {
    bytes += wire::encoded_size(run);
    summary.runs.push_back(std::move(run));
    if (bytes < kBytesPerPart) continue;
    parts.push_back({.number = number, .is_last = false, .runs = std::exchange(summary.runs, {})});
    bytes = 0;
  }
  parts.push_back(std::move(summary));
  return parts;
}

Position RunInventory::first_too_young(const StoredCamera& camera) {
  if (peer_.least_delay == 0ns) return {UINT64_MAX};
  const auto [position, shelved_in] = camera.first_reaching(released_through_ - kLongestUsualBundle);
  if (shelved_in) load(*shelved_in);
  return camera.saved.empty() ? Position{} : std::min(position, camera.saved.ranges().back().limit());
}

bool RunInventory::add_changes(StoredCamera& camera, Told& told, std::vector<RunHolding>& runs) {
  const std::vector<Range>& saved = camera.saved.ranges();
  const Position was_withheld_from =
      std::exchange(told.withheld_from, std::max(told.withheld_from, first_too_young(camera)));
  const auto has_more_released = [&](RunId run) {
    return told.withheld_from != was_withheld_from && was_withheld_from.run <= run && run <= told.withheld_from.run;
  };
  if (saved == told.saved && told.withheld_from == was_withheld_from) return true;
  for (std::span<const Range> rest = told.saved; !rest.empty();
       rest = rest.subspan(ranges_of(rest, rest[0].run).size())) {
    if (!ranges_of(saved, rest[0].run).empty()) continue;
    runs.push_back({camera.name, rest[0].run});
    told.starts.erase(rest[0].run);
  }
  bool is_placed = true;
  std::vector<Range>& now_told = spare_ranges_;
  now_told.clear();
  for (std::span<const Range> rest = saved; !rest.empty();) {
    std::span<const Range> of_run = ranges_of(rest, rest[0].run);
    rest = rest.subspan(of_run.size());
    if (const auto before = ranges_of(told.saved, of_run[0].run);
        !std::ranges::equal(of_run, before) || has_more_released(of_run[0].run)) {
      if (std::optional<RunHolding> run = describe(camera, told, of_run)) {
        runs.push_back(std::move(*run));
      } else {
        is_placed = false;
        of_run = before;
      }
    }
    now_told.insert(now_told.end(), of_run.begin(), of_run.end());
  }
  told.saved.swap(now_told);
  return is_placed;
}

uint32_t RunInventory::usual_bytes(StoredCamera& camera, Told& told, const Range& last) {
  const Range& sample = told.sample;
  if (sample.run != last.run || sample.size() < kEntriesSampledForSize ||
      last.end - sample.end > kEntriesBetweenSamples)
    std::tie(told.sample, told.usual_bytes) = std::pair(last, sampled_bytes(camera, last));
  return told.usual_bytes;
}

std::optional<RunHolding> RunInventory::describe(StoredCamera& camera, Told& told, std::span<const Range> saved) {
  RunHolding run{.log = camera.name, .run = saved[0].run, .usual_entry_bytes = usual_bytes(camera, told, saved.back())};
  for (Range range : saved) {
    if (range.limit() > told.withheld_from) {
      range.end = std::max(range.start(), told.withheld_from).index;
      run.withheld_from = std::min(run.withheld_from, range.end);
      if (range.size() == 0) break;
    }
    run.saved.push_back({range.first, range.end, bounds_of(camera, range.start()).earliest,
                         bounds_of(camera, {range.run, range.end - 1}).latest});
  }
  if (camera.overwritten_before.run == run.run) run.overwritten_before = camera.overwritten_before.index;
  const Held* opening = camera.index.find({run.run, 0});
  run.opens_without_keyframe = opening != nullptr && !opening->key;

  const auto known = told.starts.find(run.run);
  const std::optional<RunPlaces> start =
      known != told.starts.end() ? known->second : find_start(camera, run, told.from);
  const std::optional<uint64_t> beyond = first_reaching(camera, run, query_.to);
  if (!start || !beyond) return std::nullopt;
  run.places = *start;
  run.places.first_beyond = *beyond;
  if (known == told.starts.end() && is_final(*start, run)) told.starts.emplace(run.run, *start);
  return run;
}

std::optional<RunPlaces> RunInventory::find_start(StoredCamera& camera, const RunHolding& run, ClusterTime from) {
  const auto within = first_reaching(camera, run, camera.own_time_of(from, store_.ring().skips()));
  if (!within) return std::nullopt;
  RunPlaces places{.first_within = *within};
  std::optional<ClusterTime> last_time;
  uint64_t last = 0;
  for (auto index = saved_before(run, *within); index; index = saved_before(run, *index)) {
    const Held* held = camera.index.find({run.run, *index});
    if (held == nullptr) {
      // An old take is not worth a read of the disk, which may hang.
      if (*within != kNone) return load(camera.shelf.find({run.run, *index})->segment), std::nullopt;
      if (!last_time) places.bundle_before = *index - std::min<uint64_t>(*index, kMaxBundleFrames - 1);
      break;
    }
    if (!last_time) std::tie(last_time, last) = std::pair(held->time, *index);
    const bool is_in_last_bundle = held->time == *last_time;
    if (is_in_last_bundle) places.bundle_before = earliest_bundle_start(run, *index);
    // In an open GOP, the rest of a keyframe's bundle is shown before it, and needs the GOP before.
    const bool has_leading_frames = is_in_last_bundle && *index < last;
    if (held->key && (!has_leading_frames || *index == 0)) places.keyframe_before = *index;
    if (places.keyframe_before != kNone || last - *index >= RunPlaces::kLongestLeadIn) break;
  }
  return places;
}

std::optional<uint64_t> RunInventory::first_reaching(StoredCamera& camera, const RunHolding& run, ClusterTime time) {
  const auto span = std::ranges::find_if(run.saved, [&](const SavedSpan& each) { return each.latest >= time; });
  if (span == run.saved.end()) return kNone;
  const auto is_before = [&](uint64_t index) { return bounds_of(camera, {run.run, index}).latest < time; };
  const uint64_t index = *std::ranges::partition_point(std::views::iota(span->first, span->end - 1), is_before);
  if (bounds_of(camera, {run.run, index}).earliest >= time) return index;
  const Shelf::Piece* piece = camera.shelf.find({run.run, index});
  if (piece == nullptr) return index;
  load(piece->segment);
  return std::nullopt;
}

void RunInventory::load(uint64_t segment) {
  if (!loading_.insert(segment).second) return;
  store_.chapters().load({segment}, lifetime_.guard([this, segment] { loading_.erase(segment); }));
}

}  // namespace framealign
