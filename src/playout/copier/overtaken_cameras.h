#pragma once

#include <deque>

#include "playout/copier/copier.h"
#include "playout/copier/memory_folder.h"
#include "playout/output/group.h"

namespace framealign {

// Supplies a replay with the cameras whose machines went on in an era that the cluster had left. An output cannot put
// such frames in order, but a replay can wait for them, and play them at the moments of their capture.
class OvertakenCameras : private Sink {
 public:
  // The listed logs that have such frames between two times of the cluster, each with the start in its own time.
  static std::map<std::string, ClusterTime> find(const Listing& listing, const View& view, ClusterTime start,
                                                 ClusterTime end);

  // It owns the reader's query.
  OvertakenCameras(Host& host, LedgerReader& reader, ClusterTime start, CopierOptions options);

  bool has_reached(ClusterTime instant);  // call it until it is true, and then `supply`
  void supply(Group& group);              // in place of what the output has of these cameras

 private:
  struct Log {
    Camera camera;
    std::deque<Frame> frames;
    std::optional<size_t> reel;  // that it is playing
    ClusterTime latest{};

    bool admits(const EntryHeader& header, size_t its_reel, bool follows_on);
  };

  Result<CameraRecord> open(const std::string& /*camera*/) override { return {}; }
  void take(const std::string& camera, size_t reel, const Handed& handed) override;
  Result<> write(std::span<Cut> cuts, bool last) override;

  LedgerReader& reader_;
  ClusterTime start_;
  Scope scope_;
  std::map<std::string, Log> logs_;
  std::map<std::string, std::vector<Reel>> reels_;
  std::map<std::string, ClusterTime> reached_;  // by camera
  MemoryFolder chunks_;
  Copier copier_;
};

}  // namespace framealign
