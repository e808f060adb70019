#include "playout/archive/archive_copy.h"

#include <algorithm>

namespace framealign {

using namespace archive;

Result<std::optional<uint64_t>> ArchiveCopy::step() {
  IndexReader original(from_, on_damage_);
  // The first look tells whose root to expect. The second has all that the root's frames need.
  Result<std::optional<Context>> context = original.read_context();
  if (!context || !*context) return context.map([](const auto& /*none*/) { return std::optional<uint64_t>(); });
  const Result<Root> root = original.read_root();
  if (!root) return tl::unexpected(root.error());
  context = original.read_context();
  if (!context) return tl::unexpected(context.error());
  if (!*context) return failure("{} has gone", from_.place_of(""));

  std::optional<Root> known = std::exchange(copied_, std::nullopt);
  const bool goes_on = known && known->archive == root->archive && known->packs <= root->packs;
  Result<Root> copied = goes_on ? Result<Root>(std::move(*known)) : find_place(original, **context, *root);
  return copied.and_then([&](Root& place) { return copy_some(original, **context, root->packs, place); }).map([&] {
    return std::optional(root->packs - copied_.emplace(std::move(*copied)).packs);
  });
}

Result<> ArchiveCopy::claim(const Context& context) {
  IndexReader copy(to_, [](const std::string& /*it_is_written_again*/) {});
  const Result<std::optional<Context>> theirs = copy.read_context();
  if (!theirs) return tl::unexpected(theirs.error());
  if (*theirs) return (*theirs)->archive == context.archive ? Result<>() : refusal();
  const std::vector<std::byte> sealed = seal(context);
  return to_.create(kContextNames.front(), std::array{ByteView(sealed)}).and_then([this](bool is_new) {
    return is_new ? Result<>() : refusal();
  });
}

// A folder that was copied and then recorded on has its original's id, but other packs from there on.
Result<Root> ArchiveCopy::find_place(IndexReader& original, const Context& context, const Root& root) {
  copied_context_.clear();
  if (Result<> claimed = claim(context); !claimed) return tl::unexpected(claimed.error());
  const Result<ObjectStore::Contents> stored = to_.read(kRootName, 0, ObjectStore::kAll);
  if (!stored) return tl::unexpected(stored.error());
  Result<Root> copied = unseal<Root>(stored->value_or(std::vector<std::byte>()));
  if (!copied || copied->archive != context.archive) {
    Root empty{context.archive};
    return to_.replace(kRootName, seal(empty)).map([&] { return std::move(empty); });
  }
  if (copied->packs > root.packs) return refusal();
  return (copied->packs == 0 ? Result<>() : copy_frames(original, {0, copied->packs - 1})).and_then([&] {
    return std::move(copied);
  });
}

Result<> ArchiveCopy::copy_some(IndexReader& original, const Context& context, uint64_t packs, Root& copied) {
  Result<> done = write_context(context);
  const uint64_t end = std::min(packs, copied.packs + kPacksInAStep);
  if (copied.packs == end) return done;
  while (done && copied.packs < end) done = copy_pack(original, copied);
  return done.and_then([&] { return to_.replace(kRootName, seal(copied)); });
}

Result<> ArchiveCopy::copy_pack(IndexReader& original, Root& copied) {
  const Part pack{0, copied.packs};
  const auto contents = copy_frames(original, pack).and_then([&] { return original.contents_of(pack); });
  if (!contents) return tl::unexpected(contents.error());
  const PackTable table{copied.archive, pack, (*contents)->strips};
  Result<> done = table.strips.empty() ? Result<>() : to_.replace(pack.index_name(), seal(table));
  for (const Page& page : add_pack(copied, Index::of(table)))
    done = done ? to_.replace(page.part.index_name(), seal(page)) : done;
  return done;
}

Result<> ArchiveCopy::copy_frames(IndexReader& original, Part pack) {
  const std::string name = pack.frames_name();
  const Result<ObjectStore::Contents> frames = from_.read(name, 0, ObjectStore::kAll);
  if (!frames) return tl::unexpected(frames.error());
  if (!*frames) {
    original.name_damage(name, "it is missing, and so cannot be copied");
    return {};
  }
  const std::array<ByteView, 1> all{**frames};
  const Result<bool> is_new = to_.create(name, all);
  if (is_new != false) return is_new.map([](bool /*it_is*/) {});
  // An earlier try has left it, if it begins with the same table.
  const ByteView preamble = all[0].first(std::min(kPreambleBytes, all[0].size()));
  const ByteView table = all[0].first(std::min(sealed_size(preamble).value_or(0), all[0].size()));
  if (!unseal<PackTable>(table)) {
    original.name_damage(name, "its table cannot be read, so the copy that there is stays");
    return {};
  }
  return to_.read(name, 0, table.size()).and_then([&](const ObjectStore::Contents& start) -> Result<> {
    return start && std::ranges::equal(*start, table) ? Result<>() : refusal();
  });
}

Result<> ArchiveCopy::write_context(const Context& context) {
  std::vector<std::byte> sealed = seal(context);
  if (sealed == copied_context_) return {};
  return to_.replace(kContextNames.front(), sealed)
      .and_then([&] { return to_.replace(kContextNames.back(), sealed); })
      .map([&] { copied_context_ = std::move(sealed); });
}

tl::unexpected<std::string> ArchiveCopy::refusal() const {
  return failure("{} holds another recording's archive; choose a new prefix", to_.place_of(""));
}

}  // namespace framealign
