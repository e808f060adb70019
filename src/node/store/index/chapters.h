#pragma once

#include <deque>
#include <functional>
#include <list>
#include <set>
#include <vector>

#include "node/store/index/stored_camera.h"
#include "node/store/ring/ring.h"

namespace framealign {

// Keeps a store's start and memory from going with the number of its frames. It gathers full segments into chapters,
// and has the ring write a digest of each. A chapter that is old and out of use leaves the cameras' indexes for their
// shelves, and is read back when it is needed.
class Chapters {
 public:
  Chapters(Host& host, Ring& ring, std::deque<StoredCamera>& cameras) : host_(host), ring_(ring), cameras_(cameras) {}

  void note_new_segment(uint64_t segment);  // whose entries are in the indexes, or will be
  void adopt(const ChapterDigest& digest, std::span<const uint32_t> camera_ids);  // of each of its cameras
  void maintain();

  void note_use(uint64_t segment);
  uint64_t first_beside(uint64_t segment) const;  // the first of its chapter, if it is in one
  // `done` follows once the chapters of these segments are in the indexes. Some must be on the shelves.
  void load(const std::set<uint64_t>& segments, std::function<void()> done);

 private:
  struct Chapter {
    std::vector<uint64_t> segments;
    std::vector<uint32_t> cameras;  // whose shelves have it
    MachineTime last_used;
    bool shelved = false;
    bool loading = false;
    std::vector<std::shared_ptr<std::function<void()>>> waiting;
  };
  using Place = std::list<Chapter>::iterator;
  using Contents = std::vector<std::pair<uint32_t, std::vector<Passage>>>;  // with camera ids

  Place add(std::vector<uint64_t> segments);
  void gather();
  void shelve_one();
  Contents contents_of(const Chapter& chapter) const;
  void put_on_shelves(Place chapter, const Contents& contents);
  void begin_loading(Place chapter);
  void finish_loading(Place chapter);

  Host& host_;
  Ring& ring_;
  std::deque<StoredCamera>& cameras_;
  std::vector<uint64_t> loose_;  // segments that are in no chapter yet
  std::list<Chapter> in_indexes_;
  std::list<Chapter> shelved_;
  std::vector<std::optional<Place>> by_segment_;
  size_t loading_ = 0;
};

}  // namespace framealign
