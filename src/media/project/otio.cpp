#include <algorithm>
#include <nlohmann/json.hpp>

#include "media/project/project.h"

// OpenTimelineIO has no multicam. Each angle is a track, and each programme is another above them.
namespace framealign::media {
namespace {

using Json = nlohmann::ordered_json;

Json time_of(Flicks time, FrameRate rate) {
  return {{"OTIO_SCHEMA", "RationalTime.1"},
          {"rate", static_cast<double>(rate.frames) / rate.seconds},
          {"value", static_cast<double>(time.count()) / static_cast<double>(flicks_of(1, rate).count())}};
}

Json range_of(Flicks start, Flicks length, FrameRate rate) {
  return {{"OTIO_SCHEMA", "TimeRange.1"}, {"start_time", time_of(start, rate)}, {"duration", time_of(length, rate)}};
}

Json named(const char* schema, const std::string& name) {
  return {{"OTIO_SCHEMA", schema}, {"metadata", Json::object()}, {"name", name}};
}

Json item(const char* schema, const std::string& name, Json source_range = nullptr) {
  Json json = named(schema, name);
  json["source_range"] = std::move(source_range);
  json["effects"] = Json::array();
  json["markers"] = Json::array();
  return json;
}

Json track_of(const Project& project, const std::string& name, const char* kind,
              const std::vector<Project::Shot>& shots) {
  Json children = Json::array();
  for (Flicks reached{}; const Project::Shot& shot : shots) {
    const Footage& footage = project.footage[shot.footage];
    if (shot.at > reached) children.push_back(item("Gap.1", "", range_of({}, shot.at - reached, project.rate)));
    Json reference = named("ExternalReference.1", footage.file.filename());
    reference["available_range"] = range_of(footage.timecode, footage.length, footage.rate);
    reference["target_url"] = footage.url();
    children.push_back(
        item("Clip.1", footage.camera, range_of(footage.timecode + shot.into_file, shot.length, footage.rate)));
    children.back()["media_reference"] = std::move(reference);
    reached = shot.end();
  }
  Json track = item("Track.1", name);
  track["kind"] = kind;
  track["children"] = std::move(children);
  return track;
}

void add_tracks(const Project& project, const std::string& name, const std::vector<Project::Shot>& shots,
                Json& tracks) {
  for (const auto& [kind, amount] : {std::pair("Video", &Footage::width), std::pair("Audio", &Footage::sound_tracks)}) {
    std::vector<Project::Shot> its;
    for (const Project::Shot& shot : shots) {
      if (project.footage[shot.footage].*amount > 0) its.push_back(shot);
    }
    if (!its.empty()) tracks.push_back(track_of(project, name, kind, its));
  }
}

std::vector<Project::Shot> shots_of(const Project& project, const Project::Programme& programme) {
  std::vector<Project::Shot> shots;
  for (const Project::Take& take : programme.takes) {
    if (!take.angle) continue;
    for (const Project::Shot& shot : project.angles[*take.angle].shots) {
      const Flicks at = std::max(shot.at, take.at);
      const Flicks end = std::min(shot.end(), take.at + take.length);
      if (at < end) shots.push_back({shot.footage, at, end - at, shot.into_file + (at - shot.at)});
    }
  }
  return shots;
}

}  // namespace

std::string otio_of(const Project& project) {
  Json tracks = Json::array();
  for (const Project::Angle& angle : project.angles) add_tracks(project, angle.name, angle.shots, tracks);
  for (const Project::Programme& each : project.programmes)
    add_tracks(project, each.name, shots_of(project, each), tracks);
  Json stack = item("Stack.1", "tracks");
  for (const Project::Marker& marker : project.markers) {
    Json& json = stack["markers"].emplace_back(named("Marker.2", marker.name));
    json["color"] = "RED";
    json["marked_range"] = range_of(marker.at, marker.length, project.rate);
  }
  stack["children"] = std::move(tracks);
  Json timeline = named("Timeline.1", project.name);
  timeline["global_start_time"] = time_of(project.timecode, project.rate);
  timeline["tracks"] = std::move(stack);
  return timeline.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace framealign::media
