#pragma once

#include <string>
#include <vector>

#include "base/wire/entry.h"
#include "base/wire/range_set.h"
#include "base/wire/reports.h"

// A plain client has one link (Purpose::watch), and the node runs the barrier for it. It may also send Lookup, and is
// sent each new View.
namespace framealign {

struct HeldFrames {
  std::string camera;
  Range range;
  FRAMEALIGN_FIELDS(camera, range)
};
inline constexpr size_t kMaxHeldRanges = 65536;  // a node ignores the rest

// Starts the subscription, or starts it over. The fields are those of OutputOptions.
struct Watch {
  static constexpr auto kType = MessageType::watch;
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
  wire::Appended lead_ns;
  wire::Appended early_room;            // the bytes of EarlyFrames that a live client will keep; zero for none
  wire::AppendedList<HeldFrames> held;  // those that it has already
  FRAMEALIGN_FIELDS(attempt, cameras, complete, delay, auto_delay, rewind, start, patience, decode_order,
                    instant_picture, keep_unaligned, cursor, lead_ns, early_room, held)
};

// Ends the subscription, and keeps the link.
struct Rest {
  static constexpr auto kType = MessageType::rest;
  FRAMEALIGN_FIELDS()
};

struct ChangeCameras {
  static constexpr auto kType = MessageType::change_cameras;
  std::vector<std::string> add;
  std::vector<std::string> drop;
  FRAMEALIGN_FIELDS(add, drop)
};

// Allows one more group since the Watch. Groups that a slow client has not asked for turn into gaps at the node.
struct Ready {
  static constexpr auto kType = MessageType::ready;
  FRAMEALIGN_FIELDS()
};
inline constexpr size_t kMaxReady = 64;
// A live client that is owed a group hears something this often, so it can soon tell that its node has died.
inline constexpr Duration kWatchHeartbeatInterval = 10ms;

enum class FrameUse : uint8_t { member = 0, to_decode = 1, unaligned = 2 };

// With the frame as its payload. The client keeps it until it accepts a group of that instant or a later one.
struct EarlyFrame {
  static constexpr auto kType = MessageType::early_frame;
  std::string camera;
  EntryHeader header;
  FRAMEALIGN_FIELDS(camera, header)
};

// With the frame as its payload, unless the client holds that. It belongs to the next seal.
struct GroupFrame {
  static constexpr auto kType = MessageType::group_frame;
  std::string camera;
  FrameUse use = FrameUse::member;
  EntryHeader header;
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
  std::string cursor;            // opaque; any node carries on from it
  wire::Appended since_last_ns;  // since the link's previous seal, on the node's own clock
  FRAMEALIGN_FIELDS(attempt, number, instant, due, era, waited, shelf_life, sent, gaps, late, blind, added, dropped,
                    cursor, since_last_ns)
};

}  // namespace framealign
