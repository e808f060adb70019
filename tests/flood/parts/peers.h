#pragma once

#include <array>
#include <map>

#include "base/wire/ledger_messages.h"
#include "base/wire/reports.h"
#include "base/wire/store_messages.h"
#include "cluster/lane/lane_link.h"
#include "flood/parts/lone_node.h"

// Agents and outputs that only speak the protocol, so that a few cores of them can fill a node.
namespace framealign::flood {

inline constexpr Duration kPeriod = 10ms;
inline constexpr Duration kDelay = 200ms;  // of live outputs

// In frames.
struct Tally {
  uint64_t sent = 0;
  uint64_t saved = 0;
  uint64_t watched = 0;  // of those sent after the warm-up
  uint64_t on_time = 0;  // of those
  uint64_t to_record = 0;
  uint64_t recorded = 0;
  uint64_t wrong = 0;  // not as they were sent, or given twice
  Duration worst_age{};

  void add(const Tally& other);
};

// What the peers on one thread share.
struct Stage {
  Stage(Host& host, const LoneNode& node, const NodeReport& report, MachineTime reported_at);
  ClusterTime now() const { return ClusterTime(host.now().time_since_epoch() + clock_offset); }
  size_t variant_of(uint32_t camera, uint64_t index) const { return (camera + index) % payloads.size(); }
  void check(uint32_t camera, const EntryHeader& header, const Bytes& payload);

  Host& host;
  const LoneNode& node;
  Duration clock_offset;
  uint32_t era;
  ClusterTime warm_from;
  std::array<Bytes, 61> payloads;
  std::array<uint64_t, 61> hashes{};
  Tally tally;
};

// Of each four cameras, a viewer gets two and notices of the others, and a recorder gets one of each kind.
constexpr bool is_watched(uint32_t camera) { return camera % 2 == 0; }
constexpr bool is_recorded(uint32_t camera) { return camera % 4 < 2; }

class Peer : public Link::Handler {
 protected:
  Peer(Host& host, const LoneNode& node, Purpose purpose);
  template <class T>
  void send(const T& message, Bytes payload = {}) {
    wire::send(link_, message, std::move(payload));
  }
  template <class T>
  static std::optional<T> as(const Message& message) {
    return message.type == static_cast<uint8_t>(T::kType) ? wire::decode<T>(message.body) : std::nullopt;
  }
  size_t queued_bytes() const { return link_.queued_bytes(); }

 private:
  void on_closed(const std::string& /*reason*/) override {}  // its frames will be missed

  LaneLink link_;
};

class Inspector final : public Peer {
 public:
  Inspector(Host& host, const LoneNode& node) : Peer(host, node, Purpose::control) { send(StatusRequest{}); }
  std::optional<NodeReport> report;

 private:
  void on_message(Message& message) override {
    if (!report) report = as<NodeReport>(message);
  }
};

class Agent final : public Peer {
 public:
  Agent(Stage& stage, uint32_t first_camera, uint32_t end_camera, ClusterTime from, ClusterTime to);

 private:
  void on_message(Message& message) override;
  void send_what_is_due();

  Stage& stage_;
  uint32_t first_camera_;
  uint32_t end_camera_;
  ClusterTime from_;
  ClusterTime to_;
  uint64_t next_index_ = 0;
  Ticker ticker_{stage_.host, kPeriod, [this] { send_what_is_due(); }};
};

class Viewer final : public Peer {
 public:
  Viewer(Stage& stage, const std::vector<uint32_t>& cameras);

 private:
  void on_message(Message& message) override;
  void give_credit();

  Stage& stage_;
  uint64_t credits_ = 0;
  Ticker ticker_{stage_.host, 50ms, [this] { give_credit(); }};
};

class Recorder final : public Peer {
 public:
  Recorder(Stage& stage, const std::vector<uint32_t>& cameras);

 private:
  struct Track {
    uint32_t camera = 0;
    RangeSet asked;
    RangeSet got;
  };

  void on_message(Message& message) override;
  void fetch_what_is_new(const Inventory& inventory);
  void poll();

  Stage& stage_;
  std::map<std::string, Track> tracks_;
  std::vector<Track*> by_ticket_;
  size_t open_fetches_ = 0;
  uint64_t polls_ = 0;
  Ticker ticker_{stage_.host, 100ms, [this] { poll(); }};
};

}  // namespace framealign::flood
