#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "base/core/object_store.h"
#include "playout/archive/format.h"

namespace framealign::archive {

using OnDamage = std::function<void(const std::string& sentence)>;  // once for each, from any thread

// Reads an archive's objects, but for its frames. Where one is damaged it says so, and makes do with the others.
// Any thread may call it.
class IndexReader {
 public:
  // A pack's table or a page. Both are empty if nothing is left of it.
  struct Contents {
    std::vector<Strip> strips;
    uint64_t frames_at = 0;
    Index children;
  };

  IndexReader(ObjectStore& store, OnDamage on_damage) : store_(store), on_damage_(std::move(on_damage)) {}

  Result<std::optional<Context>> read_context();  // first of all; empty if there is no archive
  Result<Root> read_root();
  // Adds the packs that were written after it. Pages that should take them in go to `on_page`.
  Result<> extend(Root& root, const std::function<Result<>(const Page&)>& on_page);
  Result<std::shared_ptr<const Contents>> contents_of(Part part);
  Result<> restore_index_of(Part pack);                   // if there is such a pack
  Result<> check_spare_copies(std::optional<Part> pack);  // of its table, or else of the context
  void name_damage(const std::string& object, const std::string& what);

 private:
  struct Cached {
    std::shared_ptr<const Contents> contents;
    size_t bytes = 0;
    uint64_t last_use = 0;
  };

  template <class T>
  Result<Result<T>> read_sealed(const std::string& name, size_t most_bytes, std::optional<Part> part);
  Result<Result<PackTable>> read_table_in_pack(Part pack);
  Result<Contents> load_table(Part pack);
  Result<Contents> load_page(Part part);
  Result<Index> summary_of(Part part);
  Result<bool> exists(const std::string& name);
  Result<bool> has_a_pack_from(uint64_t number);
  Result<Root> rebuild_root();

  ObjectStore& store_;
  OnDamage on_damage_;
  uint64_t id_ = 0;
  std::mutex mutex_;  // for what follows
  std::map<Part, Cached> cache_;
  size_t cached_bytes_ = 0;
  uint64_t uses_ = 0;
  std::set<std::string> named_;
};

// Enters a pack into the root, and gives the pages that it completes, which the root then refers to.
std::vector<Page> add_pack(Root& root, const Index& pack);

}  // namespace framealign::archive
