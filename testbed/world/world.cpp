#include "testbed/world/world.h"

#include "testbed/world/connection.h"
#include "testbed/world/datagrams.h"

namespace framealign::sim {

World::World(uint64_t seed) : streams_(seed), next_action_(scheduler_, *this) {}

// Callbacks may hold timers and links, which must go while their computers still exist.
World::~World() {
  actions_.clear();
  end_turn();
}

Computer& World::add_computer(std::string name, const ComputerOptions& options) {
  Computer& computer = add_card(std::move(name), options);
  if (has_two_networks) computer.fit_second_card(add_card(Computer::second_name_of(computer.name()), options));
  return computer;
}

Computer& World::add_card(std::string name, const ComputerOptions& options) {
  Computer& computer = *computers_.emplace_back(std::make_unique<Computer>(*this, std::move(name), options));
  invariant(by_name_.emplace(computer.name(), &computer).second);
  return computer;
}

void World::run_until(TrueTime end) {
  end_turn();
  while (scheduler_.step(end)) end_turn();
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const TrueTime end = now() + limit;
  while (!done()) {
    end_turn();
    if (!scheduler_.step(end)) return done();
  }
  end_turn();
  return true;
}

void World::at(TrueTime when, std::function<void()> action) {
  actions_.emplace(when, std::move(action));
  next_action_.schedule(actions_.begin()->first);
}

void World::run_actions() {
  const auto action = actions_.extract(actions_.begin());
  if (!actions_.empty()) next_action_.schedule(actions_.begin()->first);
  action.mapped()();
}

void World::end_turn() {
  while (true) {
    for (Stream* stream : unflushed_) stream->flush();
    unflushed_.clear();
    if (released_.empty()) return;
    const std::shared_ptr<void> object = std::move(released_.back());  // its destructor may send, or release more
    released_.pop_back();
  }
}

void World::print_logs(Severity least) {
  on_log = [this, least](const Process& process, Severity severity, std::string_view text) {
    constexpr std::array kMarks{'.', 'i', 'W', 'E'};
    if (severity < least) return;
    fmt::print(stderr, "{:12.6f} {} {}: {}\n", to_seconds(now().time_since_epoch()),
               kMarks.at(static_cast<size_t>(severity)), process.name(), text);
  };
}

void World::count(std::string_view event) {
  auto found = counts_.find(event);
  if (found == counts_.end()) found = counts_.emplace(event, 0).first;
  ++found->second;
}

uint64_t World::count_of(std::string_view event) const {
  const auto found = counts_.find(event);
  return found == counts_.end() ? 0 : found->second;
}

Computer* World::resolve(Computer& asker, const Address& address) const {
  if (address.is_local_socket()) return &asker;
  const auto found = by_name_.find(address.host);
  if (found != by_name_.end()) return found->second;
  return address.host == "localhost" || address.host == "127.0.0.1" ? &asker : nullptr;
}

std::vector<std::shared_ptr<Connection>> World::connections_of(const Process& process) const {
  std::vector<std::shared_ptr<Connection>> found;
  for (const auto& connection : connections_) {
    if (connection->belongs_to(process)) found.push_back(connection);
  }
  return found;
}

void World::hasten(const SpeedUp& change) {
  for (const auto& connection : connections_) connection->hasten(change);
}

Packet& World::new_packet() {
  if (spare_packets_.empty()) return *packets_.emplace_back(std::make_unique<Packet>(*this));
  Packet& packet = *spare_packets_.back();
  spare_packets_.pop_back();
  return packet;
}

}  // namespace framealign::sim
