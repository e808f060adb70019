#pragma once

#include <map>

#include "playout/copier/chunk.h"
#include "playout/copier/sink.h"

namespace framealign {

// Stands in for a recording's folder in simulation. It outlives its copiers, as a folder outlives a crash.
class MemoryFolder : public ChunkStore, public Sink {
 public:
  struct Frame {
    size_t reel = 0;
    Handed handed;
  };

  // Of each log, what is in files, in the order of writing. Ends of runs are among them.
  const std::map<std::string, std::vector<Frame>>& files() const { return files_; }
  std::map<std::string, CameraRecord>& records() { return records_; }
  std::map<std::string, std::vector<std::byte>>& chunks() { return chunks_; }  // by name
  size_t chunk_bytes_written() const { return chunk_bytes_written_; }
  void refuse(std::string camera) { refused_ = std::move(camera); }  // its writes fail; empty for none
  void let_reads_fail(bool fail) { reads_fail_ = fail; }             // of chunks

  Result<std::vector<std::string>> names() override;
  Result<std::vector<std::byte>> read(const std::string& name, size_t most_bytes) override;
  Result<> write(std::span<const Chunk> chunks) override;
  void remove(const std::string& name) override { chunks_.erase(name); }
  void set_aside(const std::string& name) override { chunks_.erase(name); }

  Result<CameraRecord> open(const std::string& camera) override;
  void take(const std::string& camera, size_t reel, const Handed& handed) override;
  Result<> write(std::span<Cut> cuts, bool last) override;

 private:
  std::map<std::string, std::vector<Frame>> files_;
  std::map<std::string, std::vector<Frame>> unwritten_;  // by camera
  std::map<std::string, CameraRecord> records_;
  std::map<std::string, std::vector<std::byte>> chunks_;
  size_t chunk_bytes_written_ = 0;
  std::string refused_;
  bool reads_fail_ = false;
};

}  // namespace framealign
