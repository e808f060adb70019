#pragma once

#include "playout/archive/archive_writer.h"

// Cameras at 60 fps, with a keyframe every 30 frames.
namespace framealign::made {

inline constexpr RunId kRun = 4097;
inline constexpr uint64_t kFramesPerSecond = 60;
inline constexpr uint64_t kGop = 30;

inline ClusterTime time_of(uint64_t index) {
  return ClusterTime(1000h) + Duration(1s) * static_cast<int64_t>(index) / int64_t{kFramesPerSecond};
}
inline std::string camera(uint64_t number) { return fmt::format("camera-{:03}", number); }

inline Entry entry(uint64_t camera, uint64_t index) {
  Bytes payload = Bytes::adopt(wire::encode(Position{camera, index}));
  const ClusterTime time = time_of(index);
  EntryHeader header{kRun, index, index, time, time, time, time, hash_of(payload.view()), 1};
  header.key = index % kGop == 0;
  return {header, std::move(payload)};
}

inline Result<> write_pack(ArchiveWriter& writer, uint64_t cameras, uint64_t first, uint64_t end) {
  for (uint64_t number = 0; number < cameras; ++number) {
    const std::string name = camera(number);
    for (uint64_t index = first; index < end; ++index) writer.add(name, entry(number, index));
  }
  return writer.commit(1, {.era = 1}, Catalog());
}

}  // namespace framealign::made
