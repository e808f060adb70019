#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "platform/io/real_host.h"

namespace framealign::media {

// Copies a recording's archive and notes to a bucket, as they grow. It only reads the recording's
// folder, from a thread of its own, so no trouble of the other end reaches the recorder.
class RecordingCopy {
 public:
  RecordingCopy(std::filesystem::path folder, std::string place, Logger logger);

  // Waits until the copy has all that the folder has now. It gives up at the first failure, or after its patience.
  Result<> finish(std::optional<Duration> patience = {});

 private:
  enum class Phase : uint8_t { following, finishing, finished };

  void run(const std::stop_token& stop);

  std::filesystem::path folder_;
  std::string place_;
  Logger logger_;
  std::mutex mutex_;  // for the next two
  Phase phase_ = Phase::following;
  Result<> outcome_;
  std::condition_variable_any changed_;
  std::jthread thread_;
};

}  // namespace framealign::media
