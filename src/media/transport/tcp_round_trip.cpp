#include "media/transport/tcp_round_trip.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace framealign::media {

void note_round_trip_of(int socket, PieceSink& sink) {
  tcp_info info{.tcpi_min_rtt = UINT32_MAX};
  socklen_t size = sizeof info;
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 && info.tcpi_min_rtt != UINT32_MAX)
    sink.note_path({info.tcpi_min_rtt * 1us});
}

}  // namespace framealign::media
