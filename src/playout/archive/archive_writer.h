#pragma once

#include "base/wire/catalog.h"
#include "playout/archive/index_reader.h"
#include "playout/copier/sink.h"
#include "playout/ledger/ledger_reader.h"

namespace framealign {

// Adds frames to an archive. Its calls block.
class ArchiveWriter {
 public:
  // It goes on with the archive that the store has, or else begins one with that id.
  static Result<std::unique_ptr<ArchiveWriter>> open(ObjectStore& store, uint64_t new_id, archive::OnDamage on_damage);
  explicit ArchiveWriter(ObjectStore& store) : store_(store) {}

  // For a store that has been emptied. The new archive gets all that has been added since the last commit.
  Result<> begin_again(uint64_t new_id);

  void add(const std::string& camera, const Entry& entry);  // in any order; one that it has already is ignored
  // All that was added is durable once this has succeeded. After a failure, open the archive again.
  Result<> commit(uint64_t cluster, const View& view, const Catalog& catalog);

 private:
  Result<> go_on(archive::IndexReader& reader);
  bool follow(uint64_t cluster, const View& view, const Catalog& catalog);
  bool follow_closure(SourceId source, const Catalog& catalog);
  Result<> write_context();
  Result<> write_pack();
  Result<> write_page(const archive::Page& page) { return store_.replace(page.part.index_name(), seal(page)); }
  Result<> write_root() { return store_.replace(archive::kRootName, seal(root_)); }

  ObjectStore& store_;
  archive::Context context_;
  archive::Root root_;
  std::map<RunKey, RangeSet> added_;  // ever
  std::map<RunKey, std::map<uint64_t, Entry>> unwritten_;
  std::pair<uint64_t, size_t> manifests_as_of_;  // the catalog's revision, and the count of runs
};

// Puts all that a copier hands to a sink into an archive first.
class ArchivingSink final : public Sink {
 public:
  ArchivingSink(ArchiveWriter& archive, const LedgerReader& reader, Sink& next)
      : archive_(archive), reader_(reader), next_(next) {}

  Result<CameraRecord> open(const std::string& camera) override { return next_.open(camera); }
  void take(const std::string& camera, size_t reel, const Handed& handed) override {
    archive_.add(handed.log, handed.entry);
    next_.take(camera, reel, handed);
  }
  bool has_passed(const std::string& camera, size_t reel, const EntryHeader& sound) override {
    return next_.has_passed(camera, reel, sound);
  }
  Result<> write(std::span<Cut> cuts, bool last) override {
    return archive_.commit(reader_.cluster(), reader_.view(), reader_.catalog()).and_then([&] {
      return next_.write(cuts, last);
    });
  }

 private:
  ArchiveWriter& archive_;
  const LedgerReader& reader_;
  Sink& next_;
};

}  // namespace framealign
