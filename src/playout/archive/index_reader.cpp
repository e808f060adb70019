#include "playout/archive/index_reader.h"

#include <algorithm>

namespace framealign::archive {
namespace {

constexpr size_t kMostCachedBytes = size_t{64} << 20;
constexpr std::string_view kMissing = "it is missing";
constexpr uint64_t kMostMissingPacks = kFanOut;  // in a row, that a search for the archive's end passes over

std::string harmless(const std::string& why) { return why + "; that costs no frame"; }

}  // namespace

std::vector<Page> add_pack(Root& root, const Index& pack) {
  root.index.add(pack);
  std::vector<Page> pages;
  for (Part part{0, root.packs++}; (part.number + 1) % kFanOut == 0 && part.level + 1 < kMostLevels;) {
    part = part.parent();
    pages.push_back({root.archive, part, root.index.take_children_of(part)});
    root.index.add(pages.back().index.as_one(part));
  }
  return pages;
}

void IndexReader::name_damage(const std::string& object, const std::string& what) {
  const std::string sentence = fmt::format("{} is damaged: {}", store_.place_of(object), what);
  const std::scoped_lock held(mutex_);
  if (named_.insert(sentence).second) on_damage_(sentence);
}

// The outer error is the store's, and the inner one is damage.
template <class T>
Result<Result<T>> IndexReader::read_sealed(const std::string& name, size_t most_bytes, std::optional<Part> part) {
  const Result<ObjectStore::Contents> bytes = store_.read(name, 0, most_bytes);
  if (!bytes) return tl::unexpected(bytes.error());
  Result<T> object = *bytes ? unseal<T>(**bytes) : failure("{}", kMissing);
  if (object && id_ != 0 && object->archive != id_) object = failure("it belongs to another archive");
  if constexpr (requires { object->part; }) {
    if (object && object->part != part) object = failure("it has another file's contents");
  }
  return Result<Result<T>>(tl::in_place, std::move(object));
}

Result<std::optional<Context>> IndexReader::read_context() {
  std::vector<std::string> faults;
  for (const char* name : kContextNames) {
    auto context = read_sealed<Context>(name, ObjectStore::kAll, {});
    if (!context) return tl::unexpected(context.error());
    if (*context) {
      if (!faults.empty()) name_damage(kContextNames.front(), harmless(faults.front()));
      if (id_ == 0) id_ = (*context)->archive;
      return std::move(**context);
    }
    faults.push_back(context->error());
  }
  return exists(Part{}.frames_name()).and_then([&](bool has_frames) -> Result<std::optional<Context>> {
    if (!has_frames && faults.front() == kMissing) return std::nullopt;
    return failure("{} and its copy are damaged: {}", store_.place_of(kContextNames.front()), faults.front());
  });
}

Result<bool> IndexReader::exists(const std::string& name) {
  return store_.read(name, 0, 1).map([](const ObjectStore::Contents& start) { return start.has_value(); });
}

Result<Result<PackTable>> IndexReader::read_table_in_pack(Part pack) {
  const Result<ObjectStore::Contents> preamble = store_.read(pack.frames_name(), 0, kPreambleBytes);
  if (!preamble) return tl::unexpected(preamble.error());
  const size_t size = *preamble ? sealed_size(**preamble).value_or(kPreambleBytes) : kPreambleBytes;
  return read_sealed<PackTable>(pack.frames_name(), size, pack);
}

Result<> IndexReader::restore_index_of(Part pack) {
  return read_table_in_pack(pack).and_then([&](const Result<PackTable>& table) {
    return table ? store_.replace(pack.index_name(), seal(*table)) : Result<>();
  });
}

Result<IndexReader::Contents> IndexReader::load_table(Part pack) {
  auto table = read_sealed<PackTable>(pack.index_name(), ObjectStore::kAll, pack);
  if (table && !*table) {
    const std::string why = table->error();
    table = read_table_in_pack(pack);
    if (table) name_damage(pack.index_name(), *table ? harmless(why) : why + ", and its pack's frames cannot be found");
  }
  if (!table) return tl::unexpected(table.error());
  if (!*table) return Contents{};
  const uint64_t frames_at = kPreambleBytes + wire::encoded_size(**table) + kHashBytes;
  return Contents{std::move((*table)->strips), frames_at};
}

Result<IndexReader::Contents> IndexReader::load_page(Part part) {
  auto page = read_sealed<Page>(part.index_name(), ObjectStore::kAll, part);
  if (!page) return tl::unexpected(page.error());
  if (*page) return Contents{.children = std::move((*page)->index)};
  name_damage(part.index_name(), harmless(page->error()));
  Contents contents;
  for (uint64_t place = 0; place < kFanOut; ++place) {
    const Result<Index> child = summary_of(part.child(place));
    if (!child) return tl::unexpected(child.error());
    contents.children.add(*child);
  }
  return contents;
}

Result<Index> IndexReader::summary_of(Part part) {
  return contents_of(part).map([&](const std::shared_ptr<const Contents>& contents) {
    return part.level == 0 ? Index::of({id_, part, contents->strips}) : contents->children.as_one(part);
  });
}

Result<std::shared_ptr<const IndexReader::Contents>> IndexReader::contents_of(Part part) {
  if (const std::scoped_lock held(mutex_); cache_.contains(part)) {
    cache_[part].last_use = ++uses_;
    return cache_[part].contents;
  }
  return (part.level == 0 ? load_table(part) : load_page(part)).map([&](Contents&& loaded) {
    const size_t bytes = sizeof(Cached) + loaded.frames_at + wire::encoded_size(loaded.children);
    auto contents = std::make_shared<const Contents>(std::move(loaded));
    const std::scoped_lock held(mutex_);
    if (cache_.try_emplace(part, Cached{contents, bytes, ++uses_}).second) cached_bytes_ += bytes;
    while (cached_bytes_ > kMostCachedBytes) {
      const auto oldest = std::ranges::min_element(cache_, {}, [](const auto& each) { return each.second.last_use; });
      cached_bytes_ -= cache_.extract(oldest).mapped().bytes;
    }
    return contents;
  });
}

Result<bool> IndexReader::has_a_pack_from(uint64_t number) {
  for (uint64_t next = number; next <= number + kMostMissingPacks; ++next) {
    if (Result<bool> found = exists(Part{0, next}.frames_name()); found != false) return found;
  }
  return false;
}

Result<> IndexReader::extend(Root& root, const std::function<Result<>(const Page&)>& on_page) {
  for (;;) {
    const Result<bool> goes_on = has_a_pack_from(root.packs);
    if (goes_on != true) return goes_on.map([](bool /*no*/) {});
    const Result<Index> pack = summary_of({0, root.packs});
    if (!pack) return tl::unexpected(pack.error());
    for (const Page& page : add_pack(root, *pack)) {
      if (Result<> taken = on_page(page); !taken) return taken;
    }
  }
}

Result<Root> IndexReader::rebuild_root() {
  Root root{id_};
  for (Part part{kMostLevels - 1, 0}; part.level > 0;) {
    const Result<bool> has_page = exists(part.index_name());
    if (has_page == false) {
      part = part.child(0);
      continue;
    }
    const Result<Index> summary = has_page.and_then([&](bool /*yes*/) { return summary_of(part); });
    if (!summary) return tl::unexpected(summary.error());
    root.index.add(*summary);
    root.packs += part.packs();
    ++part.number;
  }
  return extend(root, [](const Page& /*page*/) { return Result<>(); }).map([&] { return std::move(root); });
}

Result<Root> IndexReader::read_root() {
  auto root = read_sealed<Root>(kRootName, ObjectStore::kAll, {});
  if (!root) return tl::unexpected(root.error());
  if (*root) return std::move(*root);
  name_damage(kRootName, harmless(root->error()));
  return rebuild_root();
}

Result<> IndexReader::check_spare_copies(std::optional<Part> pack) {
  const auto note = [this](const std::string& name, const auto& copy) {
    if (!copy) name_damage(name, copy.error());
  };
  if (pack) return read_table_in_pack(*pack).map(std::bind_front(note, pack->frames_name()));
  return read_sealed<Context>(kContextNames.back(), ObjectStore::kAll, {})
      .map(std::bind_front(note, kContextNames.back()));
}

}  // namespace framealign::archive
