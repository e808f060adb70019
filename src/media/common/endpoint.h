#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/core/address.h"
#include "base/core/host.h"
#include "base/files/descriptor.h"
#include "media/common/libav.h"

namespace framealign::media {

// Called several times a second while something waits. False gives up the wait.
using KeepWaiting = std::function<bool()>;

// Where a stream comes from or goes to: "-", a path, udp://HOST:PORT, srt://HOST:PORT or rtp://HOST:PORT.
struct Endpoint {
  enum class Kind : uint8_t { pipe, udp, srt, rtp };
  struct Srt {
    bool call = false;  // otherwise it listens
    Duration latency = 40ms;
    std::string passphrase;
  };

  Kind kind = Kind::pipe;
  std::string path;  // of a pipe; empty for standard input or output
  Address address;   // numeric
  bool on_this_machine = true;
  Srt srt;

  // Fails for SRT beyond loopback without a passphrase.
  static Result<Endpoint> parse(std::string_view text, Srt srt);
  std::string url() const;
  // For SRT, this waits for the peer. `keep_waiting` must outlive what it returns.
  Result<Owned<AVIOContext>> open(int direction, const KeepWaiting& keep_waiting) const;
};

// Joins the group, if it is a multicast address. It warns through `host` if a keyframe may not fit the socket.
Result<Descriptor> listen_udp(const Address& numeric, Host& host);

}  // namespace framealign::media
