#pragma once

#include "base/wire/route_messages.h"

// An operator and a router, over TCP at the router's port. Any destination is a replay channel.
namespace framealign {

// Why a request changed nothing.
struct Refusal {
  enum class Kind : uint8_t { invalid, forbidden, unknown, conflict, unavailable };
  static constexpr auto kType = static_cast<MessageType>(118);
  Kind kind = Kind::invalid;
  std::string reason;
  FRAMEALIGN_FIELDS(kind, reason)
};

template <class T = void>
using OrRefusal = tl::expected<T, Refusal>;

template <class... Args>
tl::unexpected<Refusal> refusal(Refusal::Kind kind, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Refusal{kind, fmt::format(format, std::forward<Args>(args)...)});
}

// Of a destination or a camera.
inline bool may_control(const Identity& key, const std::string& name) {
  return key.may(Action::administer) || key.may(Action::watch, name);
}

// One camera, from the picture at `in` to the one at `out`. The picture at a time is the last that was captured by
// then.
struct Excerpt {
  std::string camera;
  ClusterTime in{};
  ClusterTime out = ClusterTime::max();
  double speed = 1;
  FRAMEALIGN_FIELDS(camera, in, out, speed)
};

struct ChannelOrder {
  enum class Verb : uint8_t { look, route, cue, play, pause, step, speed, angle, live };
  enum class Ending : uint8_t { live, hold, loop };
  static constexpr int32_t kLongestStep = 600;

  Verb verb = Verb::look;
  std::vector<Excerpt> excerpts;  // this and the next two are for a cue
  bool plays = false;
  Ending ending = Ending::live;
  std::string camera;  // for a route or an angle
  double speed = 0;    // `play` with 0 keeps the channel's speed
  int32_t frames = 0;  // to step by
  FRAMEALIGN_FIELDS(verb, excerpts, plays, ending, camera, speed, frames)

  Result<> check() const;
  std::vector<std::string> cameras() const;  // that it would put on air
};

struct ChannelState {
  enum class Mode : uint8_t { live, paused, playing };

  std::string name;
  std::string live_camera;  // its route, which it shows whenever it is live
  Mode mode = Mode::live;
  std::string camera;  // this and the rest describe a replay
  ClusterTime at{};    // the instant of the picture on air
  ClusterTime tick{};  // which gives its timecode
  FrameRate rate;
  double speed = 1;
  uint32_t excerpt = 0;  // from 0
  uint32_t excerpts = 0;
  std::string
      problem;  // why the picture is held, or is not aligned, or an item was left out; a live one may have one too
  uint32_t revision = 0;  // changes with each order but a route, and when the router restarts
  FRAMEALIGN_FIELDS(name, live_camera, mode, camera, at, tick, rate, speed, excerpt, excerpts, problem, revision)
};

struct ChannelRequest {
  static constexpr auto kType = static_cast<MessageType>(116);
  std::string channel;  // `look` with none lists them
  ChannelOrder order;
  // A caller with a node's key speaks for this key.
  std::string key_name;
  Role key_role = Role::anyone;
  std::vector<std::string> key_cameras{"*"};
  FRAMEALIGN_FIELDS(channel, order, key_name, key_role, key_cameras)
};

// Once the order has taken effect. The other answer is a Refusal.
struct ChannelAnswer {
  static constexpr auto kType = static_cast<MessageType>(117);
  std::vector<ChannelState> channels;
  FRAMEALIGN_FIELDS(channels)
};

}  // namespace framealign
