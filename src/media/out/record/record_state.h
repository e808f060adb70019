#pragma once

#include <optional>
#include <vector>

#include "base/wire/hold.h"
#include "media/out/mp4/fragments.h"
#include "media/out/record/camera_file_writer.h"
#include "playout/copier/scope.h"

namespace framealign::media {

inline constexpr const char* kStateFile = "record.state";

struct FileState {
  CameraFileWriter::State reel;
  Fragments fragments;
  uint64_t bytes = 0;  // of its current part; anything beyond is from after the checkpoint
  FRAMEALIGN_FIELDS(reel, fragments, bytes)
};

bool well_formed(const FileState& file);

struct ReelState {
  FileState file;
  Reel written;
  FRAMEALIGN_FIELDS(file, written)
};

struct CameraState {
  std::string name;
  std::vector<ReelState> reels;
  std::vector<Lack> lacks;
  std::vector<PassedRuns> passed;
  uint64_t missing_pictures = 0;    // so that a later run reports them too
  std::vector<PartContents> parts;  // in order; earlier releases listed none
  PictureMap::Saved pictures;
  FRAMEALIGN_FIELDS(name, reels, lacks, passed, missing_pictures, wire::kMayEnd, parts, pictures)

  // Of a file that an earlier release wrote up to about that time. It knew only its place in each log.
  void take_earlier_file(const FileState& file, ClusterTime until);
  uint32_t last_part() const;
  PartContents* contents_of(uint32_t part);  // or null
  void add(const PartContents& more);
};

// A recording's record.state. Its files may be ahead of it.
struct Checkpoint {
  static constexpr auto kLayout = wire::Layout::growable;

  Container container = Container::mp4;
  bool with_sound = true;
  WallTime asked_from{};  // by this machine's clock; it stands in for a `start` that no run has learnt
  ClusterTime start{};    // zero until the cluster's time is known
  ClusterTime written_through{};
  ClusterTime end{};  // zero unless it was told to stop
  bool reached_end = false;
  uint64_t cluster = 0;  // whose frames it has; 0 if unknown
  HoldId hold = 0;
  std::vector<Term> terms;
  std::vector<CameraState> cameras;
  uint32_t era_of_end = 0;
  ClusterTime settled_through{};     // as Hold::written_through
  std::vector<HoldId> former_holds;  // that it had under other names, and has yet to release
  uint64_t inode = 0;                // of its folder; 0 if unknown
  bool is_retired = false;           // its show ended it, and did not just pause it
  ClusterTime seen_through{};        // as the copier has it
  bool is_a_shows = false;           // its hold is one that a gateway gave it
  WallTime turned_on_at{};           // as `asked_from`, for one that is retired and has yet to begin again
  bool keeps_archive = false;
  WallTime holes_grew_at{};                    // by this machine's clock; zero if that is not known
  std::vector<WrittenRange> in_other_folders;  // that it has gone on from
  Debts passed_over;  // of its terms: what it took on after its files had begun, and so may lack
  FRAMEALIGN_FIELDS(container, with_sound, asked_from, start, written_through, end, reached_end, cluster, hold, terms,
                    cameras, era_of_end, wire::kMayEnd, settled_through, former_holds, inode, is_retired, wire::kMayEnd,
                    seen_through, wire::kMayEnd, is_a_shows, turned_on_at, wire::kMayEnd, keeps_archive, wire::kMayEnd,
                    holes_grew_at, wire::kMayEnd, in_other_folders, wire::kMayEnd, passed_over)
};

std::vector<std::byte> encode_checkpoint(const Checkpoint& checkpoint);
std::optional<Checkpoint> decode_checkpoint(ByteView bytes);  // of this version or an earlier one

Result<std::optional<Checkpoint>> load_checkpoint(const std::filesystem::path& folder);  // empty if it has none
// The same, for a folder that another recorder may be using.
Result<std::optional<Checkpoint>> peek_at_checkpoint(const std::filesystem::path& folder);
// A power loss leaves the old checkpoint or the new one. One that `must_last` is the new one once this returns.
Result<> save_checkpoint(const std::filesystem::path& folder, const Checkpoint& checkpoint, bool must_last);

}  // namespace framealign::media
