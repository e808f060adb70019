#pragma once

#include <cstddef>
#include <memory>

namespace framealign::io {

inline constexpr size_t kPoolBlockBytes = size_t{512} << 10;  // smaller payloads share blocks of this size

// Uninitialised bytes for one payload. Buffers of a frame's size are recycled, from any thread, because malloc spends
// more on finding and merging such chunks than the driver spends on the rest of a message.
std::shared_ptr<std::byte[]> allocate_payload(size_t size);

}  // namespace framealign::io
