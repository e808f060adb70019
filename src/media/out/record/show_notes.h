#pragma once

#include <filesystem>

#include "base/wire/catalog.h"

namespace framealign::media {

// A recording's notes.json: the operators' marks and the routers' cuts.
struct ShowNotes {
  static constexpr const char* kFileName = "notes.json";

  struct Mark {
    uint64_t id = 0;
    std::string name;
    WallTime in{};
    WallTime out{};  // of its last frame
    // For replays from its archive.
    std::string author;
    std::vector<std::string> cameras;
    ClusterTime in_instant{};
    ClusterTime out_instant{};
    bool operator==(const Mark&) const = default;
  };
  struct Cut {
    WallTime time{};
    std::string destination;
    std::string camera;
    auto operator<=>(const Cut&) const = default;
  };

  WallTime start{};
  Duration zone_offset{};  // from UTC then, of the machine that wrote the files' timecodes
  std::vector<Mark> marks;
  std::vector<Cut> cuts;

  static Result<ShowNotes> parse(std::string_view text);
  std::string text() const;
  // Takes the news of a recording that began then, and says whether there was any.
  bool follow(const Catalog& catalog, WallTime its_start);
  // Moves its times by as much as this machine misreads the files' timecodes, and gives that amount.
  Duration move_to_this_time_zone();
};

Result<ShowNotes> load_notes(const std::filesystem::path& folder);  // empty ones if it has none
Result<> update_notes(const std::filesystem::path& folder, const Catalog& catalog, WallTime start_of_recording);
Result<> save_notes(const std::filesystem::path& folder, const ShowNotes& notes);

}  // namespace framealign::media
