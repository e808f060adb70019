#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/core/address.h"
#include "base/core/host.h"
#include "base/files/descriptor.h"
#include "media/common/libav.h"

namespace framealign::media {

inline constexpr std::string_view kNoPortForReports = "RTP needs the next port up for its sender reports";

// Where a stream comes from or goes to: "-", a path, or an address such as udp://HOST:PORT.
struct Endpoint {
  enum class Kind : uint8_t { pipe, udp, srt, rtp, sdp, rtsp, rtmp };
  struct Srt {
    bool call = false;  // otherwise it listens
    Duration latency = 40ms;
    std::string passphrase;
  };

  Kind kind = Kind::pipe;
  std::string path;   // of a pipe or an SDP file, or what follows the port; empty for standard input or output
  Address address;    // numeric, except for RTSP
  std::string login;  // RTSP's USER:PASSWORD, as a URL has it
  bool on_this_machine = true;
  Srt srt;

  // Fails for SRT beyond loopback without a passphrase. For RTSP, the passphrase is the user's password.
  static Result<Endpoint> parse(std::string_view text, Srt srt);
  // The same with no name server, so a host's name may stand for loopback.
  static Result<Endpoint> outline(std::string_view text, Srt srt);
  std::string url() const;  // with no secret in it
  // A pipe or UDP. `keep_waiting` must outlive what it returns.
  Result<Owned<AVIOContext>> open_to_write(const KeepWaiting& keep_waiting) const;
};

// Joins the group, if it is a multicast address. It warns through `host` if a keyframe may not fit the socket.
Result<Descriptor> listen_udp(const Address& numeric, Host& host);

}  // namespace framealign::media
