#include "media/out/record/sample_store.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

namespace framealign::media {

Result<> SampleStore::spill(const std::filesystem::path& folder) {
  if (!file_) {
    std::string name = folder / ".samples-XXXXXX";
    file_ = Descriptor(::mkostemp(name.data(), O_CLOEXEC));
    if (!file_ || ::unlink(name.c_str()) != 0) return failure("cannot use {}: {}", folder.string(), errno_text());
  }
  while (spilt_sizes_.size() < samples_.size()) {
    const Bytes payload = std::exchange(samples_[spilt_sizes_.size()].payload, {});
    spilt_sizes_.push_back(payload.size());
    if (auto written = file_.write(payload.view()); !written)
      return failure("{}: {}", folder.string(), written.error());
  }
  return {};
}

Result<> SampleStore::for_each(const std::function<Result<>(const Sample&)>& use) const {
  uint64_t offset = 0;
  for (size_t place = 0; place < samples_.size(); ++place) {
    Sample sample = samples_[place];
    if (place < spilt_sizes_.size()) {
      Result<std::vector<std::byte>> payload = file_.read_at(offset, spilt_sizes_[place]);
      if (!payload) return tl::unexpected(payload.error());
      offset += payload->size();
      sample.payload = Bytes::adopt(std::move(*payload));
    }
    if (auto used = use(sample); !used) return used;
  }
  return {};
}

}  // namespace framealign::media
