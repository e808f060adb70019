#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "media/common/codec.h"
#include "media/out/silence.h"
#include "media/out/track_clock.h"
#include "playout/output/group.h"

namespace framealign::media {

// Which of a camera's tracks this is, if it is one.
std::optional<size_t> track_of(const std::string& camera, const Camera& track);

// Passes on one camera's frames in decode order, and cuts to another at that one's next keyframe. The old camera plays
// until then, but for a bundle of B-frames that reaches past that keyframe, so every picture keeps its own stamp.
// It fills missing sound with silence, since readers hold their pictures until sound comes.
class Splicer {
 public:
  using Emit = std::function<void(const std::string& camera, const Group& frames)>;

  explicit Splicer(const std::string& camera) : on_air_(camera), wanted_(camera) {}

  void point_at(const std::string& camera, ClusterTime not_before = {});
  // It fails for a wanted camera that running decoders could not follow, and stops wanting it.
  // `coming` is what the output has in hand of that camera, in decode order.
  Result<> take(const Group& group, bool has_readers, const Emit& emit, std::span<const EntryHeader> coming = {});

  const std::string& on_air() const { return on_air_; }
  const std::string& wanted() const { return wanted_; }
  bool has_shown_a_picture() const { return format_.has_value(); }
  bool cutting() const { return cut_.has_value(); }
  bool settled() const { return !cut_ && wanted_ == on_air_; }
  bool wanted_has_pictures() const { return wanted_has_pictures_; }
  std::set<std::string> cameras() const;  // whose frames it needs

 private:
  struct Cut {
    std::string camera;
    EntryHeader keyframe;
    Group held;
  };

  // What the wanted camera has shown while readers have never had a picture. They learn a stream's tracks at its start.
  struct Preview {
    ClusterTime since{};
    std::map<size_t, Frame> sounds;  // the last of each track
  };

  // What is known of the next cut before its group.
  struct Outlook {
    std::optional<ClusterTime> keyframe;  // its slot
    ClusterTime none_until = ClusterTime::max();
  };

  void preview(const Group& group);
  Outlook look_ahead(ClusterTime now, bool has_readers, std::span<const EntryHeader> coming) const;
  Result<> look_for_keyframe(const Group& group, bool has_readers);
  Result<bool> can_cut_to(const Frame& frame, bool has_readers) const;
  void hold_new_frames(const Group& group);
  void pass_on(const Group& group, const Emit& emit);
  void pass_pictures(Group& passed);
  bool precedes_cut(ClusterTime slot, ClusterTime instant, ClusterTime now) const;
  void add_silence(size_t track, ClusterTime until, Group& group);
  bool goes_on_air(size_t track, const EntryHeader& header) const;

  std::string on_air_;
  std::string wanted_;
  ClusterTime not_before_{};
  bool wanted_has_pictures_ = false;
  std::optional<Cut> cut_;
  std::optional<Preview> preview_;
  std::optional<EntryHeader> first_keyframe_;  // of the camera on air, if it was cut to
  std::optional<uint32_t> format_;
  Outlook outlook_;
  std::optional<Duration> missed_period_;  // of the wanted camera, once a keyframe of it has come unforeseen
  std::deque<Frame> waiting_;              // pictures of the camera on air that the cut may come before
  SlotPicker slots_;
  ClusterTime last_slot_{};
  ClusterTime last_picture_{};
  std::array<SilenceFiller, kMaxTracks> sounds_;  // by track
  std::array<Camera, kMaxTracks> silent_tracks_;
};

}  // namespace framealign::media
