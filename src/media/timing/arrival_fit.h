#pragma once

#include <deque>
#include <optional>

#include "media/timing/silence_watch.h"
#include "media/timing/stamp_smoother.h"

namespace framealign::media {

// Finds when each frame would have arrived had nothing delayed it, for an encoder whose stamps give only their spacing.
//
// Frames can be late but never early, so that is the line under the latest arrivals. A frame is vouched for only once
// it, or a later one, has arrived on the line: stamps that count frames may be hiding one that the camera dropped.
class ArrivalFit {
 public:
  struct Frame {
    Captured stamp;                      // on the stream's own timeline
    std::optional<MachineTime> arrival;  // if it says anything of the delay
    bool stamps_jumped = false;          // since the last frame, so a new delay is no surprise
    bool may_hide_drops = true;          // the stamps may count frames
    size_t sound_tracks = 0;             // for which a muxer may have held it
    bool ends_a_still = false;           // add() finds this out
  };

  // With `steps_are_drops`, frames that stay later by whole periods, or by seconds, follow a drop and no slower path.
  explicit ArrivalFit(bool steps_are_drops = false, std::optional<FrameRate> given_rate = {})
      : steps_are_drops_(steps_are_drops), given_rate_(given_rate) {}

  // In capture order. Each frame comes out once, in the same order.
  void add(const Frame& frame, std::deque<Captured>& out);
  // No frame has come for so long, so none may come in time to vouch for those that are held.
  void pause(Duration so_far, std::deque<Captured>& out);
  void flush(std::deque<Captured>& out);
  bool has_moved_earlier() const { return moved_earlier_; }  // so frames that it vouched for were placed late

 private:
  using Point = SilenceWatch::Point;
  struct Line {
    Point through;
    double drift = 0;
    Duration spread{};  // of the few quickest frames
    MachineTime last_stamp{};
    double drift_doubt = 0;
    double wander = 0;         // how much of its drift may be that of the encoder's delay, which does not last
    bool is_quickest = false;  // enough frames show that none can come much sooner
    Duration error{};          // how far from it the least delay may be

    MachineTime at(MachineTime stamp) const;
    Duration lateness(const Point& point) const { return point.arrival - at(point.stamp); }
  };

  void release_slides(const Line& line, std::deque<Captured>& out);
  void follow(const Line& line, const Point& point, std::deque<Captured>& out);
  void hold_late_frame(const Line& line, const Point& point, std::deque<Captured>& out);
  bool is_outdated(const Line& line, const Point& point) const;
  void measure_as_quick_again();
  void measure(const Point& point, std::deque<Captured>& out);
  void measure_afresh(bool same_stamps);
  bool matches_last_line(const Line& line, const Point& point, std::deque<Captured>& out);
  bool passes_for_drops(Duration step, Duration doubt) const;
  void judge_step(Duration step, Duration doubt);
  Duration doubt_of(const Line& line, MachineTime stamp) const;  // beyond the frames that it was fitted to
  Duration period() const;
  void adopt(const Line& line, const Point& point);
  void remember(const Point& point);
  MachineTime middle() const;
  Line fit() const;
  Duration nth_lateness(const Line& line, const std::deque<Point>::const_iterator& from, int64_t rank) const;
  bool shows_quickest(const Line& line) const;
  Duration error_of(const Line& line) const;
  Duration jitter() const;
  bool quick_frames_have_stopped(const Line& line) const;
  bool catching_up(const Line& line) const;
  bool has_waited(Duration span, MachineTime now) const;
  MachineTime guess() const;
  std::string_view why_no_line() const;
  void release(MachineTime time, std::string_view doubt, std::deque<Captured>& out);

  bool steps_are_drops_;
  std::optional<FrameRate> given_rate_;
  std::deque<Frame> held_;
  std::deque<Point> points_;
  std::optional<Line> line_;  // the last that was proved
  bool following_ = false;
  bool moved_earlier_ = false;
  bool compares_lines_ = false;     // the one being measured with the last
  Duration slower_by_{};            // than when the declared delay held
  std::optional<Line> quick_line_;  // from before it became slower
  Duration usual_lateness_{};       // three frames in four are quicker
  Duration tolerance_{};
  Point last_;
  SilenceWatch silences_;
  Duration silence_{};      // since the last line was fitted
  Duration quick_doubt_{};  // of the quick line, when it was last compared
  std::optional<MachineTime> late_since_;
  MachineTime fitted_at_{};
};

}  // namespace framealign::media
