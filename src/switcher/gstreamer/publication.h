#pragma once

#include <optional>
#include <string>

#include "client/courier.h"
#include "media/framing/parameter_sets.h"
#include "switcher/lockstep/time.h"

namespace framealign::switcher::gstreamer {

// One camera on its way to the agent. Its timeline is the pipeline's clock.
class Publication {
 public:
  struct Choices {
    std::string camera;
    std::string settings;
    std::string socket;
    Genlock genlock = Genlock::undeclared;
    Duration offset{};
  };

  struct Frame {
    media::Codec codec = media::Codec::h264;
    FrameRate rate;  // of pictures; sound states its own
    std::vector<std::byte> bytes;
    bool key = false;
    SwitcherTime captured{};
    SwitcherTime decoded{};
    std::pair<SwitcherTime, MachineTime> now;
  };

  static Result<std::unique_ptr<Publication>> open(Choices choices);
  Publication(Choices choices, std::unique_ptr<Publisher> publisher);

  Result<> send(Frame frame);  // in decode order
  std::string problem();       // why the camera is not aligned, or empty
  bool finish();               // waits, and says whether every frame is saved
  const std::string& camera() const { return choices_.camera; }

 private:
  struct Take {
    Publisher::Slot slot;
    media::Codec codec;
    FrameRate rate;
    media::ParameterSets sets;
    SwitcherTime next_anchor = SwitcherTime::min();
    SwitcherTime doubted_until = SwitcherTime::min();
  };

  Result<> follow_format(const Frame& frame);
  Result<> vouch_for(const Frame& frame);

  Choices choices_;
  Courier publisher_;
  std::optional<Take> take_;
};

}  // namespace framealign::switcher::gstreamer
