#include "media/project/project.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <map>
#include <set>

#include "base/core/url.h"
#include "media/common/libav.h"
#include "media/out/timecode.h"

namespace framealign::media {
namespace {

constexpr Duration kShortestUsualPeriod = 16ms;  // editors' timelines end at 60 fps

// That of the fastest camera, so that the others' frames fall on its own.
const Footage& model_among(const std::vector<Footage>& footage) {
  return *std::ranges::max_element(footage, {}, [](const Footage& each) {
    const Duration period = each.rate.period();
    return std::tuple(each.width > 0, period > kShortestUsualPeriod, -period, each.width);
  });
}

// Zero if the timeline is too coarse to show it.
Flicks half_frame_of(const Footage& footage, FrameRate timeline) {
  return 2 * footage.rate.period() > 3 * timeline.period() ? flicks_of(1, footage.rate) / 2 : Flicks{};
}

class Planner {
 public:
  Planner(Project& project, int64_t first_frame) : project_(project), first_frame_(first_frame) {}

  void add_footage(size_t number) {
    const Footage& footage = project_.footage[number];
    Flicks from{};
    for (const Footage::Hole& hole : footage.holes) {
      add_stretch(number, from, std::min(hole.from, footage.length));
      from = std::max(from, hole.from + hole.length);
    }
    add_stretch(number, from, footage.length);
  }

  void add_programmes(std::vector<ShowNotes::Cut> cuts) {
    std::ranges::stable_sort(cuts, {}, &ShowNotes::Cut::time);
    std::map<std::string, std::map<Flicks, std::string>> cameras;  // by destination and time
    for (const ShowNotes::Cut& cut : cuts) {
      if (const Flicks at = place_of(cut.time); at < project_.length)
        cameras[cut.destination][std::max(at, Flicks{})] = cut.camera;
    }
    for (auto& [destination, shown] : cameras) {
      shown.try_emplace({});
      Project::Programme programme{destination};
      for (auto cut = shown.begin(); cut != shown.end(); ++cut) {
        const Flicks end = std::next(cut) != shown.end() ? std::next(cut)->first : project_.length;
        std::ranges::copy(takes_of(cut->second, cut->first, end), std::back_inserter(programme.takes));
      }
      if (std::ranges::any_of(programme.takes, [](const Project::Take& take) { return take.angle.has_value(); }))
        project_.programmes.push_back(std::move(programme));
    }
  }

  void add_marker(const ShowNotes::Mark& mark) {
    const Flicks from = place_of(mark.in);
    const Flicks until = std::min(std::max(place_of(mark.out), from + project_.frame()), project_.length);
    if (const Flicks at = std::max(from, Flicks{}); at < until) project_.markers.push_back({mark.name, at, until - at});
  }

 private:
  // A part of a shot, all of which was on air or off it.
  struct Airing {
    size_t angle = 0;
    Flicks from{};
    Flicks until{};
    bool is_on_air = true;
  };

  Flicks place_of(WallTime time) const {
    return (frame_number_at(time, project_.rate) - first_frame_) * project_.frame();
  }

  Flicks start_of(const Footage& footage) const {
    return flicks_of(footage.first_frame, footage.rate) - flicks_of(first_frame_, project_.rate);
  }
  Flicks rounding() const { return project_.frame() / 1000; }  // of a rate whose frames are no whole number of flicks
  Flicks next_frame(Flicks time) const {
    return (time - rounding() + project_.frame() - Flicks(1)) / project_.frame() * project_.frame();
  }

  // Where a file's pictures move, the one before is held or cut short, since a gap would flash black.
  void add_stretch(size_t number, Flicks from, Flicks until) {
    const Footage& footage = project_.footage[number];
    const Flicks half = half_frame_of(footage, project_.rate);
    Flicks shift{};
    for (const auto& [frame, halves] : footage.shifts) {
      const Flicks change = frame == footage.shifts.begin()->first ? Flicks{} : flicks_of(frame, footage.rate);
      if (change >= until) break;
      if (halves * half == shift) continue;
      if (change > from) {
        const Flicks cut = next_frame(start_of(footage) + change + std::min(shift, halves * half)) - start_of(footage);
        add_shot(number, from, std::min(cut - shift, until), shift);
        from = cut - halves * half;
      }
      shift = halves * half;
    }
    add_shot(number, from, until, shift);
  }

  // A shot that would begin between two of the project's frames is trimmed, and never moved.
  void add_shot(size_t number, Flicks from, Flicks until, Flicks shift) {
    const Footage& footage = project_.footage[number];
    const Flicks start = start_of(footage) + shift;
    const Flicks at = next_frame(std::max(start + from, Flicks{}));
    const Flicks end = (start + until + rounding()) / project_.frame() * project_.frame();
    if (end <= at) return;
    const auto overlaps = [&](const Project::Shot& shot) { return shot.at < end && at < shot.end(); };
    std::vector<Project::Angle>& angles = project_.angles;
    auto angle = std::ranges::find_if(angles, [&](const Project::Angle& each) {
      return each.camera == footage.camera && std::ranges::none_of(each.shots, overlaps);
    });
    if (angle == angles.end()) {
      const auto others = std::ranges::count(angles, footage.camera, &Project::Angle::camera);
      angle = angles.insert(angles.end(), {footage.camera, footage.camera});
      if (others > 0) angle->name += fmt::format(" ({})", others + 1);
    }
    angle->shots.insert(std::ranges::upper_bound(angle->shots, at, {}, &Project::Shot::at),
                        {number, at, end - at, std::max(at - start, Flicks{})});
    project_.length = std::max(project_.length, end);
  }

  std::vector<Airing> airings_of(const std::string& camera) const {
    std::vector<Airing> airings;
    for (size_t angle = 0; angle < project_.angles.size(); ++angle) {
      if (project_.angles[angle].camera != camera) continue;
      for (const Project::Shot& shot : project_.angles[angle].shots) {
        const Footage& footage = project_.footage[shot.footage];
        airings.push_back({angle, shot.at, shot.end()});
        for (const auto& [frame, is_on_air] : footage.air) {
          const Flicks change = shot.at + flicks_of(frame, footage.rate) - shot.into_file;
          airings.back().until = next_frame(std::clamp(change, shot.at, shot.end()));
          airings.push_back({angle, airings.back().until, shot.end(), is_on_air});
        }
      }
    }
    std::erase_if(airings, [](const Airing& each) { return each.from >= each.until; });
    return airings;
  }

  // Of two sources on air, the later has taken over. With none, the last angle stays, unless it has other pictures.
  static std::optional<size_t> angle_at(Flicks time, const std::vector<Airing>& airings, std::optional<size_t> last) {
    const Airing* latest = nullptr;
    for (const Airing& each : airings) {
      if (time < each.from || each.until <= time) continue;
      if (!each.is_on_air && each.angle == last) last.reset();
      if (each.is_on_air && (latest == nullptr || each.from > latest->from)) latest = &each;
    }
    return latest != nullptr ? std::optional(latest->angle) : last;
  }

  std::vector<Project::Take> takes_of(const std::string& camera, Flicks from, Flicks until) const {
    std::vector<Airing> airings = airings_of(camera);
    std::optional<size_t> angle = airings.empty() ? std::nullopt : std::optional(airings.front().angle);
    std::erase_if(airings, [&](const Airing& each) { return each.until <= from || until <= each.from; });
    std::set<Flicks> changes{from, until};
    for (const Airing& each : airings) changes.insert({std::max(each.from, from), std::min(each.until, until)});
    std::vector<Project::Take> takes;
    for (auto change = changes.begin(); *change < until; ++change) {
      angle = angle_at(*change, airings, angle);
      if (takes.empty() || takes.back().angle != angle) takes.push_back({angle, *change});
      takes.back().length = *std::next(change) - takes.back().at;
    }
    return takes;
  }

  Project& project_;
  int64_t first_frame_;
};

}  // namespace

Flicks flicks_of(int64_t frames, FrameRate rate) {
  return Flicks(av_rescale(frames, Flicks::period::den * rate.seconds, rate.frames));
}

std::string Footage::url() const { return "file://" + escaped_for_url(file.string()); }

bool drops_frames(FrameRate rate) { return timecode_rate(rate).frames % timecode_rate(rate).seconds != 0; }

Flicks count_of_timecode(std::string_view text, FrameRate rate) {
  std::array<int64_t, 4> fields{};
  for (int64_t& field : fields) {
    uint16_t number = 0;
    const auto digits = static_cast<size_t>(std::from_chars(text.begin(), text.end(), number).ptr - text.begin());
    text.remove_prefix(std::min(digits + 1, text.size()));
    field = number;
  }
  const auto [hours, minutes_past, seconds, frames] = fields;
  const FrameRate counted = timecode_rate(rate);
  const int64_t nominal = (counted.frames + counted.seconds - 1) / counted.seconds;
  const int64_t minutes = (hours * 60) + minutes_past;
  const int64_t dropped = drops_frames(rate) ? nominal / 15 * (minutes - (minutes / 10)) : 0;
  return flicks_of((((minutes * 60) + seconds) * nominal) + frames - dropped, counted);
}

Result<Project> plan_project(std::string name, std::vector<Footage> footage, const ShowNotes& notes) {
  if (footage.empty()) return failure("it has no recorded file");
  std::ranges::sort(footage, {},
                    [](const Footage& each) { return std::tie(each.camera, each.first_frame, each.file); });
  const Footage model = model_among(footage);
  Project project{std::move(name), model.rate, model.width, model.height, model.scan};
  Flicks start = Flicks::max();
  for (const Footage& each : footage) {
    const int halves = each.shifts.empty() ? 0 : each.shifts.begin()->second;
    start = std::min(start, flicks_of(each.first_frame, each.rate) + halves * half_frame_of(each, model.rate));
  }
  const int64_t first_frame =
      av_rescale_rnd(start.count() + 1, model.rate.frames, Flicks::period::den * model.rate.seconds, AV_ROUND_DOWN);
  // By the model's own timecode, which may be of another time zone than this machine's.
  const int64_t count = (model.timecode + project.frame() / 2) / project.frame() - (model.first_frame - first_frame);
  project.timecode = (count >= 0 ? count : std::max<int64_t>(count + (24h / project.frame()), 0)) * project.frame();
  project.footage = std::move(footage);
  Planner planner(project, first_frame);
  for (size_t number = 0; number < project.footage.size(); ++number) planner.add_footage(number);
  if (project.angles.empty()) return failure("its files are empty");
  planner.add_programmes(notes.cuts);
  for (const ShowNotes::Mark& mark : notes.marks) planner.add_marker(mark);
  std::ranges::stable_sort(project.markers, {}, &Project::Marker::at);
  return project;
}

}  // namespace framealign::media
