#pragma once

#include <algorithm>
#include <string>

#include "base/wire/codec.h"
#include "base/wire/history.h"

namespace framealign {

inline constexpr uint32_t kWireMagic = 0x4e4c4146;  // "FALN"
// What docs/protocol.md describes, for encoders and plain clients. It has only the public messages.
inline constexpr uint16_t kPublicVersion = 1;
// What framealign's own processes speak. Two of them can work together if their ranges overlap.
inline constexpr uint16_t kOldestVersion = 2;
extern const uint16_t kNewestVersion;
extern const char* const kRelease;

inline bool speaks_any_of(uint16_t oldest, uint16_t newest) {
  return std::max(oldest, kOldestVersion) <= std::min(newest, kNewestVersion);
}

// What an earlier release would refuse or misread, by the version that brought it. A link may carry it if both ends
// speak that version, and it may be stored once the cluster has committed to that.
enum class Feature : uint16_t {  // NOLINT(performance-enum-size): as wide as a version
  standbys = 3,                  // ClaimVerdict::stand_by, AirNews and PutOnAir
  relays = 3,                    // Subscribe::relayed and RelayReport
  archives = 3,                  // following RecordKind::archive and the other kinds above hold_closure
  house_time = 3,                // AskHouseTime
  plain_files = 3,               // in a recording that may yet go on
};
constexpr bool version_has(uint16_t version, Feature feature) { return version >= static_cast<uint16_t>(feature); }

enum class MessageType : uint8_t {
  // Any link (this file).
  hello = 1,
  welcome = 2,
  goodbye = 3,
  heartbeat = 4,
  follow_view = 5,
  view = 6,
  // 7 is reserved: it offered a spare connection in protocol 2.
  resume = 8,
  lane_check = 9,
  lane_offer = 10,
  // Writing to a store (store_messages.h).
  claim = 16,
  claim_answer = 17,
  release = 18,
  put = 19,
  dropped = 20,
  receipt = 21,
  survey = 22,
  holdings = 23,
  catch_up_request = 24,
  catch_up_answer = 25,
  relay = 26,
  expect = 27,
  air_news = 28,
  // Reading from a store (store_messages.h).
  subscribe = 32,
  unsubscribe = 33,
  choose_source = 34,
  advance = 35,
  fetch = 36,
  delivery = 37,
  notices = 38,
  presence = 39,
  lookup = 40,
  found = 41,
  want = 42,
  padding = 43,
  relay_state = 47,
  // A plain client and its gateway (group_messages.h).
  watch = 48,
  change_cameras = 49,
  group_frame = 50,
  group_seal = 51,
  ready = 52,
  trouble = 55,
  rank = 56,
  // An encoder and its agent (encoder_messages.h).
  open_camera = 64,
  anchor = 65,
  encoded_frame = 66,
  close_camera = 67,
  camera_state = 68,
  frame_taken = 69,
  frames_saved = 70,
  doubt = 71,
  ask_house_time = 76,
  house_time = 77,
  // Reports and control (reports.h, view.h).
  phase_report = 80,
  agent_report = 81,
  output_report = 82,
  status_request = 83,
  node_report = 84,
  command = 85,
  command_done = 86,
  keep_logbook = 87,
  dismiss = 88,
  list_cameras = 89,
  camera_list = 90,
  show_report = 91,
  put_on_air = 94,
  relay_report = 95,
  // 96 to 111 are for links between conductors.
  // `route` and a router (route_messages.h).
  route_request = 112,
  route_answer = 113,
  passphrase_request = 114,
  passphrase_answer = 115,
  // The catalog (manifest.h).
  catalog_news = 128,
  follow_catalog = 129,
  catalog_kept = 130,
  called_closed = 131,
  // Listing and fetching by position (ledger_messages.h).
  list_runs = 144,
  poll_runs = 145,
  inventory = 146,
  fetch_entries = 147,
  cancel_fetch = 148,
  fetched_entry = 149,
  fetch_ended = 150,
  // A recorder's hold (hold.h).
  ask_hold = 160,
  hold_answer = 161,
  put_hold = 162,
  hold_receipt = 163,
  hold_reminders = 170,
  // An agent's planned restart (encoder_messages.h).
  hand_over_offer = 230,
  hand_over = 231,
  // 192 to 239 may be ignored (codec.h), and those from 240 are about keys (platform/access/revocations.h).
  expect_frames = 229,  // from an encoder (encoder_messages.h)
};

// Programs that were written from docs/protocol.md speak these, so they keep the packed layout for good.
constexpr bool is_public(MessageType type) {
  using enum MessageType;
  const auto within = [type](MessageType first, MessageType last) { return type >= first && type <= last; };
  return within(hello, heartbeat) || within(lookup, found) || within(watch, rank) || within(open_camera, doubt) ||
         within(ask_house_time, house_time) || within(list_cameras, camera_list) ||
         within(route_request, passphrase_answer);
}

constexpr wire::Layout layout_for(MessageType type) {
  return is_public(type) ? wire::Layout::packed : wire::Layout::growable;
}

enum class Purpose : uint8_t {
  publish = 1,
  read = 2,
  repair = 3,
  watch = 4,
  control = 5,
  encode = 6,
  conduct = 7,
  // 9 is reserved: it opened a spare connection in protocol 2.
  ledger = 10,
};

// The first message on every link.
struct Hello {
  static constexpr auto kType = MessageType::hello;
  uint32_t magic = kWireMagic;
  uint16_t version = kOldestVersion;  // the oldest that the sender speaks
  Purpose purpose = Purpose::control;
  std::string name;       // the agent's, output's or node's, for people
  uint64_t instance = 0;  // random; the same on all links of one process
  // The public version ends here.
  uint16_t newest_version = kNewestVersion;
  bool resumable = false;   // ignored; it asked for a spare connection in protocol 2
  bool wants_lane = false;  // asks for a LaneOffer before the Welcome
  FRAMEALIGN_FIELDS(magic, version, purpose, name, instance, newest_version, resumable, wire::kMayEnd, wants_lane)

  uint16_t agreed_version() const { return std::min(newest_version, kNewestVersion); }
  bool has(Feature feature) const { return version_has(agreed_version(), feature); }
  Result<> allows(const Message& message) const;  // on the link that this opened
};

struct Welcome {
  static constexpr auto kType = MessageType::welcome;
  static constexpr const char* kRelay = "a relay";  // the name of each, which no node can have
  std::string name;
  uint64_t instance = 0;  // from a node: random, for each process
  uint64_t disk = 0;      // and the identity of its ring
  uint64_t cluster = 0;   // and of its cluster
  // Those whose history it has adopted. While it is still reading a ring to adopt, that may be any.
  static constexpr uint64_t kAnyCluster = 0;
  std::vector<uint64_t> former_clusters;
  uint16_t version = kNewestVersion;  // that the link speaks
  std::vector<EraStart> era_starts;   // the latest, for an agent
  FRAMEALIGN_FIELDS(name, instance, disk, cluster, former_clusters, version, wire::kMayEnd, era_starts)

  bool has(Feature feature) const { return version_has(version, feature); }
};

// The last message before a refusal closes the link.
struct Goodbye {
  static constexpr auto kType = MessageType::goodbye;
  std::string reason;
  FRAMEALIGN_FIELDS(reason)
};

struct Heartbeat {
  static constexpr auto kType = MessageType::heartbeat;
  FRAMEALIGN_FIELDS()
};

// Asks for the current view now, and for each later one.
struct FollowView {
  static constexpr auto kType = MessageType::follow_view;
  bool follow = true;
  FRAMEALIGN_FIELDS(follow)
};

// From the side that accepted the link, before its Welcome.
struct LaneOffer {
  static constexpr auto kType = MessageType::lane_offer;
  uint64_t id = 0;
  FRAMEALIGN_FIELDS(id)
};

// Asks by TCP whether the peer is there, while the lane is silent.
struct LaneCheck {
  static constexpr auto kType = MessageType::lane_check;
  bool is_answer = false;
  FRAMEALIGN_FIELDS(is_answer)
};

// The sender moves between its lane and TCP: the next message here has this number, counting each way from 0.
struct Resume {
  static constexpr auto kType = MessageType::resume;
  uint64_t number = 0;
  FRAMEALIGN_FIELDS(number)
};

// Checks a link's first message.
Result<Hello> read_hello(const Message& message);

}  // namespace framealign
