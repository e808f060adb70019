#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/core/host.h"
#include "testbed/scenario/place.h"
#include "testbed/world/crystal.h"
#include "testbed/world/drive.h"
#include "testbed/world/link_direction.h"
#include "testbed/world/slow_cpu.h"

namespace framealign::sim {

class Computer;
class Connection;
class DatagramPort;
class World;

struct Traffic {
  uint64_t messages = 0;
  uint64_t datagrams = 0;
  uint64_t bytes = 0;
};

// A running program: hand it to protocol logic as its Host.
class Process final : public Host {
 public:
  Process(Computer& computer, std::string name, Identity identity, const Random& streams);

  MachineTime now() const override { return clock_.now(); }
  WallTime wall_now() const override { return clock_.wall_now(); }
  Duration time_suspended() const override { return suspended; }
  uint64_t boot_id() const override;
  uint64_t machine_id() const override;
  bool may_have_twins() const override;
  uint64_t process_id() const override;
  bool has_ended(uint64_t process) const override;
  uint64_t random() override { return random_.next(); }
  Strain strain() const override;
  std::string interface_toward(const Address& peer) override;
  std::unique_ptr<Timer> make_timer(std::function<void()> fire) override;
  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override;
  Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override;
  Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& options,
                                                         DatagramSocket::Receive receive) override;
  void log(Severity severity, std::string_view text) override;
  void count(std::string_view event) override;

  Disk& open(Drive& drive);  // valid for as long as the world

  Duration suspended{};

  void pause();
  void resume();
  void limit_cpu(std::optional<double> mbps);  // with none, its work takes no time
  // No callback runs again, and peers are told. Destroy the logic afterwards: what it then sends goes nowhere.
  void kill() { end(true); }

  const std::string& name() const { return name_; }
  const Identity& identity() const { return identity_; }  // what peers see
  Computer& computer() const { return computer_; }
  const RunState& state() const { return state_; }
  bool alive() const { return state_ != RunState::dead; }

 private:
  friend class Computer;
  friend class Connection;
  friend class SlowCpu;
  void set_busy(bool is_busy);
  void end(bool tell_peers);
  Random stream_for_next_link(const Address& to) { return link_streams_.part(to.text(), links_opened_[to]++); }

  Computer& computer_;
  const Crystal& clock_;
  RunState state_ = RunState::running;
  bool is_stopped_ = false;
  bool is_busy_ = false;
  Duration busy_time_{};
  std::optional<SlowCpu> slow_cpu_;
  std::string name_;
  Identity identity_;
  std::vector<std::pair<Drive*, std::unique_ptr<Disk>>> disks_;
  Random random_;
  Random wake_order_;
  const Random link_streams_;
  std::map<Address, uint64_t> links_opened_;
};

struct ComputerOptions {
  double drift_ppm = 0;
  MachineTime clock_reads{1h};  // now
};

// Packets vanish silently between a computer and those that `from` picks.
struct Partition {
  std::function<bool(const Computer&)> from;  // empty: all others
  bool one_way = false;                       // only what this computer sends is lost
};

// A clock, a network cable, drives and processes. Its name is its host name.
class Computer {
 public:
  static constexpr uint16_t kDefaultPort = 7400;
  Computer(World& world, std::string name, const ComputerOptions& options);

  Process& start_process(std::string name = {}, Identity identity = {});
  Drive& add_drive(uint64_t size);
  void make_virtual(std::string image) { image_ = std::move(image); }  // the clones of an image have one machine id
  Address address(uint16_t port = kDefaultPort) const { return {name_, port}; }

  // Its cable to a second network is a computer too, with an address, two directions, cuts and ports of its own.
  // Processes run on the whole, and use the card that is on their peer's network.
  void fit_second_card(Computer& card);
  static std::string second_name_of(const std::string& name) { return name + ".second"; }
  Computer* second_card() const { return second_card_; }
  Computer& whole() const { return *whole_; }
  bool is_second_card() const { return whole_ != this; }
  Computer& card_toward(const Computer& peer) const {
    return peer.is_second_card() && whole_->second_card_ != nullptr ? *whole_->second_card_ : *whole_;
  }

  // Ends every process without a word to its peers, who get a reset if they send once the power is back.
  // `spared` stands for equipment on another supply, such as an encoder.
  void lose_power(const Process* spared = nullptr);
  void restore_power() { powered_ = true; }

  void set_link_mbps(double mbps);  // each way, and for what TCP has already queued too; 0 lifts the cap

  size_t cut_off(Partition partition = {});  // returns what heal() takes
  size_t cut_off_from(const Computer& other, bool one_way = false);
  void heal(size_t partition) { partitions_.erase(partition); }
  void heal() { partitions_.clear(); }
  bool reaches(const Computer& other) const {
    if (&other == this) return true;
    return is_second_card() == other.is_second_card() && powered() && other.powered() &&
           ((partitions_.empty() && other.partitions_.empty()) || !is_cut_from(other)) &&
           (line_ == other.line_ || !edge_toward(other).is_cut_from(other.edge_toward(*this)));
  }

  // A site's line is a computer too. What leaves the site crosses its cable, which all there share, in place of their
  // own.
  void put_behind(Computer& line) { line_ = &line; }
  LinkDirection& up_to(const Computer& peer) const { return edge_toward(peer).up; }
  LinkDirection& down_from(const Computer& peer) const { return edge_toward(peer).down; }
  Duration distance_to(const Computer& peer) const { return whole_->place.delay_to(peer.whole_->place); }
  Duration draw_delay_to(const Computer& peer, Random& random) const {
    const Duration out = up_to(peer).draw_delay(random, false);
    return out + distance_to(peer) + peer.down_from(*this).draw_delay(random, false);
  }

  const std::string& name() const { return name_; }
  World& world() const { return world_; }
  bool powered() const { return whole_->powered_; }

  Crystal clock;
  Place place;
  Duration read_gap{};  // how long its program sleeps between reads. Here that delays only acknowledgements
  std::shared_ptr<const void> prompt_readers = std::make_shared<char>();  // it does not while a link shares this
  LinkDirection up;
  LinkDirection down;
  Traffic sent;  // these two leave out local sockets
  Traffic received;

 private:
  friend class Connection;
  friend class DatagramPort;
  friend class Process;
  struct Listening {
    Process* process;
    Listener::Accept accept;
  };
  Computer& card_at(const Address& own);
  Computer& edge_toward(const Computer& peer) const {
    return line_ != nullptr && line_ != peer.line_ ? *line_ : *self_;
  }
  bool is_cut_from(const Computer& other) const;
  std::shared_ptr<Listening> listener_at(const Address& address) const;
  Random& stream_for_datagrams(const Computer& to);

  World& world_;
  std::string name_;
  std::optional<std::string> image_;
  const Random streams_;
  std::map<std::string, uint64_t> processes_started_;  // by name
  std::unordered_map<const Computer*, Random> datagram_streams_;
  Computer* self_ = this;
  Computer* whole_ = this;
  Computer* line_ = nullptr;
  Computer* second_card_ = nullptr;
  bool powered_ = true;
  uint64_t power_losses_ = 0;
  std::map<size_t, Partition> partitions_;
  size_t next_partition_ = 0;
  std::vector<std::unique_ptr<Drive>> drives_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::map<Address, std::weak_ptr<Listening>> listeners_;
  std::map<uint16_t, DatagramPort*> datagram_ports_;
};

}  // namespace framealign::sim
