#include "client/group_text.h"

#include <fmt/chrono.h>

#include <array>
#include <nlohmann/json.hpp>

#include "playout/output/group_times.h"

namespace framealign {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array kMarks{std::pair{"added", &Group::added}, std::pair{"dropped", &Group::dropped},
                            std::pair{"late", &Group::late}, std::pair{"blind", &Group::blind}};

// `format` is strftime's, and microseconds follow it.
std::string utc_of(const Group& group, const Calendar& calendar, std::string_view format) {
  const Duration since_1970 = time_of_day_of(group, calendar).time_since_epoch();
  if (since_1970 == 0ns) return "-";
  return fmt::format(fmt::runtime(fmt::format("{{:{}}}.{{:06}}Z", format)), fmt::gmtime(since_1970 / 1s),
                     since_1970 % 1s / 1us);
}

std::string frames_text(const std::vector<Frame>& frames) {
  const auto [earliest, latest] =
      std::ranges::minmax(frames, {}, [](const Frame& frame) { return frame.header.capture; });
  std::string text = fmt::format("within {:.2f} ms:", to_ms(latest.header.capture - earliest.header.capture));
  for (const Frame& frame : frames) {
    text += fmt::format(" {}#{}{}", frame.camera->name, frame.header.seq, frame.header.key ? "K" : "");
  }
  return text;
}

// Run ids and hashes are strings, since JavaScript would round them.
Json json_of(const Frame& frame) {
  const EntryHeader& header = frame.header;
  return {{"camera", frame.camera->name},
          {"run", std::to_string(header.run)},
          {"seq", header.seq},
          {"key", header.key},
          {"bytes", frame.payload.size()},
          {"hash", std::to_string(header.hash)},
          {"capture_ns", to_ns(header.capture)},
          {"bound_us", header.bound_us},
          {"basis", name_of(header.basis)}};
}

Json json_of(const Gap& gap) {
  return {{"camera", gap.camera->name},
          {"run", std::to_string(gap.run)},
          {"first_seq", gap.first_seq},
          {"last_seq", gap.last_seq == Gap::kToEndOfRun ? Json() : Json(gap.last_seq)},
          {"reason", name_of(gap.reason)}};
}

Json json_of(const Camera* camera) { return camera->name; }

template <class Item>
Json list_of(const std::vector<Item>& items) {
  Json list = Json::array();
  for (const Item& item : items) list.push_back(json_of(item));
  return list;
}

}  // namespace

bool is_heartbeat(const Group& group) {
  return group.frames.empty() && group.gaps.empty() &&
         std::ranges::all_of(kMarks, [&](const auto& mark) { return (group.*mark.second).empty(); });
}

std::string as_text(const Group& group, const Calendar& calendar) {
  const std::string start = fmt::format("{} {}", utc_of(group, calendar, "%T"), group.number);
  std::string text;
  for (const auto& [mark, cameras] : kMarks) {
    if ((group.*cameras).empty()) continue;
    text += fmt::format("{} {}:", start, mark);
    for (const Camera* camera : group.*cameras) text += " " + camera->name;
    text += '\n';
  }
  for (const Gap& gap : group.gaps) {
    if (gap.run == Gap::kLaterRuns) {
      text += fmt::format("{} gap: any runs of {} that were not heard of, {}\n", start, gap.camera->name,
                          name_of(gap.reason));
      continue;
    }
    text += fmt::format("{} gap: {}#{} to {}, {}\n", start, gap.camera->name, gap.first_seq,
                        gap.last_seq == Gap::kToEndOfRun ? "the end of its run" : std::to_string(gap.last_seq),
                        name_of(gap.reason));
  }
  if (!group.frames.empty()) text += fmt::format("{} {}\n", start, frames_text(group.frames));
  return text.empty() ? start + " empty\n" : text;
}

std::string as_json_line(const Group& group, const Calendar& calendar) {
  Json line{{"group", group.number},
            {"era", group.era},
            {"instant_ns", to_ns(group.instant)},
            {"time", utc_of(group, calendar, "%FT%T")},
            {"frames", list_of(group.frames)},
            {"gaps", list_of(group.gaps)}};
  for (const auto& [mark, cameras] : kMarks) line[mark] = list_of(group.*cameras);
  return line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace framealign
