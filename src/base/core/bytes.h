#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace framealign {

using ByteView = std::span<const std::byte>;

// Immutable bytes, shared by reference. A small slice keeps its whole buffer alive.
class Bytes {
 public:
  Bytes() = default;
  Bytes(std::shared_ptr<const void> owner, ByteView view)
      : data_(std::move(owner), view.data()), stored_(static_cast<uint32_t>(view.size())), size_(stored_) {}

  static Bytes copy_of(ByteView view);
  static Bytes adopt(std::vector<std::byte> buffer);
  // For simulation: counts as `size` bytes on links and disks and in queues, but only `content` exists.
  static Bytes stand_in(ByteView content, size_t size);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  ByteView view() const { return {data_.get(), stored_}; }

 private:
  std::shared_ptr<const std::byte> data_;
  uint32_t stored_ = 0;
  uint32_t size_ = 0;
};

inline ByteView bytes_of(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view text_of(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

// XXH3, 64 bits: the checksum of payloads and disk records, and the hash behind placement.
uint64_t hash_of(ByteView bytes, uint64_t seed = 0);

}  // namespace framealign
