#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "agent/uplink/inheritance.h"
#include "agent/uplink/note_file.h"
#include "agent/uplink/spool_file.h"
#include "agent/uplink/spool_lineage.h"
#include "agent/uplink/spool_source.h"

namespace framealign {

// What an agent keeps on its disk: its own file, and any strays that agents of its name left under other paths. Only
// its own takes new entries. An offset here also tells the file.
class Spool {
 public:
  using Item = SpoolFile::Item;
  using Entries = std::vector<SpoolScan::Found>;
  // What the stores have said.
  struct Cluster {
    uint64_t identity = 0;
    std::vector<uint64_t> former;  // before a change of keys
    bool is_complete = false;      // they have all read their rings
  };

  // The first of `sources` is its own.
  Spool(Host& host, const std::vector<std::shared_ptr<SpoolSource>>& sources, SpoolOwner owner, SourceId source = 0);

  // Call it every tick, with the cluster if a store is in reach. Other clusters' entries stay where they are.
  void maintain(const std::optional<Cluster>& cluster);
  bool joined() const { return cluster_.has_value(); }
  const std::optional<Cluster>& cluster() const { return cluster_; }
  // Whether more of what earlier agents left may turn up. It is `expected` unless nothing has moved for a long time.
  bool may_have_more() const;
  bool more_is_expected() const;
  const std::map<std::string, Entries>& left_behind() const { return left_behind_; }  // by camera, until it is taken
  Entries take(const std::string& camera) { return std::move(left_behind_.extract(camera).mapped()); }
  uint64_t untaken_frames() const;  // another cluster's too, and at least one while a file is unread

  bool has_given_all() const;                                          // that earlier agents left for this cluster
  SpoolLineage* lineage() { return lineage_ ? &*lineage_ : nullptr; }  // once its own file is open
  bool has_unusable_file() const;                                      // that may hold frames
  Inheritance& inheritance() { return inheritance_; }
  NoteFile* note_file();  // its own, once that has been inherited from

  // These are as in SpoolFile.
  bool can_write() const { return own() != nullptr && own()->can_write(); }
  void write(const std::vector<Item>& items, const SpoolFile::Written& done);
  void correct(const std::vector<Item>& corrections, const std::function<void(size_t)>& done) {
    own()->correct(corrections, done);
  }
  void number(const std::string& camera, uint64_t draft_at, const EntryHeader& header);
  bool write_numbers(const SpoolFile::Numbered& done);  // false if there are none that it can write now
  void read(std::vector<Disk::Extent> payloads, SpoolReader::Done done);  // from one file
  static bool in_one_file(uint64_t offset, uint64_t other) { return offset / kFileSpan == other / kFileSpan; }
  void release(uint64_t offset) { file_at(offset).release(offset % kFileSpan); }
  void note_damaged(uint64_t offset, uint64_t frames) { file_at(offset).note_damaged(frames); }

  bool empty() const { return own() != nullptr && own()->empty(); }  // so that nothing would be lost with its own file
  bool full() const { return own() != nullptr && own()->full(); }
  uint64_t used_bytes() const;
  uint64_t size_limit() const { return own() != nullptr ? own()->size_limit() : 0; }
  std::string problem() const;

 private:
  static constexpr uint64_t kFileSpan = uint64_t{1} << 48;
  struct Part {
    std::shared_ptr<SpoolSource> source;
    std::unique_ptr<SpoolFile> file;  // while it is open
    std::unique_ptr<NoteFile> note;
    MachineTime open_at;  // or when to try its sources again
    std::string open_problem;
    bool unread = true;  // it has not been opened, and may hold frames
    bool done = false;
    Disk* with_unread_sources = nullptr;
    MachineTime opened;
  };

  SpoolFile* own() const { return parts_.front().file.get(); }
  SpoolFile& file_at(uint64_t offset) { return *parts_.at(offset / kFileSpan).file; }
  void open(Part& part);
  void read_sources(Part& part);
  void collect(size_t number);
  void close_if_done(Part& stray);
  std::optional<MachineTime> in_doubt_since(const Part& part) const;

  Host& host_;
  SpoolOwner owner_;
  SourceId source_;
  Inheritance inheritance_{host_, owner_.destination};
  std::vector<Part> parts_;
  std::optional<SpoolLineage> lineage_;
  bool has_unusable_stray_ = false;
  std::optional<Cluster> cluster_;
  MachineTime joined_at_;
  std::map<std::string, Entries> left_behind_;
};

}  // namespace framealign
