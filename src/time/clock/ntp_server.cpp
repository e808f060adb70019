#include "time/clock/ntp_server.h"

#include "time/clock/ntp.h"
#include "time/clock/time_of_day.h"

namespace framealign {

Result<std::unique_ptr<DatagramSocket>> serve_ntp(Host& host, const Address& at, const ClusterClock& clock,
                                                  const View& view) {
  const auto receive = [&host, &clock, &view](const Datagram& datagram) {
    const MachineTime now = host.now();
    const std::optional<ClockReading> reading = clock.at(now);
    const std::optional<WallTime> day = reading ? time_of_day(view, reading->estimate, reading->era) : std::nullopt;
    ntp::Answer answer{.sent = day.value_or(host.wall_now())};
    answer.received = answer.sent - (now - datagram.received);
    if (reading && day && reading->certified) answer.error = reading->bound;
    if (const std::vector<std::byte> reply = ntp::answer_to(datagram.bytes, answer); !reply.empty())
      datagram.reply(reply);
  };
  return host.open_datagrams({.bind = at, .dscp = kProbeDscp, .is_public = true}, receive)
      .map_error([](const std::string& why) { return "cannot serve NTP: " + why; });
}

}  // namespace framealign
