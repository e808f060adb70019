#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/core/host.h"
#include "media/common/endpoint.h"
#include "media/framing/packet.h"

namespace framealign::media {

inline constexpr int kLargestDatagram = 1 << 16;
inline constexpr Duration kInputPollInterval = 50ms;
inline constexpr Duration kLongSilence = 10s;
inline constexpr Duration kReconnectInterval = 250ms;
inline constexpr std::string_view kNoCaptureTimes =
    "RTSP and RTMP cannot show when a frame was captured; declare the encoder's delay with --declared-delay-ms, or "
    "read its clock with --time-from";

// Takes what an input finds.
class PieceSink {
 public:
  virtual ~PieceSink() = default;
  virtual void add(const Piece& piece) = 0;
  // Said again and again, for as long as something comes for this track that cannot be carried.
  virtual void refuse(size_t track, const std::string& cause) = 0;
  virtual void remark(const std::string& text) = 0;    // may be repeated too
  virtual void note_connected() {}                     // the encoder is there, though it may send nothing
  virtual void note_writer(bool /*is_there*/) {}       // of a named pipe
  virtual void note_cipher(bool /*hides_changes*/) {}  // of a new connection
  virtual void note_path(const PathFacts& /*path*/) {}
  virtual void note_backlog() {}     // bytes were waiting in that pipe when it was opened
  virtual void note_silence() {}     // it may be gone, or may go on where it stopped
  virtual void end_of_stream() = 0;  // whatever comes next is from another connection
};

struct InputOptions {
  Endpoint from;
  std::optional<int> program;   // of an MPEG-TS; otherwise the first
  Codec codec = Codec::h264;    // of RTP with no SDP, until its packets show otherwise
  bool expect_reports = true;   // RTP then waits a few seconds for its first sender report
  bool trust_any_host = false;  // the user vouches for the sender's clock
  bool expect_stills = false;   // silence then ends no stream whose transport would tell of its end
  bool times_by_arrival = false;
};

// A stock encoder's stream. It outlasts the encoder's restarts, unless it is standard input or a file.
class Input {
 public:
  virtual ~Input() = default;
  // Until the input ends, or `keep_waiting` says no.
  virtual Result<> run(const KeepWaiting& keep_waiting) = 0;
};

// `sink` and `host` must outlive the input.
Result<std::unique_ptr<Input>> open_input(const InputOptions& options, PieceSink& sink, Host& host);

}  // namespace framealign::media
