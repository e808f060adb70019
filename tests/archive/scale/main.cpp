#include <filesystem>
#include <fstream>
#include <random>

#include "archive/made_archive.h"
#include "archive/memory_store.h"
#include "platform/objects/open_store.h"
#include "playout/archive/archive.h"

// For scripts/measure-archive. `archive_scale FOLDER HOURS` makes an archive of 240 cameras, with a pack for each
// second and one small frame of each camera in it. `archive_scale FOLDER` finds a random moment of 12 cameras there.
namespace framealign {
namespace {

constexpr uint64_t kCameras = 240;
constexpr uint64_t kAngles = 12;

void make(const std::filesystem::path& folder, uint64_t packs) {
  MemoryStore store;  // since syncing each file would take far longer
  const auto writer = ArchiveWriter::open(store, 1, {}).value();
  for (uint64_t pack = 0; pack < packs; ++pack) {
    invariant(made::write_pack(*writer, kCameras, pack, pack + 1).has_value());
    if (pack + 1 < packs) store.objects.erase(archive::kRootName);
    for (const auto& [name, bytes] : std::exchange(store.objects, {})) {
      std::filesystem::create_directories((folder / name).parent_path());
      std::ofstream(folder / name, std::ios::binary) << text_of(bytes);
    }
  }
}

uint64_t peak_memory_kb() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "VmHWM:";) {
  }
  uint64_t kb = 0;
  status >> kb;
  return kb;
}

void find(const std::string& folder) {
  const auto began = std::chrono::steady_clock::now();
  const auto archive = Archive::open(open_store(folder).value(), {}).value();
  const archive::Root& root = archive->snapshot()->root;
  const uint64_t index = std::random_device()() % root.packs;
  for (uint64_t camera = 0; camera < kCameras; camera += kCameras / kAngles) {
    const RunHolding found =
        archive->holding(root.index.runs.at(camera), made::time_of(index), ClusterTime::max()).value();
    Range wanted = Range::of({made::kRun, found.places.first_within});
    invariant(archive->read_some(found.log, wanted).value().at(0).header.hash ==
              made::entry(camera, index).header.hash);
  }
  fmt::print("{:.2f} {}\n", to_ms(std::chrono::steady_clock::now() - began), peak_memory_kb());
}

}  // namespace
}  // namespace framealign

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  if (argc == 3) framealign::make(argv[1], std::stoull(argv[2]) * 3600);
  if (argc == 2) framealign::find(argv[1]);
  return argc == 2 || argc == 3 ? 0 : 1;
}
