#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "apps/control/control_api.h"
#include "apps/multiview/reel.h"
#include "platform/access/revocations.h"

namespace framealign::multiview {

using control::Directory;

// All that the threads share. Pullers fill its reels, and viewers read them, each while holding the mutex.
struct Shelf {
  std::shared_ptr<Reel> live_reel(const std::string& camera);
  // One that reaches this time, or a new one. Null if too many are in use, and that key has its share of them.
  std::shared_ptr<Reel> replay_reel(const std::string& camera, ClusterTime from, Duration now,
                                    std::string_view key_name = {});
  void take_one_from_the_greediest(std::string_view for_key);
  void abandon_unwanted(Duration since);

  std::mutex mutex;
  std::map<std::string, std::shared_ptr<Reel>> live;
  std::list<std::shared_ptr<Reel>> replays;
  uint64_t demands = 0;  // counts each time that a replay is wanted further than it has come
  ClusterTime live_edge{};
  std::map<ClusterTime, Duration> skips;  // cluster time that never passed, by where it ends
  // Null until a node has answered. Its first word is which keys are revoked, so nobody is sent anything before.
  std::shared_ptr<const Directory> directory;
  std::shared_ptr<const View> view;  // null until the cluster has a time
  RevokedKeys revoked;
};

}  // namespace framealign::multiview
