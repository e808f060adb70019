#pragma once

#include <memory>
#include <span>

namespace framealign::io {

// Memory that links read into, block after block, and where payloads may stay. That saves a copy and an allocation for
// each, but one that is kept pins its whole block.
class Inbox {
 public:
  std::span<std::byte> space();
  const std::shared_ptr<std::byte[]>& block() const { return block_; }  // which holds space()
  bool in_use() const { return block_ != nullptr; }
  void keep(size_t bytes) { used_ += bytes; }  // of the start of space()

 private:
  std::shared_ptr<std::byte[]> block_;
  size_t used_ = 0;
};

}  // namespace framealign::io
