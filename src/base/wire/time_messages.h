#pragma once

#include "base/wire/codec.h"

// Clock probes, one to a datagram. A datagram's first byte is its type, and types 1 to 15 belong to this file.
namespace framealign {

enum class TimeMessageType : uint8_t { probe = 1, reply = 2 };

inline bool is_time_message(ByteView datagram) {
  constexpr uint8_t kLastType = 15;
  return !datagram.empty() && datagram[0] != std::byte{0} && datagram[0] <= std::byte{kLastType};
}

// Which timebase a time belongs to, and how far that timebase may differ from the earlier ones of its era.
struct Lineage {
  uint32_t era = 0;  // 0: no timebase
  uint64_t epoch = 0;
  Duration allowance{};   // for handovers, past and unheard of; added to every reading's bound
  Duration jumps{};       // the most that all of the era's handovers together have moved the time
  double rate_jumps = 0;  // and its rate, as a ratio
  FRAMEALIGN_FIELDS(era, epoch, allowance, jumps, rate_jumps)

  double steady_rate_jumps = 0;  // an estimate of the same, for coasting; it goes at the end of a reply
};

struct TimeReply {
  TimeMessageType type = TimeMessageType::reply;
  uint64_t nonce = 0;
  Lineage lineage;         // with era 0 the node has no time to give, and the rest is zero
  ClusterTime received{};  // may be late, never early
  ClusterTime sent{};      // may be early, never late
  Duration bound{};        // the answering node's own, on both stamps
  uint64_t load = 0;       // the probes that it gets a second, if the probe was long enough to ask
  FRAMEALIGN_FIELDS(type, nonce, lineage, received, sent, bound, lineage.steady_rate_jumps, wire::kMayEnd, load)
};

// How far an era's time lies above the time before it, by a clock that knows both. Era 0: nothing to tell.
struct MeasuredSkip {
  uint32_t era = 0;
  Duration length{};
  FRAMEALIGN_FIELDS(era, length)
};

// Padded with zeros to the size of a reply, so that a forged sender gains nothing from a node.
struct TimeProbe {
  TimeMessageType type = TimeMessageType::probe;
  uint64_t nonce = 0;
  uint32_t era = 0;  // with `used`: the newest time that the prober has used, which a new era must start above
  ClusterTime used{};
  MeasuredSkip skip;
  uint32_t jumped_era = 0;  // the latest that it knows to have begun with a jump, or cannot tell from one that did
  FRAMEALIGN_FIELDS(type, nonce, era, used, skip, jumped_era)
};

}  // namespace framealign
