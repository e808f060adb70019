#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "client/courier.h"
#include "media/framing/sound_framer.h"
#include "media/in/picture_track.h"
#include "switcher/lockstep/time.h"

namespace framealign::switcher {

// One camera on its way from a pipeline to the agent. It goes through the same tracks as in `ingest`, but its stamps
// are believed. One thread at a time may use it.
class Publication {
 public:
  struct Choices {
    std::string camera;
    std::string settings;
    std::string socket;
    Genlock genlock = Genlock::undeclared;
    Duration offset{};
  };

  // All but the bytes is only what the pipeline says.
  struct Buffer {
    media::Codec codec = media::Codec::h264;
    std::optional<FrameRate> rate;  // of pictures; sound states its own
    std::vector<std::byte> bytes;
    std::optional<SwitcherTime> captured;
    std::optional<SwitcherTime> decoded;
    std::pair<SwitcherTime, MachineTime> now;
    bool after_loss = false;
    bool is_damaged = false;
    bool needs_others = false;
  };

  static Result<std::unique_ptr<Publication>> open(const Choices& choices);
  Publication(const Choices& choices, std::unique_ptr<Publisher> publisher);
  Publication(const Publication&) = delete;
  Publication& operator=(const Publication&) = delete;
  ~Publication();

  Result<> send(const Buffer& buffer);  // in decode order
  std::string problem();                // why the camera is not aligned, or empty
  bool finish();                        // waits, and says whether every frame is saved; it is the last call
  const std::string& camera() const { return options_.camera; }

 private:
  std::optional<media::Timing> timing_of(const Buffer& buffer);
  Result<> send_picture(const media::Piece& piece, std::optional<FrameRate> rate);
  Result<> send_sound(const media::Piece& piece);
  void keep_tending(const std::stop_token& stop);
  void end_runs();

  media::IngestOptions options_;
  std::mutex mutex_;      // of all but the thread
  Publisher& publisher_;  // only during a turn of the courier's
  Courier courier_;
  media::StampReader stamps_;
  media::PictureTrack pictures_;
  std::optional<media::SoundFramer> sound_;  // which takes the pictures' outlet
  AnchorFit clock_;                          // the pipeline's, against this machine's
  SwitcherTime doubted_until_ = SwitcherTime::min();
  int unstamped_ = 0;  // buffers in a row
  bool has_refused_frames_ = false;
  Result<> tended_;
  std::jthread thread_;  // sends what a still would otherwise keep waiting
};

}  // namespace framealign::switcher
