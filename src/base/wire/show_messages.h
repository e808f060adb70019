#pragma once

#include <string>
#include <vector>

#include "base/wire/session.h"

// On a link opened with Purpose::control: which cameras there are, and what a show file expects.
namespace framealign {

struct ListCameras {
  static constexpr auto kType = MessageType::list_cameras;
  ClusterTime since{};
  FRAMEALIGN_FIELDS(since)
};

// Machines go by the hashes of their names, which an output's key may not see.
struct MachineSilence {
  uint64_t machine = 0;
  Duration silent_for{};
  FRAMEALIGN_FIELDS(machine, silent_for)
};

// Those that the key may watch, and of which the node holds an entry from `since` or later.
struct CameraList {
  static constexpr auto kType = MessageType::camera_list;
  std::vector<std::string> names;
  Duration longest_silence{};          // of `silent`
  std::vector<MachineSilence> silent;  // they may have other cameras, unless another node hears them
  std::vector<uint64_t> heard;
  std::vector<MachineSilence> long_silent;  // for longer than a clock can coast
  FRAMEALIGN_FIELDS(names, longest_silence, silent, heard, long_silent)
};

enum class Runner : uint8_t { agent = 0, gateway = 1 };

// One agent's or gateway's share of a show file.
struct ShowPart {
  std::string machine;
  Runner runner = Runner::agent;
  uint32_t digest = 0;
  // That it captures or records, as many as fit. Any key may use its name, so only one that covers these counts.
  std::vector<std::string> cameras;
  FRAMEALIGN_FIELDS(machine, runner, digest, wire::kPeersOnly, wire::kMayEnd, cameras)
  // An earlier release leaves the cameras out.
  bool operator==(const ShowPart& other) const {
    return machine == other.machine && runner == other.runner && digest == other.digest;
  }
};

// All that a show file expects. A newer one replaces it only if its key covers the same cameras.
struct ShowRoll {
  WallTime modified{};
  std::vector<ShowPart> parts;
  std::vector<std::string> key_cameras{"*"};  // the node sets this from the sender's key
  FRAMEALIGN_FIELDS(modified, parts, wire::kPeersOnly, wire::kMayEnd, key_cameras)
};

// A camera or an output.
struct TaskReport {
  std::string name;
  Duration since{};  // it was added to the show, or retired from it
  bool retired = false;
  std::string failure;  // empty, or why it does not keep running
  Duration failing_for{};
  FRAMEALIGN_FIELDS(name, since, retired, failure, failing_for)
};

}  // namespace framealign
