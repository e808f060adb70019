#pragma once

#include "base/core/bytes.h"

namespace framealign {

// Starts to load these bytes into the cache. The processor takes only a few kilobytes of that without waiting.
inline void prefetch(ByteView bytes) {
  constexpr size_t kCacheLine = 64;
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) __builtin_prefetch(&bytes[at]);
}

}  // namespace framealign
