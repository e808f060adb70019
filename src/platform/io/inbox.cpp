#include "platform/io/inbox.h"

#include "platform/io/payload_pool.h"

namespace framealign::io {
namespace {

constexpr size_t kBlockBytes = kPoolBlockBytes - 64;  // with its reference count, one of the pool's sizes
constexpr size_t kLeastSpace = size_t{16} << 10;

}  // namespace

std::span<std::byte> Inbox::space() {
  if (!block_ || kBlockBytes - used_ < kLeastSpace) {
    block_ = allocate_payload(kBlockBytes);
    used_ = 0;
  }
  return {block_.get() + used_, kBlockBytes - used_};
}

}  // namespace framealign::io
