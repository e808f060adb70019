#include "node/store/ring/write_list.h"

#include <utility>

#include "node/store/index/prefetch.h"

namespace framealign {
namespace {

constexpr size_t kChunkWrites = 256;

}  // namespace

void WriteList::push_back(RingWrite&& write) {
  if (empty() || chunks_.back().size() == kChunkWrites) chunks_.emplace_back().reserve(kChunkWrites);
  prefetch_beyond_end(chunks_.back());
  chunks_.back().push_back(std::move(write));
  ++size_;
}

WriteList WriteList::take_first(size_t count) {
  invariant(count <= size_);
  WriteList taken;
  for (; !chunks_.empty() && taken.size_ + chunks_.front().size() <= count; chunks_.pop_front())
    taken.size_ += taken.chunks_.emplace_back(std::move(chunks_.front())).size();
  if (taken.size_ < count) {
    std::vector<RingWrite>& shared = chunks_.front();
    const auto end = shared.begin() + static_cast<ptrdiff_t>(count - taken.size_);
    taken.chunks_.emplace_back(std::make_move_iterator(shared.begin()), std::make_move_iterator(end));
    shared.erase(shared.begin(), end);
  }
  taken.size_ = count;
  size_ -= count;
  return taken;
}

std::vector<RingWrite> WriteList::take_if(const std::function<bool(const RingWrite&)>& is_taken) {
  std::vector<RingWrite> taken;
  WriteList before = std::exchange(*this, {});
  for (RingWrite& write : before.all())
    is_taken(write) ? taken.push_back(std::move(write)) : push_back(std::move(write));
  return taken;
}

}  // namespace framealign
