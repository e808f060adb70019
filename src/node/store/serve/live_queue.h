#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

namespace framealign {

// A sorted set that is filled in batches and emptied from the front. A tree would cost a busy node more for each frame
// than sending it does.
template <class Item>
class LiveQueue {
 public:
  bool empty() const { return first_ == items_.size(); }
  size_t size() const { return items_.size() - first_; }
  void insert(const Item& item) { items_.push_back(item); }

  // In order, with each item once.
  std::span<const Item> items() {
    if (sorted_ < items_.size()) sort_in();
    return std::span(items_).subspan(first_);
  }

  void pop_front() {  // of what items() gave
    if (++first_ < items_.size() - items_.size() / 2) return;
    items_.erase(items_.begin(), at(first_));
    sorted_ -= std::exchange(first_, 0);
    if (items_.empty() && items_.capacity() > kSpareItems) items_.shrink_to_fit();
  }

  void erase_if(const auto& is_unwanted) {
    items();
    items_.erase(std::remove_if(at(first_), items_.end(), is_unwanted), items_.end());
    sorted_ = items_.size();
  }

 private:
  static constexpr size_t kSpareItems = 2048;

  auto at(size_t index) { return items_.begin() + static_cast<ptrdiff_t>(index); }

  void sort_in() {
    std::stable_sort(at(sorted_), items_.end());
    const auto overlap = std::lower_bound(at(first_), at(sorted_), items_[sorted_]);
    std::inplace_merge(overlap, at(sorted_), items_.end());
    items_.erase(std::unique(overlap, items_.end(), [](const Item& one, const Item& next) { return !(one < next); }),
                 items_.end());
    sorted_ = items_.size();
  }

  std::vector<Item> items_;
  size_t first_ = 0;   // those before it have left
  size_t sorted_ = 0;  // those from here on are as they came
};

}  // namespace framealign
