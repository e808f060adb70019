#pragma once

#include <string>
#include <vector>

#include "wire/session.h"

namespace framealign {

enum class MemberState : uint8_t {
  up = 0,
  absent = 1,    // the conductor does not hear it; it may still hold frames, and others may still reach it
  draining = 2,  // serves what it has, but wants nothing new
};

struct Member {
  std::string name;  // placement hashes this, so it outlives restarts and changes of address
  Address address;
  MemberState state = MemberState::up;
  FRAMEALIGN_FIELDS(name, address, state)
};

// What the conductor publishes. Any node passes it on, and the newest wins.
struct View {
  static constexpr auto kType = MessageType::view;
  uint32_t era = 0;      // 0: there is no timebase yet
  uint64_t epoch = 0;    // one conductor's time in office
  uint64_t version = 0;  // within the epoch
  std::string conductor;
  std::vector<Member> members;  // before any election, a node lists the seats that it was configured with
  FRAMEALIGN_FIELDS(era, epoch, version, conductor, members)

  bool newer_than(const View& other) const {
    return std::tie(era, epoch, version) > std::tie(other.era, other.epoch, other.version);
  }
};

struct CameraPhase {
  FrameRate rate;
  ClusterTime exposure{};  // a recent capture time
  Duration bound{};
  FRAMEALIGN_FIELDS(rate, exposure, bound)
};

// From an agent to any one node, a few times a second, for the conductor to fit the beats to.
struct PhaseReport {
  static constexpr auto kType = MessageType::phase_report;
  uint32_t era = 0;
  std::vector<CameraPhase> cameras;
  FRAMEALIGN_FIELDS(era, cameras)
};

}  // namespace framealign
