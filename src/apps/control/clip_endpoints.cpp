#include <fstream>

#include "apps/control/call.h"
#include "apps/web/web_stream.h"
#include "media/common/codec.h"
#include "time/clock/era_map.h"

namespace framealign::control {
namespace {

using enum Refusal::Kind;
namespace fs = std::filesystem;

constexpr Duration kLongestClip = 1h;
constexpr size_t kBytesInAWrite = size_t{256} << 10;

bool may_watch_all(const Call& call, const std::vector<std::string>& cameras, size_t tracks) {
  for (size_t track = 0; track < tracks; ++track) {
    for (const std::string& camera : cameras) {
      const std::string name = media::track_name(camera, track);
      if ((track <= 1 || call.show.directory->sounds.contains(name)) && !call.key.may(Action::watch, name))
        return false;
    }
  }
  return true;
}

bool may_watch(const Call& call, const Clip& clip) {
  return may_watch_all(call, clip.span.cameras, clip.with_sound ? media::kMaxTracks : 1);
}

std::string escaped(const std::string& name) {
  std::string text;
  for (const char letter : name) {
    const auto byte = static_cast<unsigned char>(letter);
    text += std::isalnum(byte) != 0 || letter == '.' || letter == '-' ? std::string(1, letter)
                                                                      : fmt::format("%{:02X}", byte);
  }
  return text;
}

uint64_t size_of(const fs::path& file) {
  std::error_code error;
  const uint64_t bytes = fs::file_size(file, error);
  return error ? 0 : bytes;
}

Json json_of(const Call& call, uint64_t id, const Clip& clip) {
  Json json{{"id", text_of_id(id)},
            {"name", clip.span.name},
            {"state", "cutting"},
            {"cameras", clip.span.cameras},
            {"in", clip.span.in.time.time_since_epoch() / 1us},
            {"out", clip.span.out.time.time_since_epoch() / 1us},
            {"files", Json::array()}};
  if (clip.state == Clip::State::cutting) return json;
  json["state"] = clip.state == Clip::State::ready ? "ready" : "failed";
  if (!clip.error.empty()) json["error"] = clip.error;
  for (const fs::path& file : call.backend.clips().files_of(id)) {
    json["files"].push_back(
        {{"name", file.filename().string()},
         {"bytes", size_of(file)},
         {"url", fmt::format("{}clips/{}/files/{}", kApiRoot, text_of_id(id), escaped(file.filename()))}});
  }
  return json;
}

std::map<uint64_t, Clip> visible_clips(const Call& call) {
  std::map<uint64_t, Clip> clips = call.backend.clips().clips();
  std::erase_if(clips,
                [&](const auto& each) { return !call.key.may(Action::view_status) && !may_watch(call, each.second); });
  return clips;
}

std::pair<uint64_t, Clip> find_clip(const Call& call) {
  const std::map<uint64_t, Clip> clips = visible_clips(call);
  const auto found = clips.find(id_in(call.names.front()));
  if (found == clips.end()) refuse(unknown, "clip: none has the id {}", call.names.front());
  return *found;
}

Mark span_in(const Call& call, const Fields& fields) {
  const bool is_marked = fields.has("mark");
  if (is_marked) fields.exclude({"in", "out"}, "mark");
  Mark span = is_marked ? find_mark(call, fields.text("mark")) : Mark{"clip"};
  span.author = call.key.key_name;
  if (fields.has("name")) span.name = fields.text("name");
  if (!is_marked || fields.has("cameras")) span.cameras = fields.texts("cameras");
  require_valid(span.check());
  for (const std::string& camera : span.cameras) call.require_camera("cameras", camera);
  if (is_marked) return span;
  span.in = occasion_at(*call.show.view, call.moment(fields, "in", span.cameras.front()));
  span.out = occasion_at(*call.show.view, call.moment(fields, "out", span.cameras.front()));
  require_valid(span.check());
  return span;
}

WebResponse add_clip(const Call& call) {
  Clip clip{span_in(call, {call.body, {"mark", "name", "cameras", "in", "out"}})};
  if (clip.span.out.day - clip.span.in.day > kLongestClip)
    refuse(invalid, "out: a clip is at most an hour long; `framealign clip` cuts longer ones");
  clip.with_sound = may_watch_all(call, clip.span.cameras, media::kMaxTracks);
  if (!may_watch(call, clip)) refuse(forbidden, "the key \"{}\" may not watch cameras", call.key.key_name);
  return json_response(json_of(call, granted(call.backend.clips().add(clip, call.key)), clip), 202);
}

WebResponse list_clips(const Call& call) {
  Json clips = Json::array();
  for (const auto& [id, clip] : visible_clips(call)) clips.push_back(json_of(call, id, clip));
  return json_response({{"clips", clips}});
}

WebResponse show_clip(const Call& call) {
  const auto [id, clip] = find_clip(call);
  return json_response(json_of(call, id, clip));
}

WebResponse remove_clip(const Call& call) {
  granted(call.backend.clips().remove(find_clip(call).first));
  return json_response(Json::object());
}

WebResponse download(const Call& call) {
  const auto [id, clip] = find_clip(call);
  if (!may_watch(call, clip)) refuse(forbidden, "the key \"{}\" may not watch cameras", call.key.key_name);
  if (clip.state == Clip::State::cutting) refuse(conflict, "the clip is still being cut");
  for (const fs::path& file : call.backend.clips().files_of(id)) {
    if (file.filename() != call.names.back()) continue;
    const auto send = [file, seat = granted(call.backend.clips().seat_for_download(call.key))](WebStream& to) {
      std::ifstream from(file, std::ios::binary);
      std::string piece(kBytesInAWrite, '\0');
      while (from.read(piece.data(), std::ssize(piece)).gcount() > 0 &&
             to.write(std::string_view(piece).substr(0, static_cast<size_t>(from.gcount())))) {
      }
    };
    return {
        .type = file.extension() == ".mp4" ? "video/mp4" : "text/csv", .endless_body = send, .length = size_of(file)};
  }
  refuse(unknown, "the clip has no file called {}", call.names.back());
}

}  // namespace

std::vector<Endpoint> clip_endpoints() {
  return {{"GET", "clips", list_clips},
          {"POST", "clips", add_clip},
          {"GET", "clips/*", show_clip},
          {"DELETE", "clips/*", remove_clip},
          {"GET", "clips/*/files/*", download}};
}

}  // namespace framealign::control
