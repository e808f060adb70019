#pragma once

#include <string>

#include "base/wire/session.h"

// A trunk (Purpose::trunk) carries many links from one node to another, each as a numbered channel.
namespace framealign {

// One message on a channel. The dialling node opens a channel by using a higher number than before.
struct Carried {
  static constexpr auto kType = MessageType::carried;
  uint64_t channel = 0;
  uint8_t type = 0;
  // The answering node numbers its payloads from 1. A number with no bytes means that payload again.
  uint64_t payload = 0;
  std::string body;
  FRAMEALIGN_FIELDS(channel, type, payload, body)
};

struct ChannelClosed {
  static constexpr auto kType = MessageType::channel_closed;
  uint64_t channel = 0;
  FRAMEALIGN_FIELDS(channel)
};

// From the dialling node, and back again.
struct Pulse {
  static constexpr auto kType = MessageType::pulse;
  uint64_t number = 0;
  uint64_t oldest_payload = 0;  // in the answer: earlier ones will not be named again
  FRAMEALIGN_FIELDS(number, oldest_payload)
};

}  // namespace framealign
