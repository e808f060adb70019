#pragma once

#include <sys/socket.h>

#include <cstring>
#include <optional>

#include "base/core/time.h"

namespace framealign::io {

// The start of what the kernel attached to a received message under this name.
template <class T>
std::optional<T> attachment_of(msghdr& message, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr; control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    T value{};
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

// The kernel stamps a datagram with the time of day, which may have been stepped or slewed while it waited. Of the
// two offsets that could apply, this takes the one that makes it later.
class StampReader {
 public:
  static constexpr size_t kControlBytes = CMSG_SPACE(3 * sizeof(timespec));

  static void ask_for_stamps(int socket);
  static Duration offset();  // of the time of day from the raw clock

  void note_socket_empty(Duration offset_before) { offset_when_empty_ = offset_before; }
  Duration raw_time_of(msghdr& message) const;

 private:
  Duration offset_when_empty_ = offset();
};

}  // namespace framealign::io
