#pragma once

#include <list>
#include <string>

#include "media/out/silence.h"
#include "media/out/ts/ts_batcher.h"
#include "media/router/doorkeeper.h"
#include "media/router/srt_port.h"

namespace framealign::media {

// One single-program MPEG-TS, muxed once for readers whose keys cover the same cameras. Each joins at a keyframe.
// Silence takes the place of any sound that they may not hear, or that has another codec than they began with.
class Channel {
 public:
  // It announces only the first `tracks`, since readers wait for any that are announced.
  Channel(const std::string& name, Identity audience, size_t tracks, TsTimeline& timeline, Host& host);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  void add(SrtReader connection, const Doorkeeper::Admission& admission);
  void take(const std::string& camera, const Group& frames, const View& view, int64_t sent_at);
  void dismiss_readers(const Doorkeeper& doorkeeper);  // those that have left, or whose keys are revoked

  void start_now() { batcher_.start_now(); }
  bool is_outdated() const { return is_outdated_; }  // it has another codec than new readers should get
  size_t readers() const { return readers_.size(); }
  size_t readers_with(const KeyId& key) const;

 private:
  struct Reader {
    SrtReader connection;
    KeyId key{};
    std::string label;
    StartGate gate;
    MachineTime next_warning = MachineTime::min();
  };

  std::optional<Selection::Place> place_of(const Camera& track) const;
  void change_camera(const std::string& camera);
  Group as_heard(const Group& frames);
  void send(Reader& reader, const Program& program, const Sample& sample, const Bytes& packets, int64_t sent_at);
  bool log_leaving(const Reader& reader, std::string_view why);

  std::string name_;
  Identity audience_;
  size_t tracks_;
  size_t covered_ = 0;  // tracks of the camera on air
  std::array<Muter, kMaxTracks> muters_;
  std::array<SilenceFiller, kMaxTracks> fillers_;
  bool is_outdated_ = false;
  Host& host_;
  std::string camera_;
  TsBatcher batcher_;
  TsMuxer muxer_;
  std::list<Reader> readers_;
};

}  // namespace framealign::media
