#pragma once

#include <filesystem>
#include <functional>

#include "base/files/descriptor.h"
#include "media/out/track_clock.h"

namespace framealign::media {

// Samples in order, whose payloads can be moved to a file with no name.
class SampleStore {
 public:
  void add(Sample sample) { samples_.push_back(std::move(sample)); }
  Result<> spill(const std::filesystem::path& folder);
  Result<> for_each(const std::function<Result<>(const Sample&)>& use) const;

 private:
  std::vector<Sample> samples_;
  std::vector<size_t> spilt_sizes_;  // of the first samples
  Descriptor file_;
};

}  // namespace framealign::media
