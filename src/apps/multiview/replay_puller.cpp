#include "apps/multiview/replay_puller.h"

#include <algorithm>

#include "apps/multiview/timing.h"

namespace framealign::multiview {
namespace {

constexpr size_t kLines = 8;
constexpr Duration kLookInterval = 5ms;
constexpr Duration kFirstSpan = 80ms;  // a browser's decoder wants a few frames more
constexpr Duration kSpan = 1s;
constexpr Duration kLongestYield = 400ms;  // to others' first pictures
static_assert(kLongestYield < kSpan);
constexpr Duration kUnsavedInterval = 80ms;  // between questions for frames that are not saved yet

}  // namespace

ReplayPuller::ReplayPuller(Host& host, Shelf& shelf, bool in_full)
    : host_(host), shelf_(shelf), in_full_(in_full), timer_(host.make_timer([this] { follow_shelf(); })) {
  timer_->set(host.now());
}

Result<std::unique_ptr<ReplayPuller>> ReplayPuller::start(Host& host, const LedgerOptions& options, Shelf& shelf,
                                                          bool in_full) {
  std::unique_ptr<ReplayPuller> self(new ReplayPuller(host, shelf, in_full));
  while (self->lines_.size() < kLines) {
    Line& line = self->lines_.emplace_back();
    auto reader = LedgerReader::open(host, options, [&line] { line.loader->follow(); });
    if (!reader) return tl::unexpected(reader.error());
    line.reader = std::move(*reader);
    line.loader = std::make_unique<TapeLoader>(*line.reader, [puller = self.get()] {
      puller->has_loaded_ = true;
      puller->timer_->set(puller->host_.now());
    });
  }
  return self;
}

// By whether they have begun, and how far they have come.
std::map<std::pair<bool, ClusterTime>, std::vector<ReplayPuller::Replay*>> ReplayPuller::find_hungry() {
  std::map<std::pair<bool, ClusterTime>, std::vector<Replay*>> hungry;
  const bool is_pressed =
      std::ranges::any_of(lines_, [](const Line& line) { return line.is_urgent && !line.loader->is_idle(); });
  const std::scoped_lock held(shelf_.mutex);
  std::erase_if(replays_, [](const auto& each) { return each.first->abandoned; });
  for (const auto& reel : shelf_.replays) {
    if (reel->opened_in_full != in_full_) continue;
    if (!replays_.contains(reel)) replays_.emplace(reel, Replay{{reel->camera(), reel->replay_from().value()}});
    Replay& replay = replays_.at(reel);
    if (replay.line != nullptr && replay.line->loader->is_idle()) replay.line = nullptr;
    const ClusterTime through = replay.filler.through();
    Duration rest = through < replay.asked_through ? kUnsavedInterval : 0ns;
    if (is_pressed && replay.filler.has_begun()) rest = kLongestYield;
    if (replay.line == nullptr && through < reel->wanted_until && host_.now() >= replay.asked_at + rest)
      hungry[{replay.filler.has_begun(), through}].push_back(&replay);
  }
  return hungry;
}

bool ReplayPuller::has_news() {
  const std::scoped_lock held(shelf_.mutex);
  const bool is_wanted = std::exchange(demands_seen_, shelf_.demands) != shelf_.demands;
  return std::exchange(has_loaded_, false) || is_wanted || shelf_.replays.size() < replays_.size();
}

void ReplayPuller::follow_shelf() {
  timer_->set(host_.now() + kLookInterval);
  if (!has_news()) return;
  const View& view = lines_.front().reader->view();
  for (auto& [reel, replay] : replays_) {
    for (const Group& group : replay.filler.take_groups()) {
      const std::scoped_lock held(shelf_.mutex);
      reel->take(group, view);
    }
  }
  const auto is_idle = [](const Line& line) { return line.loader->is_idle(); };
  for (const auto& [place, replays] : find_hungry()) {
    const auto [has_begun, from] = place;
    // Half of the lines are kept for first pictures.
    if (std::cmp_less_equal(std::ranges::count_if(lines_, is_idle), has_begun ? kLines / 2 : 0)) return;
    Line& line = *std::ranges::find_if(lines_, is_idle);
    const ClusterTime to = advanced(view, from, has_begun ? kSpan : kFirstSpan);
    TapeLoader::Tapes tapes;
    for (Replay* replay : replays) {
      tapes.push_back(replay->filler.tape());
      std::tie(replay->line, replay->asked_through, replay->asked_at) = std::tuple(&line, to, host_.now());
    }
    line.is_urgent = !has_begun;
    line.loader->load(std::move(tapes), from, to);
  }
}

}  // namespace framealign::multiview
