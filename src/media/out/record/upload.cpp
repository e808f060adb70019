#include "media/out/record/upload.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/files/descriptor.h"
#include "media/out/gap_index.h"
#include "platform/objects/open_store.h"
#include "platform/objects/s3_settings.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;

Result<> refuse_if(bool exists, const ObjectStore& store, const std::string& name) {
  return exists ? failure("{} exists; choose a new prefix", store.place_of(name)) : Result<>();
}

Result<> upload_file(const fs::directory_entry& file, ObjectStore& store) {
  return Descriptor::open(file, O_RDONLY).and_then([&](const Descriptor& open) -> Result<> {
    std::error_code reported_by_mapping;
    const size_t size = file.file_size(reported_by_mapping);
    void* start = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, open.get(), 0);
    if (start == MAP_FAILED) return failure("cannot read {}: {}", file.path().string(), errno_text());
    const ByteView contents(static_cast<const std::byte*>(start), size);
    const Result<bool> is_new = store.create(file.path().filename(), {&contents, 1});
    ::munmap(start, size);
    return is_new ? refuse_if(!*is_new, store, file.path().filename()) : tl::unexpected(is_new.error());
  });
}

Result<> upload_folder(const fs::path& folder, ObjectStore& store) {
  std::error_code error;
  for (fs::directory_iterator each(folder, error); !error && each != fs::directory_iterator(); each.increment(error)) {
    if (Result<> sent = upload_file(*each, store); !sent) return sent;
  }
  if (!error) fs::remove_all(folder, error);
  return error ? failure("{}", error.message()) : Result<>();
}

}  // namespace

Result<> fill_folder_or_bucket(const Destination& to, const std::function<Result<>(const Destination&)>& fill) {
  if (!is_in_s3(to.folder.native())) return fill(to);
  const Result<std::shared_ptr<ObjectStore>> store = open_store(to.folder);
  if (!store) return tl::unexpected(store.error());
  const std::string index(GapIndex::kFileName);
  const Result<ObjectStore::Contents> earlier = (*store)->read(index, 0, 1);
  if (!earlier || *earlier) return earlier ? refuse_if(true, **store, index) : tl::unexpected(earlier.error());
  std::error_code reported_by_making;
  std::string folder = fs::temp_directory_path(reported_by_making) / "framealign-XXXXXX";
  if (::mkdtemp(folder.data()) == nullptr) return failure("cannot make {}: {}", folder, errno_text());
  Result<> filled = fill({folder, to.container});
  const Result<> sent = upload_folder(folder, **store);
  return sent ? std::move(filled) : failure("{}. The files are in {}", sent.error(), folder);
}

}  // namespace framealign::media
