#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/core/lifetime.h"

namespace framealign {

// Knows whether a ring can still be read. Writes do not tell: a full disk has all its copies, and an idle one that has
// died fails no write. So it reads a few written places, again and again. A disk that is only slow passes.
class DiskWatch {
 public:
  DiskWatch(Host& host, Disk& disk) : host_(host), disk_(disk) {}

  // Call it several times a second. It fails only if all of `places` do. `awake_for`: since this process last paused.
  void probe(const std::vector<uint64_t>& places, Duration awake_for);
  void note_read(MachineTime began);  // of any other read that worked
  // After the next probe that works, so that what fails again then has failed by itself. Also if the file is gone.
  void when_readable(std::function<void()> retry) { waiting_.push_back(std::move(retry)); }

  bool readable() const { return read_problem_.empty(); }
  bool file_is_gone() const { return !file_problem_.empty(); }  // deleted or cut short, which is for good
  const std::string& problem() const { return file_is_gone() ? file_problem_ : read_problem_; }
  MachineTime last_read() const { return last_read_; }  // when the latest read that worked began
  uint64_t outages() const { return outages_; }

 private:
  void verify_file();
  void note_unreadable(std::string problem);

  Host& host_;
  Disk& disk_;
  std::string file_problem_;
  std::string read_problem_;
  MachineTime last_read_ = host_.now();
  MachineTime last_progress_ = host_.now();
  uint64_t outages_ = 0;
  bool verifying_ = false;
  bool probing_ = false;
  std::vector<std::function<void()>> waiting_;
  Lifetime lifetime_;
};

}  // namespace framealign
