#pragma once

#include <string>
#include <vector>

#include "base/wire/entry.h"
#include "base/wire/reports.h"

// A plain client has one link (Purpose::watch), to a gateway. It may also send Lookup, and is sent each new View.
namespace framealign {

// Starts the subscription, or starts it over. The fields are those of OutputOptions.
struct Watch {
  static constexpr auto kType = MessageType::watch;
  static constexpr Duration kUsualPatience = Duration::max();
  uint32_t attempt = 0;  // echoed in each seal
  std::vector<std::string> cameras;
  bool complete = false;
  Duration delay{};
  bool auto_delay = false;
  Duration rewind{};
  ClusterTime start{};  // zero for none
  Duration patience{};
  bool decode_order = false;
  bool instant_picture = false;
  bool keep_unaligned = false;
  std::string cursor;
  bool knows_all_reasons = false;  // otherwise no gap's reason is above `shed`
  bool late_references = false;
  FRAMEALIGN_FIELDS(attempt, cameras, complete, delay, auto_delay, rewind, start, patience, decode_order,
                    instant_picture, keep_unaligned, cursor, wire::kMayEnd, knows_all_reasons, wire::kMayEnd,
                    late_references)
};

struct ChangeCameras {
  static constexpr auto kType = MessageType::change_cameras;
  std::vector<std::string> add;
  std::vector<std::string> drop;
  FRAMEALIGN_FIELDS(add, drop)
};

struct Importance {
  std::string camera;
  int32_t importance = 0;
  FRAMEALIGN_FIELDS(camera, importance)
};

// What goes first when a link is too small, until the next Watch. Cameras that it does not list keep their importance.
struct Rank {
  static constexpr auto kType = MessageType::rank;
  int8_t priority = 0;
  std::vector<Importance> cameras;
  FRAMEALIGN_FIELDS(priority, cameras)
};

// Allows one more group since the Watch. Groups that a slow client has not asked for turn into gaps at the gateway.
struct Ready {
  static constexpr auto kType = MessageType::ready;
  bool is_last = false;  // the output closes at once, and a Goodbye follows its last group
  FRAMEALIGN_FIELDS(wire::kMayEnd, is_last)
};
inline constexpr size_t kMaxReady = 64;

// Why the gateway cannot serve this subscription just now, whenever that changes. Empty once it can.
struct Trouble {
  static constexpr auto kType = MessageType::trouble;
  std::string text;
  FRAMEALIGN_FIELDS(text)
};

enum class FrameUse : uint8_t { member = 0, to_decode = 1, unaligned = 2, late_reference = 3 };

// With the frame as its payload. It belongs to the next seal.
struct GroupFrame {
  static constexpr auto kType = MessageType::group_frame;
  std::string camera;
  FrameUse use = FrameUse::member;
  PublicHeader header;
  FRAMEALIGN_FIELDS(camera, use, header)
};

struct NamedGap {
  std::string camera;
  RunId run = 0;
  uint64_t first_seq = 0;
  uint64_t last_seq = 0;
  GapReason reason = GapReason::late;
  FRAMEALIGN_FIELDS(camera, run, first_seq, last_seq, reason)
};

struct GroupSeal {
  static constexpr auto kType = MessageType::group_seal;
  uint32_t attempt = 0;
  uint64_t number = 0;
  ClusterTime instant{};
  ClusterTime due{};
  uint32_t era = 0;
  // These let a client with no clock keep the age limit. It sent its Ready at R, so the group is fit to hand over
  // until R + waited + shelf_life.
  Duration waited{};
  Duration shelf_life{};
  ClusterTime sent{};
  std::vector<NamedGap> gaps;
  std::vector<std::string> late;
  std::vector<std::string> blind;
  std::vector<std::string> added;
  std::vector<std::string> dropped;
  std::string cursor;            // opaque; any gateway carries on from it
  wire::Appended since_last_ns;  // since the link's previous seal, on the gateway's own clock
  FRAMEALIGN_FIELDS(attempt, number, instant, due, era, waited, shelf_life, sent, gaps, late, blind, added, dropped,
                    cursor, since_last_ns)
};

}  // namespace framealign
