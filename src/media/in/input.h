#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "agent/capture/anchor_fit.h"
#include "base/core/host.h"
#include "media/common/codec.h"
#include "media/common/endpoint.h"

namespace framealign::media {

inline constexpr uint32_t kVideoTicksPerSecond = 90000;
inline constexpr int kLargestDatagram = 1 << 16;
inline constexpr Duration kInputPollInterval = 50ms;

enum class SenderClock : uint8_t { wall, monotonic };
Duration read_clock(SenderClock clock);

// When the sender says that a frame was captured.
struct Stamp {
  SenderClock clock = SenderClock::wall;
  Duration reading{};
  std::string_view fault;  // a literal; if not empty, why the transport alone shows that there is no such time
};

// One video frame, or one or more frames of audio.
struct Packet {
  Codec codec = Codec::h264;
  Bytes payload;
  TimelineTime pts{};
  Duration decode_lead{};  // zero if the transport has no DTS
  Stamp stamp;
  MachineTime arrival{};
  bool after_loss = false;  // something is missing between the last packet of its kind and this one
  bool key = false;         // set by whoever reads the payload
};

// A stock encoder's stream. It outlasts the encoder's restarts, unless it is standard input.
class Input {
 public:
  virtual ~Input() = default;
  // Waits for the next packet. Empty at the end of the input, or once `keep_waiting` has said no.
  virtual Result<std::optional<Packet>> next() = 0;
};

// `host` must outlive the input.
Result<std::unique_ptr<Input>> open_transport_stream(const Endpoint& from, Host& host, KeepWaiting keep_waiting);
// Frames wait a few seconds for a first sender report if `expect_reports`.
Result<std::unique_ptr<Input>> open_rtp(const Endpoint& from, Codec codec, bool expect_reports, Host& host,
                                        KeepWaiting keep_waiting);

}  // namespace framealign::media
