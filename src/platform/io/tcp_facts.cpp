#include "platform/io/tcp_facts.h"

// The C library's tcp_info is shorter than the kernel's, and the two headers cannot meet in one file.
#include <linux/inet_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace framealign::io {
namespace {

bool bbr_is_starting_up(int socket) {
  constexpr uint32_t kGainOfTwo = 2 << 8;
  tcp_bbr_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_CC_INFO, &info, &size);
  return size == sizeof info && info.bbr_pacing_gain > kGainOfTwo;
}

uint64_t bytes_sent_once(const tcp_info& info) { return info.tcpi_bytes_sent - info.tcpi_bytes_retrans; }

uint64_t bytes_delivered(const tcp_info& info) {
  const uint64_t past_a_hole = uint64_t{info.tcpi_sacked} * info.tcpi_snd_mss;
  return std::min<uint64_t>(bytes_sent_once(info), info.tcpi_bytes_acked + past_a_hole);
}

}  // namespace

// The kernel counts a packet as sent even if this machine's own queue drops it, and again when it really leaves. The
// count of packets has no such drift, though it overstates small ones.
size_t bytes_in_flight(const tcp_info& info) {
  const uint64_t packets = info.tcpi_unacked - std::min(info.tcpi_unacked, info.tcpi_sacked);
  return std::min(bytes_sent_once(info) - bytes_delivered(info), packets * info.tcpi_snd_mss);
}

const LinkFacts& TcpFacts::recent(int socket, MachineTime now) {
  constexpr Duration kRecent = 10ms;
  return now < read_at_ + kRecent ? latest_ : read(socket, now);
}

const LinkFacts& TcpFacts::read(int socket, MachineTime now) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  constexpr uint32_t kNoLimitFound = 0x7fffffff;
  const bool in_slow_start =
      info.tcpi_snd_ssthresh >= kNoLimitFound && info.tcpi_unacked >= info.tcpi_snd_cwnd * 9 / 10;
  // The kernel's time of the last data leaves out what came behind a lost packet.
  const Duration since_data = std::chrono::milliseconds(info.tcpi_last_data_recv);
  const Duration kernel_silence = std::min<Duration>(since_data, std::chrono::milliseconds(info.tcpi_last_ack_recv));
  if (std::exchange(out_of_order_, info.tcpi_rcv_ooopack) != info.tcpi_rcv_ooopack)
    out_of_order_at_ = now - kernel_silence;
  // On a quiet LAN the kernel probes for every acknowledgement that is put off. The peer says which came twice.
  const uint64_t lost = info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, info.tcpi_dsack_dups);
  read_at_ = now;
  latest_ = {.unsent_bytes = info.tcpi_notsent_bytes,
             .in_flight_bytes = bytes_in_flight(info),
             .unacknowledged_bytes = size_t{info.tcpi_unacked} * info.tcpi_snd_mss,
             .delivered_bytes = bytes_delivered(info),
             .window_bytes = size_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss,
             .packets_sent = info.tcpi_data_segs_out,
             .packets_resent = std::max(latest_.packets_resent, lost),
             .round_trip = std::chrono::microseconds(info.tcpi_rtt),
             .least_round_trip = std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
             .repairing = info.tcpi_ca_state >= TCP_CA_Recovery,
             .speeding_up = info.tcpi_notsent_bytes > 0 && (in_slow_start || bbr_is_starting_up(socket)),
             .silence = std::min(since_data, now - out_of_order_at_.value_or(now - since_data)),
             .kernel_silence = kernel_silence};
  return latest_;
}

}  // namespace framealign::io
