#include "media/out/record/show_notes.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "base/wire/marks.h"
#include "base/wire/router_cuts.h"

namespace framealign::media {
namespace {

using nlohmann::json;

Duration zone_offset_at(WallTime time) {
  return 1s * fmt::localtime(std::chrono::floor<std::chrono::seconds>(time.time_since_epoch()).count()).tm_gmtoff;
}

WallTime plausible(WallTime time) { return std::clamp(time, WallTime{}, WallTime(Duration(int64_t{1} << 62))); }
WallTime time_in(const json& object, const char* key) {
  return plausible(WallTime(Duration(object.at(key).get_ref<const json::number_unsigned_t&>())));
}
ClusterTime instant_in(const json& object, const char* key) {
  return object.contains(key) ? ClusterTime(time_in(object, key).time_since_epoch()) : ClusterTime{};
}

}  // namespace

Result<ShowNotes> ShowNotes::parse(std::string_view text) try {
  const json all = json::parse(text);
  const double offset = all.at("zone_offset_s");
  ShowNotes notes{time_in(all, "start_ns"), 1s * std::lround(std::clamp(offset, -to_seconds(24h), to_seconds(24h)))};
  for (const json& mark : all.at("marks"))
    notes.marks.push_back({mark.at("id").get_ref<const json::number_unsigned_t&>(), mark.at("name"),
                           time_in(mark, "in_ns"), time_in(mark, "out_ns"), mark.value("author", ""),
                           mark.value("cameras", std::vector<std::string>()), instant_in(mark, "in_instant_ns"),
                           instant_in(mark, "out_instant_ns")});
  for (const json& cut : all.at("cuts"))
    notes.cuts.push_back({time_in(cut, "time_ns"), cut.at("destination"), cut.at("camera")});
  return notes;
} catch (const json::exception& error) {
  return failure("{}", error.what());
}

std::string ShowNotes::text() const {
  json all{{"start_ns", to_ns(start)},
           {"zone_offset_s", zone_offset / 1s},
           {"marks", json::array()},
           {"cuts", json::array()}};
  for (const Mark& mark : marks)
    all["marks"].push_back({{"id", mark.id},
                            {"name", mark.name},
                            {"in_ns", to_ns(mark.in)},
                            {"out_ns", to_ns(mark.out)},
                            {"author", mark.author},
                            {"cameras", mark.cameras},
                            {"in_instant_ns", to_ns(mark.in_instant)},
                            {"out_instant_ns", to_ns(mark.out_instant)}});
  for (const Cut& cut : cuts)
    all["cuts"].push_back({{"time_ns", to_ns(cut.time)}, {"destination", cut.destination}, {"camera", cut.camera}});
  return all.dump(1, ' ', false, json::error_handler_t::replace) + '\n';
}

bool ShowNotes::follow(const Catalog& catalog, WallTime its_start) {
  start = its_start;
  zone_offset = zone_offset_at(start);
  const std::vector<Mark> former_marks = marks;
  std::erase_if(marks, [&](const Mark& mark) { return catalog.version_of({RecordKind::mark, mark.id}) > 0; });
  for (const auto& [id, mark] : marks_in(catalog))
    marks.push_back({id, mark.name, plausible(mark.in.day), plausible(mark.out.day), mark.author, mark.cameras,
                     mark.in.time, mark.out.time});
  std::ranges::sort(marks, {}, &Mark::id);
  std::set<Cut> all(cuts.begin(), cuts.end());
  for (const CatalogRecord* record : catalog.records_of(RecordKind::cuts)) {
    const RouterCuts told = body_of<RouterCuts>(*record).value_or(RouterCuts{});
    for (const RouterCuts::Cut& cut : told.cuts | std::views::reverse) {
      all.insert({plausible(cut.time), told.destination, cut.camera});
      if (cut.time <= start) break;
    }
  }
  return std::exchange(cuts, {all.begin(), all.end()}).size() != all.size() || marks != former_marks;
}

Duration ShowNotes::move_to_this_time_zone() {
  if (marks.empty() && cuts.empty()) return {};
  const Duration shift = zone_offset - zone_offset_at(start);
  for (Mark& mark : marks) std::tie(mark.in, mark.out) = std::pair(mark.in + shift, mark.out + shift);
  for (Cut& cut : cuts) cut.time += shift;
  zone_offset -= shift;
  return shift;
}

Result<ShowNotes> load_notes(const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / ShowNotes::kFileName;
  if (std::error_code error; !std::filesystem::exists(file, error) && !error) return {};
  return read_file(file).and_then(ShowNotes::parse).map_error([&](const std::string& why) {
    return fmt::format("cannot read {}, so mend or remove it: {}", file.string(), why);
  });
}

Result<> update_notes(const std::filesystem::path& folder, const Catalog& catalog, WallTime start_of_recording) {
  return load_notes(folder).and_then([&](ShowNotes&& notes) {
    return notes.follow(catalog, start_of_recording) ? save_notes(folder, notes) : Result<>();
  });
}

Result<> save_notes(const std::filesystem::path& folder, const ShowNotes& notes) {
  return replace_file(folder / ShowNotes::kFileName, bytes_of(notes.text()));
}

}  // namespace framealign::media
