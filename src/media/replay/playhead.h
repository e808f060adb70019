#pragma once

#include "base/wire/channel_messages.h"
#include "media/replay/angle.h"

namespace framealign::media {

struct SoundFrame {
  size_t track = 1;
  Entry entry;
};

// Moves through one excerpt. It never passes a picture that is not ready, so a slow machine makes a replay longer, and
// leaves out nothing.
class Playhead {
 public:
  explicit Playhead(const Excerpt& excerpt);

  // These three say whether they did anything.
  bool load(TapeLoader& loader, const View& view, MachineTime now);
  bool decode();
  bool look();  // at its position; once that is true, sight() has a picture or a problem

  enum class Progress : uint8_t { held, moved, ended };
  Progress advance(const View& view, Duration slot);
  // In place of that, for a pair's channel: it leaves out what is not ready in time. False while that picture is not.
  bool keep_to(ClusterTime position);
  void take_up(const Excerpt& excerpt, bool is_paused);  // of its own camera
  Excerpt rest() const { return {angle_->camera(), position_, out_, speed_}; }
  // From its position, for one slot that begins at `air`. There is sound only at a speed of 1.
  std::vector<SoundFrame> sound_for(ClusterTime air, Duration slot);

  void play() { is_paused_ = false; }
  void pause();  // on its picture's own instant
  void hold();   // at the out point, which no longer stops it
  void set_speed(double speed) { speed_ = speed; }
  Playhead on_camera(const std::string& camera) const;
  void keep_up_with(const Playhead& other);
  Playhead stepped_by(int frames) const;

  const Sight& sight() const { return sight_; }
  ClusterTime position() const { return position_; }
  double speed() const { return speed_; }
  bool ends_within(Duration span) const;
  ChannelState state() const;

 private:
  double pace() const;
  void take_steps();
  void arrive(ClusterTime position, Sight sight);
  void see(Sight sight);
  Progress finish();

  std::shared_ptr<Angle> angle_;
  ClusterTime position_;
  ClusterTime out_;
  double speed_;
  bool is_paused_ = true;
  int steps_ = 0;  // that it has yet to take
  Sight sight_;    // through a hole, it keeps the last picture
  ClusterTime sound_until_{};
};

}  // namespace framealign::media
