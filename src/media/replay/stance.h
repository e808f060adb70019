#pragma once

#include "base/wire/channel_messages.h"
#include "base/wire/view.h"

namespace framealign::media {

// What a channel of a pair of routers does from one slot on. Each later slot's picture follows from it by arithmetic,
// so a router that hears of it late, or falls behind, still shows what the other does.
struct Stance {
  static constexpr auto kLayout = wire::Layout::growable;

  uint64_t version = 0;
  ClusterTime from{};
  FrameRate rate;    // of the slots
  ChannelOrder cue;  // with no excerpts while it is live
  uint32_t item = 0;
  Excerpt shown;  // its `in` is the position at `from`
  bool is_paused = false;
  FRAMEALIGN_FIELDS(version, from, rate, cue, item, shown, is_paused)

  bool is_live() const { return cue.excerpts.empty(); }
  bool well_formed() const;
  ClusterTime position_at(const View& view, ClusterTime slot) const;  // which may be past the out point
  double speed_at(const View& view, ClusterTime slot) const;
  // The first slot after those of the excerpt's last picture, which lasts from `begins` to `ends`. Empty unless that
  // slot has come by `now`.
  std::optional<ClusterTime> slot_after(const View& view, ClusterTime begins, ClusterTime ends, ClusterTime now) const;
};

// Time for one router's word to pass through a node to the other.
inline constexpr Duration kTimeToTell = 100ms;
// A fast replay goes on at a speed of 1 from here.
inline constexpr Duration kNearestToLive = 500ms;

// A later order has a higher version. Each stance that follows from it with no further order has the next one, and
// either router works out the same.
uint64_t version_of_an_order(ClusterTime now, uint64_t random, uint64_t highest);
uint64_t order_of(uint64_t version);

}  // namespace framealign::media
