#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "apps/multiview/reel.h"
#include "platform/access/revocations.h"

namespace framealign::multiview {

// What the nodes say of the show.
struct Directory {
  std::map<std::string, bool> cameras;            // each with whether an agent sends it now
  ClusterTime oldest{};                           // history is whole from here
  std::map<std::string, std::string> true_names;  // of those that a page knows by another, since theirs is not text

  const std::string& true_name(const std::string& shown) const {
    const auto found = true_names.find(shown);
    return found != true_names.end() ? found->second : shown;
  }
};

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
  ClusterTime live_edge{};
  std::map<ClusterTime, Duration> skips;  // cluster time that never passed, by where it ends
  // Null until a node has answered. Its first word is which keys are revoked, so nobody is sent anything before.
  std::shared_ptr<const Directory> directory;
  RevokedKeys revoked;
};

}  // namespace framealign::multiview
