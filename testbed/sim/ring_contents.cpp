#include "testbed/sim/ring_contents.h"

#include "node/store/store.h"
#include "testbed/world/world.h"

namespace framealign::sim {

std::map<std::string, RangeSet> intact_entries_on(Drive& drive, ClusterTime from, uint64_t cluster) {
  World world;
  Computer& computer = world.add_computer("reader");
  Drive& copy = computer.add_drive(drive.size());
  copy.contents() = drive.contents();
  Process& process = computer.start_process();
  Store store(process, process.open(copy), 0, [](const Result<>& recovered) { invariant(recovered.has_value()); },
              {cluster});
  invariant(world.run_until([&] { return store.ring().recovered(); }, 1min));

  std::map<std::string, RangeSet> intact;
  size_t unread = 0;
  for (StoredCamera& camera : store.cameras()) {
    std::vector<Store::Wanted> wanted;
    for (const Range& range : camera.saved.ranges()) {
      for (uint64_t index = range.first; index < range.end; ++index) wanted.push_back({&camera, {range.run, index}});
    }
    ++unread;
    store.read(std::move(wanted), [&, &found = intact[std::string(camera_of_log(camera.name))]](
                                      const std::vector<std::optional<Entry>>& entries) {
      --unread;
      for (const auto& entry : entries) {
        if (entry && entry->header.bundle_time >= from) found.add(Range::of(entry->header.position()));
      }
    });
  }
  invariant(world.run_until([&] { return unread == 0; }, 1min));
  return intact;
}

}  // namespace framealign::sim
