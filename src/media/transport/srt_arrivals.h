#pragma once

#include <deque>
#include <optional>

#include "media/framing/packet.h"

namespace framealign::media {

// Says when one SRT connection's messages reached this machine.
//
// That is the latency before they fall due. But libsrt times them all by one handshake, which may have been held up,
// and corrects that only after 10 s or more. Until its times prove right, its buffer is watched as well.
class SrtArrivals {
 public:
  explicit SrtArrivals(Duration latency) : latency_(latency) {}

  Duration pause() const;  // until the next look
  void look(size_t messages_buffered, MachineTime now);
  Arrival take(MachineTime due);  // for each message that is read

 private:
  Duration latency_;
  std::deque<MachineTime> seen_;
  bool watching_ = true;
  std::optional<MachineTime> verdict_at_;
  int64_t votes_for_late_ = 0;
};

}  // namespace framealign::media
