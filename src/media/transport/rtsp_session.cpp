#include "media/transport/rtsp_session.h"

#include <algorithm>

namespace framealign::media {
namespace {

constexpr Duration kLongestKeepAliveInterval = 20s;  // a session lasts 60 s unless the camera says otherwise
constexpr Duration kShortestKeepAliveInterval = 500ms;
constexpr int kKeepAlivesInTimeout = 3;
constexpr int kUnauthorized = 401;
constexpr int kSessionNotFound = 454;

bool is_success(const RtspMessage& answer) { return answer.status / 100 == 2; }

std::string reason_for(int status) {
  switch (status) {
    case kUnauthorized:
      return "401 Unauthorized; check the user and the password";
    case 403:
      return "403 Forbidden";
    case 404:
      return "404 Not Found; check the path";
    case 453:
      return "453 Not Enough Bandwidth; it may have too many clients";
    case kSessionNotFound:
      return "454 Session Not Found";
    case 461:
      return "461 Unsupported Transport; let it send RTP over TCP";
    default:
      return std::to_string(status);
  }
}

// As cameras expect it, which is not as URLs are resolved: a query stays in the middle.
std::string url_of(const std::string& control, const std::string& base) {
  if (control.empty() || control == "*") return base;
  if (control.find("://") != std::string::npos) return control;
  return base.ends_with('/') ? base + control : base + '/' + control;
}

}  // namespace

RtspSession::RtspSession(const Endpoint& camera, uint64_t random)
    : login_(camera.login, random),
      url_("rtsp://" + camera.address.text() + camera.path),
      keep_alive_interval_(kLongestKeepAliveInterval) {
  ask("OPTIONS", url_);
}

void RtspSession::ask(std::string method, std::string url, std::string headers) {
  request_ = {std::move(method), std::move(url), std::move(headers)};
  send_request();
}

void RtspSession::send_request() {
  const auto& [method, url, headers] = request_;
  output_ +=
      fmt::format("{} {} RTSP/1.0\r\nCSeq: {}\r\nUser-Agent: framealign\r\n{}", method, url, ++sequence_, headers);
  if (!session_.empty()) output_ += fmt::format("Session: {}\r\n", session_);
  if (const std::string proof = login_.authorization(method, url); !proof.empty())
    output_ += fmt::format("Authorization: {}\r\n", proof);
  output_ += "\r\n";
}

Result<> RtspSession::add(ByteView bytes, MachineTime now) {
  reader_.add(bytes);
  while (state_ != State::redirected) {
    Result<RtspReader::Item> item = reader_.take();
    if (!item) return tl::unexpected(item.error());
    if (auto* packet = std::get_if<InterleavedPacket>(&*item)) {
      take_packet(std::move(*packet), now);
      continue;
    }
    const auto* message = std::get_if<RtspMessage>(&*item);
    if (message == nullptr) break;
    const std::optional<unsigned> sequence = number_after("", message->header("cseq"));
    if (message->status == 0) {
      output_ += fmt::format("RTSP/1.0 200 OK\r\nCSeq: {}\r\n\r\n", sequence.value_or(0));
    } else if (auto taken = take_answer(*message, now); !taken) {
      return taken;
    }
  }
  return {};
}

Result<> RtspSession::take_answer(const RtspMessage& answer, MachineTime now) {
  if (answer.status == kUnauthorized && login_.try_again(answer)) {
    send_request();
    return {};
  }
  if (answer.status / 100 == 1) return {};
  if (answer.status != kUnauthorized) login_.note_accepted();
  if (answer.status / 100 == 3 && state_ < State::setting_up && !answer.header("location").empty()) {
    new_address_ = answer.header("location");
    state_ = State::redirected;
    return {};
  }
  const auto refusal = [&] { return failure("it answered {} with {}", request_.method, reason_for(answer.status)); };
  switch (state_) {
    case State::greeting:
      if (answer.status == kUnauthorized) return refusal();
      takes_get_parameter_ = answer.header("public").find("GET_PARAMETER") != std::string::npos;
      state_ = State::describing;
      ask("DESCRIBE", url_, "Accept: application/sdp\r\n");
      return {};
    case State::describing:
      return is_success(answer) ? take_description(answer) : refusal();
    case State::setting_up:
      if (!is_success(answer) && tracks_asked_ == 1) return refusal();
      if (is_success(answer)) take_setup(answer);
      set_up_next();
      return {};
    case State::starting:
      if (!is_success(answer)) return refusal();
      state_ = State::playing;
      next_keep_alive_ = now + keep_alive_interval_;
      return {};
    case State::playing:
      if (answer.status == kSessionNotFound) return refusal();
      has_answered_keep_alive_ = true;
      if (!is_success(answer) && std::exchange(takes_get_parameter_, false)) next_keep_alive_ = now;
      return {};
    case State::redirected:
      break;
  }
  return {};
}

Result<> RtspSession::take_description(const RtspMessage& answer) {
  SessionDescription description = SessionDescription::parse(answer.body);
  if (description.media.empty()) return failure("it describes no picture or sound");
  for (const char* name : {"content-location", "content-base"}) {
    if (const std::string base = answer.header(name); base.find("://") != std::string::npos) url_ = base;
  }
  if (description.control.find("://") != std::string::npos) url_ = description.control;
  for (Medium& medium : description.media) tracks_.push_back({std::move(medium)});
  state_ = State::setting_up;
  set_up_next();
  return {};
}

void RtspSession::take_setup(const RtspMessage& answer) {
  const size_t track = tracks_asked_ - 1;
  tracks_[track].channel = number_after("interleaved=", answer.header("transport")).value_or(2 * track);
  const std::string session = answer.header("session");
  if (session_.empty()) session_ = session.substr(0, session.find_first_of("; "));
  if (const unsigned timeout = number_after("timeout=", session).value_or(0); timeout > 0) {
    keep_alive_interval_ = std::clamp(Duration(std::chrono::seconds(timeout)) / kKeepAlivesInTimeout,
                                      kShortestKeepAliveInterval, kLongestKeepAliveInterval);
  }
}

void RtspSession::set_up_next() {
  if (tracks_asked_ == tracks_.size()) {
    state_ = State::starting;
    return ask("PLAY", url_, "Range: npt=0.000-\r\n");
  }
  const size_t track = tracks_asked_++;
  ask("SETUP", url_of(tracks_[track].medium.control, url_),
      fmt::format("Transport: RTP/AVP/TCP;unicast;interleaved={}-{}\r\n", 2 * track, 2 * track + 1));
}

void RtspSession::take_packet(InterleavedPacket packet, MachineTime now) {
  if (state_ < State::starting) return;
  for (size_t track = 0; track < tracks_.size(); ++track) {
    const std::optional<unsigned> channel = tracks_[track].channel;
    if (!channel || (packet.channel != *channel && packet.channel != *channel + 1)) continue;
    return datagrams_.push_back({track, std::move(packet.bytes), now, packet.channel != *channel});
  }
}

void RtspSession::tend(MachineTime now) {
  if (state_ != State::playing || now < next_keep_alive_) return;
  next_keep_alive_ = now + keep_alive_interval_;
  ask(takes_get_parameter_ ? "GET_PARAMETER" : "OPTIONS", url_);
}

void RtspSession::hang_up() {
  if (!session_.empty()) ask("TEARDOWN", url_);
}

}  // namespace framealign::media
