#pragma once

#include <cstddef>
#include <memory>

namespace framealign::io {

inline constexpr size_t kPoolBlockBytes = size_t{512} << 10;  // smaller payloads share blocks of this size

// Uninitialised bytes for one payload. Buffers of a frame's size are recycled, from any thread, because malloc spends
// more on finding and merging such chunks than the driver spends on the rest of a message.
std::shared_ptr<std::byte[]> allocate_payload(size_t size);

// From now on the smallest payloads are cut from blocks, and one that is kept pins its block. It is for a process that
// lets go of them in about the order in which they came, and so not for libraries.
void let_small_payloads_share_blocks();

}  // namespace framealign::io
