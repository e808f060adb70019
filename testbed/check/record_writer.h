#pragma once

#include <deque>
#include <filesystem>
#include <string>
#include <vector>

#include "testbed/check/rows.h"
#include "testbed/check/run_info.h"

namespace framealign {

// Writes a record. Files are opened only to append a buffer, so a show may have more machines than a process has
// descriptors.
class RecordWriter {
 public:
  // Replaces an earlier record in `folder`, and leaves other files there alone.
  static Result<RecordWriter> create(const std::filesystem::path& folder, const RunInfo& run);

  void add(const CaptureBatch& batch);
  void add(const OutputBatch& batch);
  Result<> finish(const RunInfo& run);  // with the first error, if any write failed

 private:
  struct File {
    std::filesystem::path path;
    std::string buffer;
  };
  struct Captured {
    TakenRow row;
    int64_t acked_ns = -1;
  };
  // Rows stay in the order in which the agent took them, so each waits for the acknowledgements before its own.
  struct Machine {
    File file;
    std::deque<Captured> waiting;
    uint64_t written = 0;
  };

  void write_ready(Machine& machine, bool all);
  void flush(File& file, size_t least_bytes);

  std::filesystem::path folder_;
  std::vector<Machine> machines_;
  std::vector<File> outputs_;
  // By camera, run and decode index: the row's number at its machine.
  std::vector<std::map<Position, uint64_t>> unacked_;
  Result<> status_;
};

}  // namespace framealign
