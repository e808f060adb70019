#pragma once

#include <set>

#include "show/rig.h"

namespace framealign::rig {

// Another camera of a machine, at 50 fps, which can run in takes and reorder its frames.
class Encoder : private Link::Handler {
 public:
  struct Options {
    uint64_t gop = 25;
    uint64_t b_frames = 0;  // in each bundle; a GOP must be a keyframe and whole bundles
    Duration buffering = 100ms;
    size_t frame_bytes = 5000;
    Basis basis = Basis::none;
    Duration error{};
    bool has_anchors = true;
    bool has_open_gops = false;  // its keyframes have B-frames too, so a GOP is only whole bundles
  };
  static constexpr int64_t kFramesPerSecond = 50;

  Encoder(Machine& machine, std::string camera, Options options);
  Encoder(Machine& machine, std::string camera) : Encoder(machine, std::move(camera), {}) {}

  static Duration place_in_take(const Frame& frame);  // by its payload

  void begin_take(Duration ago = {});  // on a new connection
  void begin_run();                    // a new timeline, on the same one
  void end_take();
  void set_error(Duration error) { options_.error = error; }
  void set_anchors(bool has_anchors) { options_.has_anchors = has_anchors; }
  void hang() { timer_->cancel(); }
  void hand_over_one() {  // while it hangs
    hand_over();
    hang();
  }
  void recover() { timer_->set(host_.now()); }  // with every frame since
  void end_still();                             // after hang(), in the same run, with no frame since

  void hand_over_only_the_reference();  // of the next bundle, while it hangs
  void fall_silent(bool may_hold);      // as `ingest` does in a still: it ends the run, and says what may still come
  void say_it_is_still();               // with its camera open
  void wait_at_a_new_agent();           // in that silence
  void go_on_after_silence(uint64_t held);  // in a new run, with so many frames from before it

  void go_on_after_a_loss();  // in a new run, which cannot be decoded
  // After hang(), with the next frame, on a new connection. It does not know whether its last frame was saved.
  void go_on_at_a_new_agent();

  std::vector<Position> taken;  // by seq
  size_t saved = 0;

 private:
  void on_message(Message& message) override;
  void on_closed(const std::string& /*reason*/) override {}
  void connect();
  void hand_over();
  void send_frame(uint64_t place, uint64_t bundle_size);

  Host& host_;
  std::string camera_;
  Options options_;
  std::unique_ptr<Link> link_;
  std::unique_ptr<Timer> timer_;
  MachineTime start_;
  uint64_t frames_ = 0;
  uint64_t sent_of_bundle_ = 0;
  uint64_t greatest_pts_ = 0;
  std::optional<ExpectFrames> expected_;
  bool has_a_new_agent_ = false;
};

// What became of some frames at an output.
struct Fates {
  Fates(const std::vector<Group>& groups, const std::vector<Position>& frames);

  size_t released = 0;
  size_t unaligned = 0;  // named in a gap, and given all the same
  size_t only_named = 0;
  size_t unmentioned = 0;
  size_t repeated = 0;
  size_t blanket_gaps = 0;  // of run 0
  std::set<GapReason> reasons;
};

}  // namespace framealign::rig
