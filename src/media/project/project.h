#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "media/out/record/half_frames.h"
#include "media/out/record/on_air_rows.h"
#include "media/out/record/show_notes.h"

// A recording as an editor's program sees it.
namespace framealign::media {

// A frame of each usual rate is a whole number of these.
using Flicks = std::chrono::duration<int64_t, std::ratio<1, 705'600'000>>;
Flicks flicks_of(int64_t frames, FrameRate rate);

// What an editor cannot tell from a picture's size.
struct Scanning {
  enum class Fields : uint8_t { progressive, upper_first, lower_first };

  int pixel_width = 1;
  int pixel_height = 1;
  Fields fields = Fields::progressive;
  auto operator<=>(const Scanning&) const = default;
};

// One file.
struct Footage {
  struct Hole {
    Flicks from{};  // from the file's start
    Flicks length{};
  };

  std::string camera;
  std::filesystem::path file;
  FrameRate rate;
  int64_t first_frame = 0;  // see timecode.h
  Flicks timecode{};        // of that frame, as editors count it
  Flicks length{};
  int width = 0;  // zero if it has only sound
  int height = 0;
  Scanning scan;
  int sound_tracks = 0;
  int sound_channels = 0;
  int sample_rate = 0;
  std::vector<Hole> holes;  // in order
  half_frames::Shifts shifts;
  on_air::Changes air;

  std::string url() const;
};

// Its times count from its start, and each is a whole number of its frames.
struct Project {
  struct Shot {
    size_t footage = 0;
    Flicks at{};
    Flicks length{};
    Flicks into_file{};  // which need not be a whole number of the project's frames

    Flicks end() const { return at + length; }
  };
  // A camera has more than one only where its files overlap.
  struct Angle {
    std::string camera;
    std::string name;
    std::vector<Shot> shots;  // in order, with gaps between them
  };
  struct Take {
    std::optional<size_t> angle;  // empty if the recording lacks what was on air
    Flicks at{};
    Flicks length{};
  };
  // What one of a router's destinations showed.
  struct Programme {
    std::string name;
    std::vector<Take> takes;  // they fill the project's length
  };
  struct Marker {
    std::string name;
    Flicks at{};
    Flicks length{};
  };

  std::string name;
  FrameRate rate;
  int width = 0;
  int height = 0;
  Scanning scan;
  Flicks timecode{};
  Flicks length{};
  std::vector<Footage> footage;
  std::vector<Angle> angles;
  std::vector<Programme> programmes;
  std::vector<Marker> markers;

  Flicks frame() const { return flicks_of(1, rate); }
};

bool drops_frames(FrameRate rate);                                // in its timecode
Flicks count_of_timecode(std::string_view text, FrameRate rate);  // from midnight
Result<Project> plan_project(std::string name, std::vector<Footage> footage, const ShowNotes& notes);
// Of a recording or a clip. `warn` is told of each file that it has to leave out.
Result<Project> read_project(const std::filesystem::path& folder, const std::function<void(const std::string&)>& warn);

std::string fcpxml_of(const Project& project);
std::string otio_of(const Project& project);

}  // namespace framealign::media
