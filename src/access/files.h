#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "core/result.h"

namespace framealign {

// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int handle) : handle_(handle) {}
  Descriptor(Descriptor&& other) noexcept : handle_(std::exchange(other.handle_, -1)) {}
  Descriptor& operator=(Descriptor&&) = delete;
  ~Descriptor() {
    if (handle_ >= 0) close(handle_);
  }

  int get() const { return handle_; }
  explicit operator bool() const { return handle_ >= 0; }

 private:
  int handle_;
};

std::string errno_text();

enum class IfExists : uint8_t { fail, replace };

// Only the owner can read it. After a crash the file is either whole or as it was before.
Result<> write_private_file(const std::filesystem::path& file, std::string_view text, IfExists if_exists);
// Refuses a file that its group or others can use.
Result<std::string> read_private_file(const std::filesystem::path& file);
// With its parents. A folder that exists keeps its permissions, and an empty path is the current folder.
Result<> make_private_folder(const std::filesystem::path& folder);
// Makes the file's name durable.
Result<> sync_folder_of(const std::filesystem::path& file);

}  // namespace framealign
