#pragma once

#include <map>
#include <memory>

#include "playout/copier/memory_folder.h"
#include "testbed/scenario/random.h"
#include "testbed/scenario/scenario.h"

namespace framealign::media {
class RecordFolder;
}

namespace framealign::sim {

// The recordings' folders of one machine. Each has a volume to itself, so each can have its own trouble.
class RecordDisk {
 public:
  struct Folder {
    uint64_t inode = 0;
    MemoryFolder frames;  // which are synced at each write
    // Its record.state as it was last synced, and as it was written since. The last is what a reader gets.
    std::vector<std::vector<std::byte>> states;
    bool is_held = false;
  };
  using Sleep = std::function<void(Duration)>;

  explicit RecordDisk(Random random) : random_(random) {}

  std::unique_ptr<media::RecordFolder> open(const std::string& path, Sleep sleep);  // for one run of a recorder
  bool has_state(const std::string& path) const;

  void lose_power();
  void befall(const std::string& path, FolderFate fate);  // `kept` ends its trouble
  void mend_all();                                        // and brings back what was taken away, where there is room

  const std::vector<std::shared_ptr<Folder>>& all_folders() const { return all_; }  // wherever they are now
  uint64_t writes() const { return writes_; }                                       // of frames and chunks

 private:
  class Handle;
  class Files;

  FolderFate trouble_of(const std::string& path) const;
  std::shared_ptr<Folder> find(const std::string& path) const;
  std::shared_ptr<Folder> make(const std::string& path);

  Random random_;
  std::vector<std::shared_ptr<Folder>> all_;
  std::map<std::string, std::shared_ptr<Folder>> in_place_;
  std::map<std::string, std::shared_ptr<Folder>> taken_away_;  // the latest, by where it was
  std::map<std::string, FolderFate> troubles_;
  uint64_t writes_ = 0;
};

}  // namespace framealign::sim
