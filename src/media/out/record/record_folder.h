#pragma once

#include "media/out/ledger_client.h"
#include "media/out/record/record_state.h"
#include "playout/copier/chunk.h"

namespace framealign::media {

// What one run of a recorder writes to. It keeps the checkpoint's `cameras`, and saves the checkpoint at each write.
class RecordFiles {
 public:
  virtual ~RecordFiles() = default;
  virtual Sink& sink() = 0;
  virtual ChunkStore& chunks() = 0;
  virtual const GapIndex& gaps() const = 0;
  virtual Result<> prepare_write() = 0;
  virtual void keep_notes() = 0;                                   // after a write
  virtual void tidy() = 0;                                         // after the last
  virtual std::vector<std::string> unwritten_cameras() const = 0;  // whose frames no file can take
};

// A recording's folder: all that a recorder knows of its disk. The simulator has one too.
class RecordFolder {
 public:
  virtual ~RecordFolder() = default;

  virtual Result<> check_mounted() const = 0;  // fails if a disk is known to belong there, and is not there
  // Makes and takes the folder, unless it has it already. Call it before each write: the folder may have been moved.
  virtual Result<> hold() = 0;
  virtual void let_go() = 0;
  virtual uint64_t inode() const = 0;          // which a copy of the folder lacks
  virtual bool disk_is_unmounted() const = 0;  // that had the folder when it was taken

  virtual Result<std::optional<Checkpoint>> peek() const = 0;  // another recorder may be using it
  virtual Result<std::optional<Checkpoint>> load() = 0;
  virtual Result<> create_empty() = 0;                 // fails if it holds anything
  virtual Result<> save(const Checkpoint& state) = 0;  // through a power loss

  // Both arguments outlive the files.
  virtual Result<std::unique_ptr<RecordFiles>> open_files(LedgerClient& client, Checkpoint& state) = 0;
  virtual void excuse_holes(Checkpoint& state, WallTime until) const = 0;  // from each camera's last picture
  // Gives a warning for each file that stays fragmented.
  virtual std::vector<std::string> make_plain(const Checkpoint& state, const std::function<bool()>& goes_on) = 0;

  // To the bucket that the options name. It gives up at the first failure, or after its patience.
  virtual void begin_copy() = 0;
  virtual Result<> finish_copy(std::optional<Duration> patience) = 0;
};

}  // namespace framealign::media
