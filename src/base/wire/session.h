#pragma once

#include <algorithm>
#include <string>

#include "base/wire/codec.h"

namespace framealign {

inline constexpr uint32_t kWireMagic = 0x4e4c4146;  // "FALN"
// What docs/protocol.md describes, for encoders and plain clients. It has only the public messages.
inline constexpr uint16_t kPublicVersion = 1;
// What framealign's own processes speak. Two of them can work together if their ranges overlap.
inline constexpr uint16_t kOldestVersion = 2;
inline constexpr uint16_t kNewestVersion = 2;

constexpr bool speaks_any_of(uint16_t oldest, uint16_t newest) {
  return std::max(oldest, kOldestVersion) <= std::min(newest, kNewestVersion);
}

enum class MessageType : uint8_t {
  // Any link (this file).
  hello = 1,
  welcome = 2,
  goodbye = 3,
  heartbeat = 4,
  follow_view = 5,
  view = 6,
  spare = 7,
  resume = 8,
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
  // 192 to 239 may be ignored (codec.h), and those from 240 are about keys (platform/access/revocations.h).
  expect_frames = 229,  // from an encoder (encoder_messages.h)
};

// Programs that were written from docs/protocol.md speak these, so they keep the packed layout for good.
constexpr bool is_public(MessageType type) {
  using enum MessageType;
  const auto within = [type](MessageType first, MessageType last) { return type >= first && type <= last; };
  return within(hello, heartbeat) || within(lookup, found) || within(watch, rank) || within(open_camera, doubt) ||
         within(list_cameras, camera_list) || within(route_request, passphrase_answer);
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
  spare = 9,  // for another link, whose ticket is the Hello's instance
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
  bool resumable = false;  // asks for a Spare before the Welcome
  FRAMEALIGN_FIELDS(magic, version, purpose, name, instance, newest_version, resumable)

  uint16_t agreed_version() const { return std::min(newest_version, kNewestVersion); }
  Result<> allows(const Message& message) const;  // on the link that this opened
};

struct Welcome {
  static constexpr auto kType = MessageType::welcome;
  std::string name;
  uint64_t instance = 0;  // from a node: random, for each process
  uint64_t disk = 0;      // and the identity of its ring
  uint64_t cluster = 0;   // and of its cluster
  // Those whose history it has adopted. While it is still reading a ring to adopt, that may be any.
  static constexpr uint64_t kAnyCluster = 0;
  std::vector<uint64_t> former_clusters;
  uint16_t version = kNewestVersion;  // that the link speaks
  FRAMEALIGN_FIELDS(name, instance, disk, cluster, former_clusters, version)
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

// The link may go on by further connections. The nth is opened with the ticket `token` + n.
struct Spare {
  static constexpr auto kType = MessageType::spare;
  uint64_t token = 0;
  FRAMEALIGN_FIELDS(token)
};

// The sender moves to this connection: the next message here has this number, counting each way from 0.
struct Resume {
  static constexpr auto kType = MessageType::resume;
  uint64_t number = 0;
  FRAMEALIGN_FIELDS(number)
};

// Checks a link's first message.
Result<Hello> read_hello(const Message& message);

}  // namespace framealign
