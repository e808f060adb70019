#pragma once

#include <map>

#include "base/core/object_store.h"

namespace framealign {

class MemoryStore final : public ObjectStore {
 public:
  Result<Contents> read(const std::string& name, uint64_t offset, size_t most_bytes) override {
    if (is_away) return failure("it is away");
    if (!objects.contains(name)) return std::nullopt;
    ByteView bytes = ByteView(objects[name]).subspan(std::min(offset, objects[name].size()));
    bytes = bytes.first(std::min(bytes.size(), most_bytes));
    ++reads;
    bytes_read += bytes.size();
    return std::vector(bytes.begin(), bytes.end());
  }

  Result<bool> create(const std::string& name, std::span<const ByteView> pieces) override {
    if (objects.contains(name)) return false;
    std::vector<std::byte> all;
    for (const ByteView piece : pieces) all.insert(all.end(), piece.begin(), piece.end());
    return replace(name, all).map([] { return true; });
  }

  Result<> replace(const std::string& name, ByteView contents) override {
    if (writes_left == 0) return failure("the power has gone");
    --writes_left;
    objects[name].assign(contents.begin(), contents.end());
    return {};
  }

  Result<> remove(const std::string& name) override {
    objects.erase(name);
    return {};
  }

  std::string place_of(const std::string& name) const override { return name; }

  std::map<std::string, std::vector<std::byte>> objects;
  bool is_away = false;
  size_t writes_left = SIZE_MAX;
  size_t reads = 0;
  size_t bytes_read = 0;
};

}  // namespace framealign
