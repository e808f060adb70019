#include "node/store/index/shelf.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

Position start_of(const Shelf::Piece& piece) { return piece.entries.start(); }

}  // namespace

void Shelf::add(const Piece& piece) {
  const bool is_last = pieces_.empty() || start_of(pieces_.back()) <= start_of(piece);
  pieces_.insert(is_last ? pieces_.end() : std::ranges::upper_bound(pieces_, start_of(piece), {}, start_of), piece);
  entries_.add(piece.entries);
  newest_ = std::max(newest_, piece.newest);
}

std::vector<Passage> Shelf::remove_chapter(uint64_t segment) {
  std::vector<Passage> removed;
  entries_.clear();
  std::erase_if(pieces_, [&](const Piece& piece) {
    piece.segment == segment ? removed.push_back(piece) : entries_.add(piece.entries);
    return piece.segment == segment;
  });
  return removed;
}

const Shelf::Piece* Shelf::find(Position position) const {
  if (!entries_.contains(Range::of(position))) return nullptr;
  auto piece = std::ranges::upper_bound(pieces_, position, {}, start_of) - 1;
  while (piece->entries.limit() <= position) --piece;
  return &*piece;
}

const Shelf::Piece* Shelf::first_from(Position position) const {
  const std::optional<Range> first = empty() ? std::nullopt : entries_.first_from(position);
  return first ? find(first->start()) : nullptr;
}

const Shelf::Piece* Shelf::last_before(Position position) const {
  const std::vector<Range>& ranges = entries_.ranges();
  const auto after = std::ranges::lower_bound(ranges, position, {}, &Range::start);
  if (after == ranges.begin()) return nullptr;
  const Position limit = std::min(position, std::prev(after)->limit());
  return find({limit.run, limit.index - 1});
}

const Shelf::Piece* Shelf::first_reaching(ClusterTime time) const {
  if (time > newest_) return nullptr;
  const auto found = std::ranges::find_if(pieces_, [&](const Piece& piece) { return piece.newest >= time; });
  return found == pieces_.end() ? nullptr : &*found;
}

}  // namespace framealign
