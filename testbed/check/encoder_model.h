#pragma once

#include <optional>
#include <vector>

#include "base/wire/encoder_messages.h"
#include "testbed/scenario/plan.h"
#include "testbed/scenario/random.h"

namespace framealign {

struct ModelFrame {
  TrueTime captured{};
  uint64_t pts = 0;
  uint64_t dts = 0;
  size_t bytes = 0;
  bool key = false;
};

// One imaginary camera and its encoder: when it exposes, how it numbers time, and when frames come out.
class EncoderModel {
 public:
  static constexpr uint32_t kTicksPerSecond = 90000;
  static constexpr uint8_t kWrapBits = 32;

  EncoderModel(const CameraPlan& camera, const ClockModel& clock)
      : camera_(camera), clock_(clock), random_(camera.seed) {}

  void start_timeline(TrueTime now);
  // Encodes the exposures in [start, end), from a keyframe. Frames that were still buffered are lost.
  void encode(TrueTime start, TrueTime end);
  Anchor anchor(TrueTime now);  // for the latest exposure; the caller fills in the slot

  // A bundle is a keyframe, or a P-frame with the B-frames shown before it. Empty when there are no more.
  std::optional<TrueTime> next_bundle_due() const;
  void take_bundle(std::vector<ModelFrame>& frames);  // in decode order

 private:
  TrueTime exposure(int64_t number) const;
  int64_t first_exposure_from(TrueTime time) const;
  uint64_t ticks_at(TrueTime time) const;
  size_t draw_size(bool key);
  void plan_bundle();

  const CameraPlan& camera_;
  const ClockModel& clock_;
  Random random_;
  MachineTime timeline_start_{};
  uint64_t first_tick_ = 0;

  int64_t next_ = 0;  // this and the next two are exposure numbers
  int64_t end_ = 0;
  int64_t next_key_ = 0;
  uint32_t gop_frames_ = 1;  // in the GOP that starts at `next_key_`
  int64_t bundle_size_ = 0;
  TrueTime bundle_due_{};
};

}  // namespace framealign
