#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/core/result.h"
#include "base/wire/entry.h"
#include "switcher/lockstep/time.h"

struct AVFrame;

namespace framealign::switcher {

using Picture = std::shared_ptr<const AVFrame>;

struct Job {
  Entry entry;
  SwitcherTime due{};  // of its own group, which for a B-frame's reference is still to come
  SwitcherTime handed_over{};
  bool is_shown = true;
};

// One track's frames, from the output through its decoder to the switcher.
class Lane {
 public:
  void accept(Job job);                  // in decode order
  void never_show(ClusterTime instant);  // that frame, which it has accepted, is only a reference
  void restart();                        // the frames to come have nothing to do with those so far

  // A decoder takes one job at a time, and finishes each. Sound, and a frame that shows nothing, give a null picture.
  bool has_job() const { return !waiting_.empty(); }
  Job take_job();
  // Gives how long after its due time the picture was ready, if the other cameras wait for this one.
  std::optional<Duration> finish_job(Result<Picture> picture, SwitcherTime now);

  // The first instant that the other cameras must not show yet.
  ClusterTime holds_from(SwitcherTime now);
  void discard_before(ClusterTime instant);  // all but the newest picture by then
  // Moves on to its picture for that instant. False if that is no new one, or is not decoded yet.
  bool show(ClusterTime instant);

  const Picture& picture() const { return shown_; }
  bool is_sound() const { return is_sound_; }
  std::optional<Duration> period() const { return period_; }
  std::string decoding_problem(SwitcherTime now) const;

 private:
  enum class Pace : uint8_t {
    catching_up,  // until its decoder first has nothing to do
    in_step,      // the others wait for it
    too_slow,     // it fell behind twice, so it must keep up for a while before they do again
  };

  void judge_pace(SwitcherTime now);
  bool is_behind(SwitcherTime now) const;
  ClusterTime first_undecoded() const;

  std::deque<Job> waiting_;
  std::optional<Job> in_decoder_;
  std::map<ClusterTime, Picture> decoded_;
  Picture shown_;
  std::optional<ClusterTime> first_keyframe_;
  Pace pace_ = Pace::catching_up;
  std::optional<SwitcherTime> last_behind_;
  std::string error_;
  std::optional<Duration> period_;
  bool is_sound_ = false;
};

}  // namespace framealign::switcher
