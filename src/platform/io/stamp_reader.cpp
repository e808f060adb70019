#include "platform/io/stamp_reader.h"

#include <linux/net_tstamp.h>

#include "platform/io/sockets.h"

namespace framealign::io {

void StampReader::ask_for_stamps(int socket) {
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPING, SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE);
}

// Reading in this order can only make the offset too small, and so the stamp late.
Duration StampReader::offset() {
  const Duration day = time_of_day();
  return day - raw_now();
}

Duration StampReader::raw_time_of(msghdr& message) const {
  const Duration day = time_of_day();
  const Duration now = raw_now();
  const timespec time = attachment_of<timespec>(message, SOL_SOCKET, SO_TIMESTAMPING).value_or(timespec{});
  const Duration stamp = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  return stamp == Duration::zero() ? now : std::min(now, stamp - std::min(day - now, offset_when_empty_));
}

}  // namespace framealign::io
