#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/core/host.h"
#include "base/core/lifetime.h"
#include "base/wire/reports.h"
#include "cluster/lane/wire_budget.h"
#include "cluster/links/cut_watch.h"
#include "cluster/links/domains.h"

namespace framealign {

// A client's link to one node. It says Hello, keeps the link alive, and connects again whenever it fails.
class NodeLink : private Link::Handler {
 public:
  static constexpr const char* kNoAnswer = "it does not answer";

  NodeLink(Host& host, Address address, Hello hello, std::shared_ptr<lane::WireBudget> budget = nullptr);
  NodeLink(const NodeLink&) = delete;
  NodeLink& operator=(const NodeLink&) = delete;
  ~NodeLink() override = default;

  // Call it a few times a second.
  void maintain(MachineTime now);
  // From now on it calls that member: by its own network if it has a twin, and otherwise by whichever works.
  void follow(const Member& member);
  // Makes this the link by network 0, and `second` the one to the same node by network 1.
  void pair_with(NodeLink& second);
  NodeLink* twin() const { return twin_; }
  Network network() const { return network_; }  // of a twin
  bool leads_to_node_of(const NodeLink* other) const { return other == this || (other != nullptr && other == twin_); }
  // Any other node that answers at its address is hung up on.
  void expect(std::string name) { expected_name_ = std::move(name); }

  bool up() const { return up_; }
  bool is_relay() const { return expected_name_ == Welcome::kRelay; }
  bool has(Feature feature) const { return up_ && welcome_.has(feature); }
  // Differs for each connection. Nothing that was said on an earlier one still holds.
  uint32_t connection() const { return connection_; }
  uint64_t instance() const { return welcome_.instance; }  // this and `disk`: of the node's latest Welcome
  uint64_t disk() const { return welcome_.disk; }
  uint64_t cluster() const { return welcome_.cluster; }
  const std::vector<uint64_t>& former_clusters() const { return welcome_.former_clusters; }
  const std::vector<EraStart>& era_starts() const { return welcome_.era_starts; }
  const std::string& member() const { return welcome_.name; }
  MachineTime changed_at() const { return changed_at_; }  // when it last came up or went down
  MachineTime last_heard() const { return last_heard_; }  // as of the last call to maintain()
  const Address& address() const { return address_; }
  Location location() const { return location_; }
  const std::string& problem() const { return problem_; }       // why it is down
  std::string describe(std::string_view reason) const;          // as problem() would
  void add_path_to(LinkReport& report, MachineTime now) const;  // its node, its round trip, and whether it is down

  template <class T>
  void send(const T& message, Bytes payload = {}) {
    if (!up_) return;
    wire::send(*link_, message, std::move(payload));
    ++sent_;
  }

 protected:
  // None of these may destroy the link.
  virtual void on_up() = 0;
  virtual void on_down() {}
  virtual void before_timing_out() {}  // the node may still hear what this sends
  virtual Result<> handle(Message& message) = 0;

  void time_out();  // and connects again at once
  void set_urgency(std::optional<Urgency> urgency);
  void read_promptly() { link_->read_promptly(); }  // for as long as this connection lasts
  LinkFacts facts() const { return link_ ? link_->facts() : LinkFacts{}; }
  Host& host() const { return host_; }
  uint64_t sent() const { return sent_; }  // messages since the Hello

 private:
  void on_message(Message& message) override;
  void on_closed(const std::string& reason) override;
  void dial();
  bool has_waited_too_long(Duration unheard) const;
  void move_to(const Address& address);
  Result<> greet(const Message& message);

  Host& host_;
  Address address_;
  std::optional<Address> other_address_;  // which it turns to whenever a connection fails
  CutWatch cut_watch_;
  NodeLink* twin_ = nullptr;
  Network network_ = 0;
  Location location_;
  Hello hello_;
  std::shared_ptr<lane::WireBudget> budget_;
  std::string expected_name_;
  Welcome welcome_;
  std::unique_ptr<Link> link_;
  bool up_ = false;
  bool heard_ = false;  // since the last call to maintain()
  uint32_t connection_ = 0;
  uint64_t sent_ = 0;
  uint64_t sent_at_last_beat_ = 0;
  MachineTime changed_at_;
  MachineTime last_heard_;
  MachineTime next_beat_;
  MachineTime retry_at_;
  std::string problem_;
};

// A firewall can let probes through on a network, and no link. This notes a network by which no twin is up.
void note_network_without_links(const auto& links, NetworkReport& report, MachineTime now) {
  constexpr Duration kTimeToConnect = 4s;
  for (const Network network : kNetworks) {
    std::optional<Duration> least_down;
    for (const auto& link : links) {
      if (link->network() != network || link->twin() == nullptr || !link->twin()->up()) continue;
      const Duration down = link->up() ? 0ns : now - std::max(link->changed_at(), link->twin()->changed_at());
      least_down = std::min(least_down.value_or(down), down);
    }
    if (least_down > kTimeToConnect) report.note_silent(network, *least_down);
  }
}

// How far behind a peer is with answering numbered requests.
class Lag {
 public:
  void asked(uint64_t number, MachineTime now);
  void answered(uint64_t number, MachineTime now);
  void reset() { *this = {}; }

  Duration waiting(MachineTime now) const { return open_.empty() ? Duration{} : now - open_.front().time; }
  Duration current(MachineTime now) const { return std::max(waiting(now), last_round_trip_); }
  MachineTime answered_as_of() const { return answered_as_of_; }  // when the last answered request was made
  Duration last_round_trip() const { return last_round_trip_; }
  Duration distance() const { return least_round_trip_.value_or(0ns); }  // the part of it that is no queue

 private:
  struct Request {
    uint64_t number = 0;
    MachineTime time;
  };
  std::deque<Request> open_;
  MachineTime answered_as_of_;
  Duration last_round_trip_{};
  std::optional<Duration> least_round_trip_;
};

}  // namespace framealign
