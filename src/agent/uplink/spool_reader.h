#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/core/host.h"
#include "base/core/lifetime.h"

namespace framealign {

// Reads a spool, and tries again after an error, which proves no damage. An extent is given up, and comes back empty,
// only if it goes on failing while other parts of the file can be read.
class SpoolReader {
 public:
  using Done = std::function<void(std::vector<Bytes>)>;
  static constexpr Duration kPatience = 30s;

  SpoolReader(Host& host, Disk& disk);

  void read(std::vector<Disk::Extent> extents, Done done, Duration patience = kPatience);
  bool busy() const { return jobs_ > 0; }
  std::optional<MachineTime> failing_since() const { return failing_since_; }

 private:
  struct Job {
    std::vector<Disk::Extent> extents;
    Done done;
    Duration patience{};
    std::vector<Bytes> results;
    bool has_failed = false;
  };

  std::vector<size_t> missing(const Job& job) const;
  void attempt(const std::shared_ptr<Job>& job);
  void judge(const std::shared_ptr<Job>& job, bool disk_works);

  Host& host_;
  Disk& disk_;
  std::vector<std::shared_ptr<Job>> resting_;
  size_t jobs_ = 0;
  size_t failing_jobs_ = 0;
  std::optional<MachineTime> failing_since_;
  bool cut_short_ = false;
  std::unique_ptr<Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace framealign
