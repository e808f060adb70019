#include "testbed/world/computer.h"

#include <algorithm>

#include "testbed/world/connection.h"
#include "testbed/world/datagrams.h"
#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

class ClockTimer final : public Timer, Event {
 public:
  ClockTimer(Process& process, std::function<void()> fire)
      : Event(process.computer().world().scheduler(), &process.state()),
        world_(process.computer().world()),
        clock_(process.computer().clock),
        fire_(std::make_unique<std::function<void()>>(std::move(fire))) {}
  // The callback may be what destroys its timer, so it lives until the turn is over.
  ~ClockTimer() override { world_.release_after_turn(std::move(fire_)); }

  void set(MachineTime when) override {
    when_ = when;
    // A timer that keeps setting itself for the present must not stop time.
    schedule(std::max(clock_.when(when), last_fired_ + 1ns));
  }
  void cancel() override { Event::cancel(); }

 private:
  void fire() override {
    if (clock_.now() < when_) {
      set(when_);  // the clock has slowed since
    } else {
      last_fired_ = world_.now();
      (*fire_)();
    }
  }

  World& world_;
  const Crystal& clock_;
  MachineTime when_{};
  TrueTime last_fired_ = TrueTime::min();
  std::unique_ptr<std::function<void()>> fire_;
};

struct OpenListener final : Listener {
  explicit OpenListener(std::shared_ptr<void> entry) : listening(std::move(entry)) {}
  std::shared_ptr<void> listening;
};

// A card answers to any of its names.
Address listening_key(const Address& address) {
  return address.is_local_socket() ? address : Address{{}, address.port};
}

}  // namespace

Process::Process(Computer& computer, std::string name, Identity identity, const Random& streams)
    : computer_(computer),
      clock_(computer.clock),
      name_(std::move(name)),
      identity_(std::move(identity)),
      random_(streams.part("random")),
      wake_order_(streams.part("wake")),
      link_streams_(streams.part("links")) {}

std::string Process::interface_toward(const Address& peer) {
  const Computer* there = computer_.world().resolve(computer_, {peer.host, Computer::kDefaultPort});
  return there != nullptr && &there->whole() != &computer_ ? computer_.card_toward(*there).name() : "";
}

std::unique_ptr<Timer> Process::make_timer(std::function<void()> fire) {
  return std::make_unique<ClockTimer>(*this, std::move(fire));
}

std::unique_ptr<Link> Process::connect(const Address& to, Link::Handler& handler) {
  return Connection::open(*this, to, handler);
}

Result<std::unique_ptr<Listener>> Process::listen(const Address& at, Listener::Accept accept) {
  Computer& card = computer_.card_at(at);
  if (card.listener_at(at)) return failure("cannot listen at {}: the address is in use", at.text());
  auto listening = std::make_shared<Computer::Listening>(Computer::Listening{this, std::move(accept)});
  card.listeners_[listening_key(at)] = listening;
  return std::make_unique<OpenListener>(std::move(listening));
}

Result<std::unique_ptr<DatagramSocket>> Process::open_datagrams(const DatagramOptions& options,
                                                                DatagramSocket::Receive receive) {
  return DatagramPort::open(*this, computer_.card_at(options.bind), options.bind.port, std::move(receive));
}

void Process::log(Severity severity, std::string_view text) {
  if (const auto& sink = computer_.world().on_log; sink && alive()) sink(*this, severity, text);
}

void Process::count(std::string_view event) { computer_.world().count(event); }

Disk& Process::open(Drive& drive) { return *disks_.emplace_back(&drive, drive.open(state_)).second; }

void Process::pause() {
  is_stopped_ = true;
  set_busy(is_busy_);
}

void Process::resume() {
  is_stopped_ = false;
  set_busy(is_busy_);
}

void Process::set_busy(bool is_busy) {
  is_busy_ = is_busy;
  const RunState next = is_stopped_ || is_busy_ ? RunState::paused : RunState::running;
  if (!alive() || std::exchange(state_, next) == next) return;
  if (next == RunState::running) computer_.world().scheduler().wake(state_, wake_order_);
}

Strain Process::strain() const {
  const Duration idle = computer_.world().now().time_since_epoch() - busy_time_;
  return slow_cpu_ ? Strain{slow_cpu_->last_turn(), idle, {}, slow_cpu_->seconds_per_byte()} : Strain{.idle = idle};
}

void Process::limit_cpu(std::optional<double> mbps) {
  if (mbps) {
    if (!slow_cpu_) slow_cpu_.emplace(*this);
    slow_cpu_->mbps = *mbps;
  } else {
    slow_cpu_.reset();
    set_busy(false);
  }
}

void Process::end(bool tell_peers) {
  if (!alive()) return;
  state_ = RunState::dead;
  for (auto& [drive, disk] : disks_) drive->tear_pending_writes();
  for (const auto& connection : computer_.world().connections_of(*this)) connection->abandon(*this, tell_peers);
}

Computer::Computer(World& world, std::string name, const ComputerOptions& options)
    : clock(world.scheduler(), options.clock_reads, options.drift_ppm),
      world_(world),
      name_(std::move(name)),
      streams_(world.stream_for("computer " + name_)) {}

Process& Computer::start_process(std::string name, Identity identity) {
  invariant(powered_);
  if (name.empty()) name = name_;
  const Random streams = streams_.part("process " + name, processes_started_[name]++);
  return *processes_.emplace_back(std::make_unique<Process>(*this, std::move(name), std::move(identity), streams));
}

void Computer::fit_second_card(Computer& card) {
  second_card_ = &card;
  card.whole_ = this;
}

Computer& Computer::card_at(const Address& own) {
  return second_card_ != nullptr && own.host == second_card_->name_ ? *second_card_ : *this;
}

Drive& Computer::add_drive(uint64_t size) {
  return *drives_.emplace_back(
      std::make_unique<Drive>(world_.scheduler(), size, streams_.part("drive", drives_.size())));
}

uint64_t Process::boot_id() const { return hash_of(bytes_of(computer_.name()), computer_.power_losses_); }

uint64_t Process::machine_id() const { return hash_of(bytes_of(computer_.image_.value_or(computer_.name()))) | 1; }

bool Process::may_have_twins() const { return computer_.image_.has_value(); }

uint64_t Process::process_id() const {
  const auto& all = computer_.processes_;
  return static_cast<uint64_t>(std::ranges::find(all, this, &std::unique_ptr<Process>::get) - all.begin()) + 1;
}

bool Process::has_ended(uint64_t process) const {
  return process - 1 < computer_.processes_.size() && !computer_.processes_[process - 1]->alive();
}

void Computer::lose_power(const Process* spared) {
  ++power_losses_;
  powered_ = false;
  for (const auto& process : processes_) {
    if (process.get() != spared) process->end(false);
  }
}

void Computer::set_link_mbps(double mbps) {
  for (LinkDirection* lane : {&up, &down}) {
    if (const std::optional<SpeedUp> change = lane->set_mbps(world_.now(), mbps)) world_.hasten(*change);
  }
}

size_t Computer::cut_off(Partition partition) {
  partitions_.emplace(next_partition_, std::move(partition));
  return next_partition_++;
}

size_t Computer::cut_off_from(const Computer& other, bool one_way) {
  return cut_off({[&other](const Computer& candidate) { return &candidate == &other; }, one_way});
}

bool Computer::is_cut_from(const Computer& other) const {
  const auto stops_sending = [&](const auto& entry) { return !entry.second.from || entry.second.from(other); };
  const auto stops_receiving = [&](const auto& entry) {
    return !entry.second.one_way && (!entry.second.from || entry.second.from(*this));
  };
  return std::ranges::any_of(partitions_, stops_sending) || std::ranges::any_of(other.partitions_, stops_receiving);
}

Random& Computer::stream_for_datagrams(const Computer& to) {
  const auto found = datagram_streams_.find(&to);
  if (found != datagram_streams_.end()) return found->second;
  return datagram_streams_.emplace(&to, streams_.part("datagrams to " + to.name())).first->second;
}

std::shared_ptr<Computer::Listening> Computer::listener_at(const Address& address) const {
  const auto found = listeners_.find(listening_key(address));
  auto listening = found == listeners_.end() ? nullptr : found->second.lock();
  return listening && listening->process->alive() ? listening : nullptr;
}

}  // namespace framealign::sim
