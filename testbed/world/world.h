#pragma once

#include <array>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "testbed/world/computer.h"
#include "testbed/world/scheduler.h"

// Computers, a network and disks in virtual time. One seed gives one history. Each process, disk and direction of a
// link draws from a stream of its own, so one more message changes no draw elsewhere.
//
//   sim::World world;  // declare it before anything that uses it
//   sim::Computer& a = world.add_computer("a", {.drift_ppm = 120});
//   sim::Process& process = a.start_process();  // a Host
//   auto node = Node::start(process, process.open(a.add_drive(size)), {.listen = a.address()}, on_stop);
//   world.run_for(2s);
//   a.lose_power();
//   EXPECT_TRUE(world.run_until([&] { return other->leading(); }, 5s));
namespace framealign::sim {

class Packet;
class Stream;

class World {
 public:
  using Counts = std::map<std::string, uint64_t, std::less<>>;
  using LogSink = std::function<void(const Process&, Severity, std::string_view)>;

  explicit World(uint64_t seed = 1);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  bool has_two_networks = false;  // each computer that is added gets a second card
  Computer& add_computer(std::string name, const ComputerOptions& options = {});

  TrueTime now() const { return scheduler_.now(); }
  void run_until(TrueTime end);
  void run_for(Duration span) { run_until(now() + span); }
  // Asks after every event. Returns false if `limit` passed first.
  bool run_until(const std::function<bool()>& done, Duration limit);
  // Acts on the world from outside every process.
  void at(TrueTime when, std::function<void()> action);

  LogSink on_log;
  // Prints each Host::log line to stderr, with its true time and its process.
  void print_logs(Severity least = Severity::debug);
  void count(std::string_view event);
  uint64_t count_of(std::string_view event) const;
  const Counts& counts() const { return counts_; }
  std::array<uint64_t, 256> messages_by_type{};

  // A stalled link retries at doubling intervals, up to this. Linux goes up to 120 s.
  Duration longest_retransmit_wait = 800ms;
  struct Tcp {
    bool bbr = true;  // or else CUBIC, as where the system does not allow BBR
    Duration least_retransmit_wait = 200ms;
    Duration longest_ack_delay = 40ms;
  } tcp;

  // The rest is for the parts of the world.
  Scheduler& scheduler() { return scheduler_; }
  Random stream_for(std::string_view purpose) const { return streams_.part(purpose); }
  Computer* resolve(Computer& asker, const Address& address) const;
  void flush_after_turn(Stream& stream) { unflushed_.push_back(&stream); }
  void release_after_turn(std::shared_ptr<void> object) { released_.push_back(std::move(object)); }
  std::vector<std::shared_ptr<Connection>> connections_of(const Process& process) const;
  void hasten(const SpeedUp& change);
  Packet& new_packet();
  void recycle(Packet& packet) { spare_packets_.push_back(&packet); }

 private:
  friend class Connection;
  Computer& add_card(std::string name, const ComputerOptions& options);
  void run_actions();
  void end_turn();

  const Random streams_;
  Scheduler scheduler_;
  Counts counts_;
  std::vector<Stream*> unflushed_;
  std::vector<std::shared_ptr<void>> released_;
  std::vector<std::unique_ptr<Packet>> packets_;
  std::vector<Packet*> spare_packets_;
  std::list<std::shared_ptr<Connection>> connections_;
  std::vector<std::unique_ptr<Computer>> computers_;
  std::unordered_map<std::string, Computer*> by_name_;
  std::multimap<TrueTime, std::function<void()>> actions_;
  MethodEvent<World, &World::run_actions> next_action_;
};

}  // namespace framealign::sim
