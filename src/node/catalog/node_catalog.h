#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "base/core/lifetime.h"
#include "base/wire/catalog.h"
#include "node/catalog/hold_reminders.h"

namespace framealign {

// A node's copy of the catalog. It keeps the records in a file beside the ring, and tells its watchers of each change.
class NodeCatalog {
 public:
  // Sources that are closed are forgotten beyond these, oldest first. At twice as much, new authors are refused.
  // Holds have as much room again, and so has the rest, so that no kind can crowd out another.
  static constexpr size_t kUsualRecords = 16384;
  static constexpr size_t kUsualBytes = size_t{16} << 20;

  enum class From : uint8_t { author, node };
  struct Watcher {
    virtual ~Watcher() = default;
    virtual void on_record(RecordKey key, From from) = 0;
    virtual void on_watermark(SourceId source, From from) = 0;
    virtual void flush() = 0;                                  // soon after those, and after each write of the file
    virtual bool needs(SourceId /*closed*/) { return false; }  // so that it must not be forgotten
  };

  // Another cluster's file is neither used nor written over before take_over().
  NodeCatalog(Host& host, Disk& disk, uint64_t cluster);
  void take_over();  // the ring has turned out to be this cluster's
  bool has_read_its_file() const { return !unowned_; }

  const Catalog& catalog() const { return catalog_; }
  const HoldTerms& hold_terms() const { return hold_terms_; }
  // These say whether it was news.
  Result<bool> take(const CatalogRecord& record, From from = From::author);
  Result<bool> take(const Watermark& watermark, From from);
  bool has_room_for(RecordKey key) const;
  bool has_room_for_reminders() const { return !usage_[of_holds].is_over(1); }  // the rest is for recorders
  // One such word could leave no version for the next.
  bool is_a_leap(RecordVersion word) const {
    return word.version > catalog_.version_of(word.key) + (uint64_t{1} << 32);
  }
  // `finish` is told of it until that record is taken after all, or an admin dismisses the name.
  void note_refused(RecordKey key, const std::string& name);
  // A camera's last run in the ring, which has no end there. If no manifest lists it, its machine has been forgotten.
  void note_unended(const std::string& camera, RunId run, ClusterTime last) { unended_[{camera, run}] = last; }
  void dismiss_refused(const std::vector<std::string>& names);
  std::vector<std::string> refused() const;                // and the cameras of forgotten machines
  const std::string& problem() const { return problem_; }  // empty, or why the file is not being written
  void forget(RecordKey key);                              // it comes back from any node that has yet to forget it
  uint64_t version_on_disk(RecordKey key) const;
  Watermark watermark_of(SourceId source) const;  // with its present age; its number is 0 if there is none

  void add_watcher(Watcher& watcher) { watchers_.push_back(&watcher); }
  void remove_watcher(Watcher& watcher) { std::erase(watchers_, &watcher); }
  void flush_soon();
  void maintain();  // a few times a second

 private:
  enum Room : uint8_t { of_sources, of_holds, of_others, rooms };
  struct Usage {
    size_t records = 0;
    size_t bytes = 0;  // of their bodies
    bool is_over(size_t times_the_usual) const {
      return records > times_the_usual * kUsualRecords || bytes > times_the_usual * kUsualBytes;
    }
  };

  static Room room_of(RecordKey key);
  void load(const CatalogNews& contents);
  void forget_oldest_sources();
  bool has_fallen_silent(SourceId source) const;
  void save();

  Host& host_;
  Disk& disk_;
  uint64_t cluster_;
  Catalog catalog_;
  HoldTerms hold_terms_;
  std::array<Usage, rooms> usage_;
  std::map<RecordKey, std::string> refused_;
  std::map<std::pair<std::string, RunId>, ClusterTime> unended_;
  std::string problem_;
  std::optional<CatalogNews> unowned_;  // the contents of a file that is not known to be this cluster's
  std::vector<Watcher*> watchers_;
  std::vector<RecordVersion> on_disk_;  // by key
  uint64_t saved_revision_ = 0;
  uint64_t last_words_ = 0;    // the sum of the numbers of silent sources' watermarks, to notice a change
  bool needs_saving_ = false;  // though no record has changed
  bool may_write_ = false;
  bool writing_ = false;
  bool will_flush_ = false;
  MachineTime next_write_;
  MachineTime next_review_;
  std::unique_ptr<Timer> flush_;
  Lifetime lifetime_;
};

}  // namespace framealign
