#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/result.h"
#include "base/core/time.h"

namespace framealign {

std::string errno_text();

// Owns an open file, pipe or socket. Its calls go on after a signal and after a short write.
class Descriptor {
 public:
  static Result<Descriptor> open(const std::filesystem::path& path, int flags);

  explicit Descriptor(int handle = -1) : handle_(handle) {}
  Descriptor(Descriptor&& other) noexcept : handle_(std::exchange(other.handle_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept;
  ~Descriptor();

  int get() const { return handle_; }
  explicit operator bool() const { return handle_ >= 0; }

  bool readable_within(Duration wait) const;
  Result<size_t> read(std::span<std::byte> into) const;
  Result<std::vector<std::byte>> read_at(uint64_t offset, size_t size) const;  // all of them
  Result<> write(ByteView bytes) const;
  Result<> write(std::span<const ByteView> pieces) const;
  Result<> write_durably_at(uint64_t offset, ByteView bytes) const;
  Result<> cut_to(uint64_t length) const;  // and go on from there; fails if the file is shorter
  Result<> sync() const;

 private:
  int handle_;
};

// The whole of a small, regular file.
Result<std::string> read_file(const std::filesystem::path& file);

}  // namespace framealign
