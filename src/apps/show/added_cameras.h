#pragma once

#include "cluster/links/hold_keeper.h"

namespace framealign::show {

// Has the nodes keep the cameras that a recording has been given, for as long as its own hold lacks them. Its recorder
// cannot say so while it is paused, or its disk is full.
class AddedCameras {
 public:
  // The cameras are names or patterns, without their sound.
  AddedCameras(Host& host, HoldId recording, std::string name, std::vector<std::string> cameras, bool with_sound)
      : host_(host),
        recording_(recording),
        name_(std::move(name)),
        cameras_(std::move(cameras)),
        with_sound_(with_sound) {}

  bool maintain(const View& view);  // call it a few times a second, until it is false

 private:
  std::vector<std::string> lacking_in(const Hold& recorders, const Hold& own) const;

  Host& host_;
  HoldId recording_;
  std::string name_;
  std::vector<std::string> cameras_;
  bool with_sound_;
  MachineTime asked_at_ = host_.now();
  MachineTime next_look_ = host_.now();
  std::optional<HoldKeeper> recorders_;  // only to hear what it says
  std::optional<HoldKeeper> own_;
  bool has_spoken_ = false;
  bool has_looked_ = false;  // and given the recorder a moment since
};

// By the keeper's clock, across any jumps of the cluster's time since. Empty until a node has told it the time.
std::optional<ClusterTime> time_before(const HoldKeeper& keeper, const View& view, MachineTime now, MachineTime then);

std::vector<std::string> with_their_sound(const std::vector<std::string>& cameras);

}  // namespace framealign::show
