#include "base/core/bytes.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

#include <algorithm>

namespace framealign {

Bytes Bytes::copy_of(ByteView view) {
  auto buffer = std::make_shared_for_overwrite<std::byte[]>(view.size());
  std::ranges::copy(view, buffer.get());
  const ByteView copy(buffer.get(), view.size());
  return {std::move(buffer), copy};
}

Bytes Bytes::adopt(std::vector<std::byte> buffer) {
  auto owner = std::make_shared<const std::vector<std::byte>>(std::move(buffer));
  const ByteView view(*owner);
  return {std::move(owner), view};
}

Bytes Bytes::stand_in(ByteView content, size_t size) {
  Bytes bytes = copy_of(content);
  bytes.size_ = static_cast<uint32_t>(std::max(size, content.size()));
  return bytes;
}

uint64_t hash_of(ByteView bytes, uint64_t seed) { return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed); }

}  // namespace framealign
