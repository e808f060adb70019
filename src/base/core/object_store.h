#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/result.h"

namespace framealign {

// A folder or a bucket. Its calls block, and any thread may make them. An error is the store's, and may pass.
// A write is durable once it returns, and a crash leaves all of it or none.
class ObjectStore {
 public:
  using Contents = std::optional<std::vector<std::byte>>;  // empty if there is no such object
  static constexpr size_t kAll = SIZE_MAX;

  virtual ~ObjectStore() = default;
  virtual Result<Contents> read(const std::string& name, uint64_t offset, size_t most_bytes) = 0;
  virtual Result<bool> create(const std::string& name, std::span<const ByteView> pieces) = 0;  // false if it exists
  virtual Result<> replace(const std::string& name, ByteView contents) = 0;
  virtual Result<> remove(const std::string& name) = 0;
  virtual std::string place_of(const std::string& name) const = 0;  // for people
};

}  // namespace framealign
