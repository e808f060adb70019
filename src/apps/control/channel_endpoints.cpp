#include "apps/control/call.h"

namespace framealign::control {
namespace {

using enum Refusal::Kind;
using Verb = ChannelOrder::Verb;

std::string as_seen(const Call& call, const std::string& camera) { return call.may_see(camera) ? camera : ""; }

bool may_hear(const Call& call, const std::string& problem) {
  return std::ranges::none_of(call.show.directory->cameras, [&](const auto& each) {
    return !call.may_see(each.first) && problem.find(each.first) != std::string::npos;
  });
}

Json json_of(const Call& call, const ChannelState& channel) {
  const bool is_live = channel.mode == ChannelState::Mode::live;
  const std::string& camera = is_live ? channel.live_camera : channel.camera;
  Json json{{"name", channel.name},
            {"state", "live"},
            {"camera", as_seen(call, camera)},
            {"live_camera", as_seen(call, channel.live_camera)},
            {"revision", channel.revision}};
  if (!channel.problem.empty())
    json["problem"] = may_hear(call, channel.problem) ? channel.problem : "it lacks a picture";
  if (is_live) return json;
  json.update(Json{{"state", channel.mode == ChannelState::Mode::paused ? "paused" : "playing"},
                   {"at", channel.at.time_since_epoch() / 1us},
                   {"timecode", call.timecode(channel.tick, channel.rate)},
                   {"speed", channel.speed},
                   {"item", channel.excerpt + 1},
                   {"items", channel.excerpts}});
  return json;
}

Json route_of(const Call& call, const ChannelState& channel) {
  return {{"destination", channel.name}, {"camera", as_seen(call, channel.live_camera)}};
}

using Describe = Json (*)(const Call&, const ChannelState&);

Json ask_router(const Call& call, const ChannelOrder& order, Describe describe) {
  require_valid(order.check());
  const ChannelRequest request{call.names.empty() ? "" : call.names.front(), order, call.key.key_name, call.key.role,
                               call.key.cameras};
  Json channels = Json::array();
  for (const ChannelAnswer answer = granted(call.backend.ask_router(request));
       const ChannelState& each : answer.channels)
    channels.push_back(describe(call, each));
  return channels;
}

WebResponse carry_out(const Call& call, const ChannelOrder& order, Describe describe = json_of) {
  return json_response(ask_router(call, order, describe)[0]);
}

std::string camera_in(const Call& call, const Fields& fields) {
  call.require_camera("camera", fields.text("camera"));
  return fields.text("camera");
}

double speed_in(const Fields& fields) {
  require_valid(check_replay_speed(fields.number("speed")));
  return fields.number("speed");
}

ChannelOrder::Ending ending_in(const Fields& fields) {
  const std::string word = fields.has("then") ? fields.text("then") : "live";
  if (word == "live") return ChannelOrder::Ending::live;
  if (word == "hold") return ChannelOrder::Ending::hold;
  if (word == "loop") return ChannelOrder::Ending::loop;
  refuse(invalid, "then: it must be live, hold or loop");
}

std::vector<Excerpt> excerpts_in(const Call& call, const Fields& fields) {
  if (fields.has("playlist")) {
    fields.exclude({"mark", "camera", "cameras", "at", "out", "speed"}, "playlist");
    return excerpts_of_playlist(call, fields.text("playlist"));
  }
  std::optional<Mark> mark;
  if (fields.has("mark")) {
    fields.exclude({"at", "out"}, "mark");
    mark = find_mark(call, fields.text("mark"));
  }
  std::vector<std::string> cameras;
  if (fields.has("cameras")) {
    fields.exclude({"camera"}, "cameras");
    cameras = fields.texts("cameras");
    if (cameras.empty()) refuse(invalid, "cameras: it is empty");
    for (const std::string& camera : cameras) call.require_camera("cameras", camera);
  } else {
    cameras = {mark && !fields.has("camera") ? mark->cameras.front() : camera_in(call, fields)};
  }
  Excerpt excerpt{.speed = fields.has("speed") ? speed_in(fields) : 1};
  excerpt.in = mark ? mark->in.time : call.moment(fields, "at", cameras.front());
  if (mark || fields.has("out") || cameras.size() > 1)
    excerpt.out = mark ? mark->out.time : call.moment(fields, "out", cameras.front());
  std::vector<Excerpt> excerpts;
  for (const std::string& camera : cameras) excerpts.emplace_back(excerpt).camera = camera;
  return excerpts;
}

WebResponse cue(const Call& call) {
  const Fields fields(call.body, {"camera", "cameras", "at", "out", "mark", "playlist", "speed", "play", "then"});
  return carry_out(call, {Verb::cue, excerpts_in(call, fields), fields.flag("play"), ending_in(fields)});
}

WebResponse play(const Call& call) {
  const Fields fields(call.body, {"speed"});
  return carry_out(call, {.verb = Verb::play, .speed = fields.has("speed") ? speed_in(fields) : 0});
}

WebResponse step(const Call& call) {
  const Fields fields(call.body, {"frames"});
  return carry_out(call, {.verb = Verb::step, .frames = fields.has("frames") ? fields.whole_number("frames") : 1});
}

WebResponse set_speed(const Call& call) {
  return carry_out(call, {.verb = Verb::speed, .speed = speed_in({call.body, {"speed"}})});
}

WebResponse set_angle(const Call& call) {
  return carry_out(call, {.verb = Verb::angle, .camera = camera_in(call, {call.body, {"camera"}})});
}

template <Verb kVerb>
WebResponse plain_order(const Call& call) {
  const Fields none(call.body, {});
  return carry_out(call, {kVerb});
}

WebResponse route(const Call& call) {
  return carry_out(call, {.verb = Verb::route, .camera = camera_in(call, {call.body, {"camera"}})}, route_of);
}

WebResponse list_channels(const Call& call) { return json_response({{"channels", ask_router(call, {}, json_of)}}); }
WebResponse list_routes(const Call& call) { return json_response({{"routes", ask_router(call, {}, route_of)}}); }

}  // namespace

std::vector<Endpoint> channel_endpoints() {
  return {{"GET", "routes", list_routes},
          {"PUT", "routes/*", route},
          {"GET", "channels", list_channels},
          {"GET", "channels/*", plain_order<Verb::look>},
          {"POST", "channels/*/cue", cue},
          {"POST", "channels/*/play", play},
          {"POST", "channels/*/pause", plain_order<Verb::pause>},
          {"POST", "channels/*/step", step},
          {"POST", "channels/*/speed", set_speed},
          {"POST", "channels/*/angle", set_angle},
          {"POST", "channels/*/live", plain_order<Verb::live>}};
}

}  // namespace framealign::control
