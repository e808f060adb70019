#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "apps/status/model/logbook.h"

namespace framealign {

// A page's logbook on its node's disk, for when every node loses power.
class LogbookFile {
 public:
  explicit LogbookFile(std::filesystem::path path) : path_(std::move(path)) {}

  std::optional<Logbook> read() const;  // empty if it is missing or damaged
  // It never waits, since /readyz must tell of a disk that hangs. It does nothing while the last is being written.
  void write(Logbook logbook);

 private:
  std::filesystem::path path_;
  std::future<void> writing_;
};

}  // namespace framealign
