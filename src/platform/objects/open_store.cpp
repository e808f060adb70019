#include "platform/objects/open_store.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "platform/objects/s3_store.h"

namespace framealign {
namespace {

namespace fs = std::filesystem;

class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(fs::path folder) : folder_(std::move(folder)) {}

  Result<Contents> read(const std::string& name, uint64_t offset, size_t most_bytes) override {
    if (std::error_code error; !fs::exists(folder_ / name, error) && !error) return std::nullopt;
    return Descriptor::open(folder_ / name, O_RDONLY)
        .and_then([&](const Descriptor& file) -> Result<Contents> {
          const auto size = static_cast<uint64_t>(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0));
          if (std::error_code error; !fs::is_regular_file(folder_ / name, error)) return failure("it is no file");
          return file.read_at(offset, std::min<uint64_t>(size - std::min(size, offset), most_bytes));
        })
        .map_error([&](const std::string& why) { return fmt::format("{}: {}", place_of(name), why); });
  }

  // Its writer has locked the folder, so nobody comes between the look and the write.
  Result<bool> create(const std::string& name, std::span<const ByteView> pieces) override {
    if (std::error_code reported_by_writing; fs::exists(folder_ / name, reported_by_writing)) return false;
    return write(folder_ / name, pieces).map([] { return true; });
  }

  Result<> replace(const std::string& name, ByteView contents) override {
    return write(folder_ / name, {&contents, 1});
  }

  Result<> remove(const std::string& name) override {
    std::error_code error;
    fs::remove(folder_ / name, error);
    return error ? failure("cannot remove {}: {}", place_of(name), error.message()) : Result<>();
  }

  std::string place_of(const std::string& name) const override { return name.empty() ? folder_ : folder_ / name; }

 private:
  static Result<> write(const fs::path& file, std::span<const ByteView> pieces) {
    return make_folder(file.parent_path()).and_then([&] { return replace_file(file, pieces); }).and_then([&] {
      return sync_folder_of(file);
    });
  }

  fs::path folder_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> open_store(const std::string& place, const std::stop_token& stop) {
  if (!is_in_s3(place)) return std::make_shared<FolderStore>(place);
  return S3Place::parse(place).and_then([&](const S3Place& bucket) { return open_s3_store(bucket, stop); });
}

}  // namespace framealign
