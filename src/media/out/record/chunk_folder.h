#pragma once

#include <filesystem>

#include "playout/copier/chunk.h"

namespace framealign::media {

// The chunks of a recording, in its folder `.ledger`. That is made only when there is one to write.
class ChunkFolder : public ChunkStore {
 public:
  explicit ChunkFolder(const std::filesystem::path& recording) : folder_(recording / ".ledger") {}

  Result<std::vector<std::string>> names() override;
  Result<std::vector<std::byte>> read(const std::string& name, size_t most_bytes) override;
  Result<> write(std::span<const Chunk> chunks) override;
  void remove(const std::string& name) override;
  void set_aside(const std::string& name) override;
  void remove_if_empty() const;
  void remove_all() const;

 private:
  std::filesystem::path file_of(const std::string& name) const;

  std::filesystem::path folder_;
};

}  // namespace framealign::media
