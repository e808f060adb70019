#pragma once

#include <map>
#include <memory>

#include "base/core/lifetime.h"
#include "node/store/serve/subscription.h"

namespace framealign {

// Serves the entries that one live output asks for, because its source has not brought them in time.
class LiveFetches {
 public:
  LiveFetches(Host& host, LiveStore& store, LiveSender& sender, std::map<uint32_t, Subscription>& subscriptions)
      : host_(host), store_(store), sender_(sender), subscriptions_(subscriptions) {}

  Result<> add(const Fetch& request);
  void serve();
  std::optional<MachineTime> next_asked_at() const {
    return fetches_.empty() ? std::nullopt : std::optional(fetches_.begin()->second.since);
  }

 private:
  struct OpenFetch {
    SlotRange entries;
    MachineTime since;
  };

  void open(const OpenFetch& fetch);
  // Returns the first index that it has not dealt with.
  uint64_t serve_start_of(Range range, Subscription& subscription, std::vector<LiveStore::Wanted>& from_disk);
  void read_for(uint32_t slot, std::vector<LiveStore::Wanted> wanted);

  Host& host_;
  LiveStore& store_;
  LiveSender& sender_;
  std::map<uint32_t, Subscription>& subscriptions_;
  std::multimap<ClusterTime, OpenFetch> fetches_;  // the oldest frames first, since a reader needs all its cameras
  size_t reading_bytes_ = 0;
  std::unique_ptr<Timer> fetch_timer_ = host_.make_timer([this] { serve(); });
  Lifetime lifetime_;
};

}  // namespace framealign
