#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "cluster/conductor/conductor.h"
#include "testbed/world/world.h"

namespace framealign::test {

// A machine that runs a Conductor and nothing else of a node.
class TestNode {
 public:
  TestNode(sim::Computer& machine, std::string node_name) : computer(machine), name(std::move(node_name)) {}

  void start(const std::vector<Member>& seats, Identity identity = {});
  void kill();
  void lose_power();
  void wipe();  // while it is down
  void keep_enrolment();
  bool running() const { return conductor && process->state() == sim::RunState::running; }
  Conductor* operator->() const { return conductor.get(); }

  sim::Computer& computer;
  std::string name;
  std::string rack;
  sim::Process* process = nullptr;
  std::unique_ptr<Conductor> conductor;
  uint32_t stored_era = 0;  // what its disk says at the next start
  ClusterTime stored_time{};
  std::optional<Duration> declared_asymmetry;
  std::optional<Duration> declared_round_trip;
  std::optional<ReferenceOptions> reference;
  std::optional<Address> advertise;  // instead of its own
  conductor::Succession succession;
  std::vector<Member> replaced_seats;
  conductor::Enrolment enrolment;
  bool keeps_nothing = false;   // its disk refuses writes
  std::vector<Member> members;  // as its disk remembers them
  bool may_found = true;
  int views_seen = 0;
  bool refuses_links = false;  // so that it is heard, but gives nobody its view

 private:
  struct Greeter;
  void forget();

  std::unique_ptr<Listener> listener_;
  std::vector<std::shared_ptr<Greeter>> greeters_;
};

// Nodes with their own drifts and wall clocks, and a capture machine's clock that follows them. While time passes it
// checks that no two nodes lead, and that all certified readings of one era agree.
class Cluster : public testing::TestWithParam<uint64_t> {
 protected:
  void start(size_t seat_count);
  TestNode& add_node(const std::string& name);  // not started
  TestNode& join();

  void run_for(Duration span);
  bool run_until(const std::function<bool()>& done, Duration limit);
  bool await_leader(Duration limit, const TestNode* other_than = nullptr);
  TestNode* leader();
  TestNode& follower(size_t which = 0);
  std::optional<MemberState> state_of(const TestNode& node);
  ClockReading witness_reading() const { return witness->at(witness_process->now()).value_or(ClockReading{}); }

  sim::World world{GetParam()};
  std::mt19937_64 random{GetParam()};
  std::vector<Member> seats;
  std::deque<TestNode> nodes;
  sim::Process* witness_process = nullptr;
  std::unique_ptr<ClusterClock> witness;
  Duration witness_uncertified{};
  uint32_t first_era = 0;

 private:
  sim::Computer& add_computer(const std::string& name);
  void check();

  View witness_view_;
  ClockReading last_led_;
};

}  // namespace framealign::test
