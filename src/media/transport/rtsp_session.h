#pragma once

#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "media/common/endpoint.h"
#include "media/transport/rtsp_login.h"
#include "media/transport/sdp.h"

namespace framealign::media {

// Our side of one connection to an RTSP camera, with no I/O. It asks for RTP within that connection.
class RtspSession {
 public:
  enum class State : uint8_t { greeting, describing, setting_up, starting, playing, redirected };
  struct Track {
    Medium medium;
    std::optional<unsigned> channel;  // of its RTP; none if the camera refused it
  };
  struct Datagram {
    size_t track = 0;  // in tracks()
    std::vector<std::byte> bytes;
    MachineTime arrival{};
    bool is_report = false;
  };

  RtspSession(const Endpoint& camera, uint64_t random);

  Result<> add(ByteView bytes, MachineTime now);  // a failure ends the session
  void tend(MachineTime now);                     // keeps it alive
  void hang_up();
  std::string take_output() { return std::exchange(output_, {}); }
  std::deque<Datagram>& datagrams() { return datagrams_; }

  State state() const { return state_; }
  const std::vector<Track>& tracks() const { return tracks_; }
  const std::string& new_address() const { return new_address_; }  // once redirected
  bool has_answered_keep_alive() const { return has_answered_keep_alive_; }

 private:
  void ask(std::string method, std::string url, std::string headers = "");
  void send_request();
  Result<> take_answer(const RtspMessage& answer, MachineTime now);
  Result<> take_description(const RtspMessage& answer);
  void take_setup(const RtspMessage& answer);
  void set_up_next();
  void take_packet(InterleavedPacket packet, MachineTime now);

  struct Request {
    std::string method;
    std::string url;
    std::string headers;
  };

  RtspReader reader_;
  RtspLogin login_;
  State state_ = State::greeting;
  std::string url_;  // of the whole session
  std::string new_address_;
  Request request_;
  unsigned sequence_ = 0;
  std::string session_;
  std::vector<Track> tracks_;
  size_t tracks_asked_ = 0;
  bool takes_get_parameter_ = false;
  bool has_answered_keep_alive_ = false;
  Duration keep_alive_interval_;
  MachineTime next_keep_alive_{};
  std::string output_;
  std::deque<Datagram> datagrams_;
};

}  // namespace framealign::media
