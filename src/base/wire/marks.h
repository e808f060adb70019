#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/wire/hold.h"

// Operators' marks and playlists are records of the catalog. Any gateway may write one, and the highest version wins.
// A change takes its turn first, by `MarkEdit`. A record with no body says that it was deleted.
namespace framealign {

using MarkId = uint64_t;  // random and odd; a playlist has one too

inline constexpr double kFastestReplay = 4;
inline constexpr double kSlowestReplay = 0.01;
Result<> check_replay_speed(double speed);  // backward if it is negative

struct Mark {
  static constexpr auto kLayout = wire::Layout::growable;
  static constexpr auto kKind = RecordKind::mark;
  static constexpr size_t kMost = 4096;
  static constexpr size_t kMostCameras = 64;

  std::string name;
  std::string author;                // the name of the key that made it
  std::vector<std::string> cameras;  // its angles, the best first
  Occasion in;
  Occasion out;                            // its last picture
  std::vector<uint64_t> earlier_versions;  // the last few that it was made from
  FRAMEALIGN_FIELDS(name, author, cameras, in, out, wire::kMayEnd, earlier_versions)
  bool operator==(const Mark&) const = default;

  Result<> check() const;
};

struct Playlist {
  static constexpr auto kLayout = wire::Layout::growable;
  static constexpr auto kKind = RecordKind::playlist;
  static constexpr size_t kMost = 512;
  static constexpr size_t kMostItems = 256;

  struct Item {
    MarkId mark = 0;
    std::string camera;
    double speed = 1;
    FRAMEALIGN_FIELDS(mark, camera, speed)
    bool operator==(const Item&) const = default;
  };

  std::string name;
  std::string author;
  std::vector<Item> items;
  std::vector<uint64_t> earlier_versions;  // as in Mark
  FRAMEALIGN_FIELDS(name, author, items, wire::kMayEnd, earlier_versions)
  bool operator==(const Playlist&) const = default;

  Result<> check() const;
};

constexpr bool is_by_an_operator(RecordKind kind) { return kind == Mark::kKind || kind == Playlist::kKind; }

// These leave out what is deleted or malformed.
std::map<MarkId, Mark> marks_in(const Catalog& catalog);
std::map<MarkId, Playlist> playlists_in(const Catalog& catalog);
// The oldest records of deletions, beyond as many as are worth keeping.
std::vector<RecordKey> surplus_deletions_in(const Catalog& catalog);

// One for each key, from its first mark to its last, so a mark can make no ring grow but those of its own key's
// cameras. A ring is reused oldest first, so a hold for each mark would save little room.
std::map<HoldId, Hold> holds_for(const std::map<MarkId, Mark>& marks);
constexpr bool is_kept_for_marks(HoldId id) { return static_cast<uint32_t>(id) == 0; }  // recordings' ids are odd

}  // namespace framealign
