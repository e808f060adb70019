#pragma once

#include <deque>
#include <memory>
#include <string>

#include "node/sending/wires.h"
#include "node/store/index/camera_table.h"
#include "node/store/overload/overload.h"
#include "node/store/ring/record_reader.h"

namespace framealign {

// What serving live outputs takes of a store. A node's has a ring behind it, and a relay's has the nodes.
class LiveStore {
 public:
  using Use = CameraTable::Use;
  using Wanted = RecordReader::Wanted;

  explicit LiveStore(Host& host) : wires_(host), overload_(host) {}
  LiveStore(const LiveStore&) = delete;
  LiveStore& operator=(const LiveStore&) = delete;
  virtual ~LiveStore() = default;

  Result<StoredCamera*> open_camera(const std::string& name, Use use, const Identity& key = {}) {
    return cameras_.open(name, use, key);
  }
  void forget_if_unused(StoredCamera& camera) { cameras_.forget_if_unused(camera); }
  StoredCamera* find_camera(const std::string& name) { return cameras_.find(name); }
  std::deque<StoredCamera>& cameras() { return cameras_.all(); }
  uint64_t load() const { return load_; }  // bytes a second that live outputs have it send
  void note_sent(size_t bytes) { sent_bytes_ += bytes; }
  Wires& wires() { return wires_; }
  Overload& overload() { return overload_; }
  std::shared_ptr<const void> mark_live_link() const { return live_links_; }  // until the mark is destroyed
  size_t live_links() const { return static_cast<size_t>(live_links_.use_count()) - 1; }

  virtual void read(std::vector<Wanted> wanted, RecordReader::Done done) = 0;  // entries that are not in memory
  virtual Duration listening_for() const = 0;
  virtual void describe_itself(Notices& notices, const Advance& credit) const = 0;

 protected:
  // Call it every Governor::kSampleInterval.
  void watch_cpu() {
    overload_.take_sample();
    if (overload_.relief() >= Relief::history) wires_.note_short_of_cpu();
  }

  CameraTable cameras_;
  uint64_t sent_bytes_ = 0;
  uint64_t load_ = 0;
  Wires wires_;
  Overload overload_;
  std::shared_ptr<const void> live_links_ = std::make_shared<char>();
};

}  // namespace framealign
