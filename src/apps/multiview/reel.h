#pragma once

#include <deque>
#include <optional>
#include <string>

#include "apps/multiview/records.h"
#include "media/common/rough_mark.h"
#include "playout/output/group.h"

namespace framealign::multiview {

// A few seconds of one camera in decode order, live or from history. Any number of browsers read it, each from a place
// of its own, so a slow one makes nothing pile up.
class Reel {
 public:
  // A frame, or else the start of a stretch without any.
  struct Item {
    Record record;
    ClusterTime complete_through{};  // with this item, all frames up to then have come
    std::optional<Position> frame;
    bool key = false;
  };

  Reel(std::string camera, std::optional<ClusterTime> replay_from);

  void take(const Group& group, const View& view);

  // Items are numbered on from 0, also once the first have gone.
  uint64_t begin() const { return begin_; }
  uint64_t end() const { return begin_ + items_.size(); }
  const Item& at(uint64_t number) const { return items_.at(number - begin_); }
  uint64_t start_for(ClusterTime time) const;  // the keyframe that this time's picture needs, or else the first item
  bool reaches(ClusterTime time) const;        // it has that time, or will in a moment

  const std::string& camera() const { return camera_; }
  const std::optional<ClusterTime>& replay_from() const { return replay_from_; }
  ClusterTime through() const { return through_; }
  size_t bytes() const { return bytes_; }

  // Readers set these, for whoever fills it.
  Duration last_wanted{};  // as raw_now()
  Duration last_wanted_in_full{};
  ClusterTime wanted_until{};
  std::string wanted_by;        // the name of its last reader's key
  bool opened_in_full = false;  // by a full-rate tile
  bool abandoned = false;       // nothing more will come

 private:
  struct LastGap {
    GapReason reason;
    ClusterTime named;
    ClusterTime began;  // at the earliest
  };

  void note(const Gap& gap, ClusterTime instant);
  void note_absence(const Group& group, const View& view);
  void add(const Frame& frame, const View& view);
  void add(Item item);
  void trim();

  std::string camera_;
  std::optional<ClusterTime> replay_from_;
  std::deque<Item> items_;
  uint64_t begin_ = 0;
  size_t bytes_ = 0;
  ClusterTime whole_from_{};
  ClusterTime start_{};
  ClusterTime through_{};
  uint32_t era_ = 0;
  ClusterTime last_shown_{};
  ClusterTime latest_frame_{};  // B-frames' references come ahead of their time
  ClusterTime trouble_from_{};
  Duration reordering_{};    // of its lead-in, whose last pictures may come only with a later one
  Duration period_ = 100ms;  // until a frame tells
  std::string_view trouble_;
  std::optional<LastGap> last_gap_;
  media::RoughMark rough_;
};

Record trouble_record(ClusterTime from, std::string_view trouble);

}  // namespace framealign::multiview
