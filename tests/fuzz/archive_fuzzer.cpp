#include "archive/made_archive.h"
#include "archive/memory_store.h"
#include "platform/objects/aws_file.h"
#include "platform/objects/s3_settings.h"
#include "playout/archive/archive.h"

// Each four bytes of input change one byte of a small archive. Checksums are then mended, to reach what lies behind
// them. The input is also read as S3's settings.
namespace framealign::fuzz {
namespace {

MemoryStore small_archive() {
  MemoryStore store;
  const auto writer = ArchiveWriter::open(store, 1, {}).value();
  for (uint64_t pack = 0; pack < 18; ++pack) invariant(!!made::write_pack(*writer, 2, pack * 2, (pack * 2) + 2));
  return store;
}

void mend_checksum(std::span<std::byte> object) {
  const size_t end = archive::sealed_size(object).value_or(SIZE_MAX);
  if (end <= object.size())
    wire::encode_into(hash_of(object.first(end - archive::kHashBytes)), &object[end - archive::kHashBytes]);
}

void use(const std::shared_ptr<MemoryStore>& store) {
  const auto ignore = [](const std::string& /*damage*/) {};
  if (const auto archive = Archive::open(store, ignore)) {
    for (const archive::IndexedRun& run : (*archive)->snapshot()->root.index.runs) {
      invariant((*archive)->holding(run, made::time_of(7), made::time_of(33)).has_value());
      for (Range rest{run.run.run, 0, 100}; rest.size() > 0;)
        invariant(std::ranges::all_of((*archive)->read_some(run.run.camera, rest).value(), &Entry::intact));
    }
  }
  if (const auto writer = ArchiveWriter::open(*store, 1, ignore)) std::ignore = made::write_pack(**writer, 2, 30, 40);
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  static const MemoryStore kSound = fuzz::small_archive();
  const auto store = std::make_shared<MemoryStore>(kSound);
  for (std::span rest(data, size); rest.size() >= 4; rest = rest.subspan(4)) {
    std::vector<std::byte>& object = std::next(store->objects.begin(), rest[0] % std::ssize(store->objects))->second;
    object[((size_t{rest[1]} << 8) + rest[2]) % object.size()] = std::byte{rest[3]};
    fuzz::mend_checksum(object);
  }
  fuzz::use(store);
  const std::string_view text = text_of(std::as_bytes(std::span(data, size)));
  std::ignore = AwsFile::parse(std::string(text));
  std::ignore = S3Place::parse(text);
  return 0;
}
