#pragma once

#include <optional>
#include <string>

#include "media/transport/demuxer.h"
#include "media/transport/input.h"

// What RTSP and RTMP share: libavformat has the connection, and tells some things only to its log.
namespace framealign::media {

inline constexpr Duration kSessionSilentAfter = 5s;

struct CallersPath {
  std::optional<std::string> application;
  std::optional<std::string> stream_key;
};

void watch_session_log();
CallersPath take_callers_path();  // as logged on this thread, where it differs from the listener's own

// Reads until the session ends, and calls `on_packet` for each.
void read_session(Demuxer& demuxer, const KeepWaiting& keep_waiting, PieceSink& sink, Host& host,
                  const std::function<void()>& on_packet);

}  // namespace framealign::media
