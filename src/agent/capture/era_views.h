#pragma once

#include <map>

#include "base/wire/view.h"

namespace framealign {

// The newest view, and the last one of the era before: frames that were captured then still need its beats.
class EraViews {
 public:
  explicit EraViews(const View& newest) : newest_(newest) {}

  // Call often.
  void keep_newest() {
    if (View& kept = kept_[newest_.era]; newest_.newer_than(kept)) kept = newest_;
    if (kept_.size() > kErasKept) kept_.erase(kept_.begin());
  }

  const View& of(uint32_t era) const {
    const auto kept = era == newest_.era ? kept_.end() : kept_.find(era);
    return kept == kept_.end() ? newest_ : kept->second;
  }

 private:
  static constexpr size_t kErasKept = 3;  // an era can be replaced before it takes over

  const View& newest_;
  std::map<uint32_t, View> kept_;
};

}  // namespace framealign
