#pragma once

#include <memory>
#include <utility>

namespace framealign {

// A member that turns its owner's pending callbacks into no-ops once the owner is gone.
class Lifetime {
 public:
  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

  std::weak_ptr<const void> token() const { return token_; }  // expires with the owner

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace framealign
