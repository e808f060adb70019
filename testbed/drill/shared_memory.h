#pragma once

#include <array>
#include <atomic>
#include <cstring>
#include <filesystem>
#include <memory>
#include <span>
#include <type_traits>

#include "base/core/result.h"

namespace framealign::drill {

// Zeroed memory that the drill's processes share. It has no file on disk, so touching it never waits for one.
class SharedMemory {
 public:
  static Result<std::unique_ptr<SharedMemory>> create(size_t bytes);
  static Result<std::unique_ptr<SharedMemory>> open(const std::filesystem::path& name);
  SharedMemory(int descriptor, std::span<std::byte> bytes) : descriptor_(descriptor), bytes_(bytes) {}
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  std::filesystem::path name() const;  // for open(), in another process, while this object lives

  // All zeros must be a valid T.
  template <class T>
  std::span<T> as_array() const {
    return {reinterpret_cast<T*>(bytes_.data()), bytes_.size() / sizeof(T)};
  }

 private:
  int descriptor_;
  std::span<std::byte> bytes_;
};

// A value that one process writes and others read whole. A reader may be stopped or killed at any point, so there is
// no lock.
template <class T>
class Published {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  void store(const T& value) {
    std::array<uint64_t, kWords> words{};
    std::memcpy(words.data(), &value, sizeof value);
    const uint64_t next = version_.load() + 1;
    for (size_t i = 0; i < kWords; ++i) copies_[next % 2][i].store(words[i]);
    version_.store(next);
  }

  T load() const {
    std::array<uint64_t, kWords> words{};
    for (bool whole = false; !whole;) {
      const uint64_t seen = version();
      for (size_t i = 0; i < kWords; ++i) words[i] = copies_[seen % 2][i].load();
      whole = version() == seen;
    }
    T value;
    std::memcpy(static_cast<void*>(&value), words.data(), sizeof value);
    return value;
  }

  uint64_t version() const { return version_.load(); }

 private:
  static constexpr size_t kWords = (sizeof(T) + sizeof(uint64_t) - 1) / sizeof(uint64_t);
  std::atomic<uint64_t> version_{0};
  // The writer fills the copy that is not being read, so a reader never waits for it.
  std::array<std::array<std::atomic<uint64_t>, kWords>, 2> copies_{};
};

}  // namespace framealign::drill
