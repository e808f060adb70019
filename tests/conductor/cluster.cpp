#include "conductor/cluster.h"

#include <algorithm>

namespace framealign::test {
namespace {

constexpr Duration kCheckInterval = 20ms;

}  // namespace

// Reads the Hello, and then passes everything to the conductor.
struct TestNode::Greeter final : Link::Handler {
  Greeter(Conductor& taker, std::unique_ptr<Link> accepted) : conductor(taker), link(std::move(accepted)) {}
  void on_message(Message& message) override {
    if (handler != nullptr) return handler->on_message(message);
    handler = conductor.adopt(std::move(link), read_hello(message).value());
  }
  void on_closed(const std::string& reason) override {
    if (handler != nullptr) handler->on_closed(reason);
  }

  Conductor& conductor;
  std::unique_ptr<Link> link;
  Link::Handler* handler = nullptr;
};

void TestNode::start(const std::vector<Member>& seats, Identity identity) {
  computer.restore_power();
  process = &computer.start_process(name, std::move(identity));
  ConductorOptions options{name, computer.address(), advertise.value_or(computer.address()), seats};
  options.declared_asymmetry = declared_asymmetry;
  options.declared_round_trip = declared_round_trip;
  options.reference = reference;
  options.succession = succession;
  options.members = members;
  options.rack = rack;
  options.enrolment = enrolment;
  options.replaced_seats = replaced_seats;
  options.may_found = may_found;
  options.has_lost_its_history = !may_found && enrolment.disk == 0;
  conductor = Conductor::start(*process, options, [this](const View&) { ++views_seen; }).value();
  conductor->note_stored(stored_era, stored_time);
  listener_ =
      process
          ->listen(computer.address(),
                   [this](std::unique_ptr<Link> link) -> Link::Handler* {
                     if (refuses_links) return nullptr;
                     return greeters_.emplace_back(std::make_shared<Greeter>(*conductor, std::move(link))).get();
                   })
          .value();
}

void TestNode::kill() {
  process->kill();
  forget();
}

void TestNode::lose_power() {
  computer.lose_power();
  forget();
}

void TestNode::wipe() {
  succession = {};
  replaced_seats = members = {};
  enrolment = {};
}

void TestNode::keep_enrolment() {
  if (keeps_nothing) return;
  enrolment = conductor->enrolment();
  conductor->note_enrolment_kept(enrolment.charter.version);
}

void TestNode::forget() {
  if (conductor) {
    keep_enrolment();
    succession = conductor->succession();
    replaced_seats = conductor->replaced_seats();
  }
  listener_.reset();
  conductor.reset();
  greeters_.clear();
}

sim::Computer& Cluster::add_computer(const std::string& name) {
  const double drift_ppm = std::uniform_real_distribution(-200.0, 200.0)(random);
  sim::Computer& computer = world.add_computer(name, {drift_ppm, MachineTime(1h + random() % 10'000 * 1s)});
  computer.clock.step_wall(static_cast<int>(random() % 600) * 1min - 5h);
  computer.up.jitter = computer.down.jitter = 30us;
  return computer;
}

TestNode& Cluster::add_node(const std::string& name) {
  return nodes.emplace_back(add_computer(fmt::format("machine-{}", nodes.size())), name);
}

void Cluster::start(size_t seat_count) {
  if (std::getenv("FRAMEALIGN_TEST_LOGS") != nullptr) world.print_logs();
  for (size_t index = 0; index < seat_count; ++index) {
    const TestNode& node = add_node(fmt::format("node-{}", index));
    seats.push_back({node.name, node.computer.address()});
  }
  for (TestNode& node : nodes) node.start(seats);
  witness_process = &add_computer("witness").start_process();
  witness = ClusterClock::start(*witness_process, {}).value();
  witness->follow({.members = seats});
}

TestNode& Cluster::join() {
  TestNode& node = add_node(fmt::format("node-{}", nodes.size()));
  node.start(seats);
  return node;
}

void Cluster::check() {
  std::vector<ClockReading> readings{witness_reading()};
  if (!readings[0].certified) witness_uncertified += kCheckInterval;
  int leaders = 0;
  for (TestNode& node : nodes) {
    if (!node.conductor) continue;
    node.keep_enrolment();
    leaders += node->leading() ? 1 : 0;
    if (!node.running()) continue;
    if (const auto reading = node->now()) readings.push_back(*reading);
    if (node->view().newer_than(witness_view_)) witness->follow(witness_view_ = node->view());
    if (!node->leading()) continue;
    ASSERT_GT(readings.back().estimate, last_led_.estimate) << "time ran backwards";
    last_led_ = readings.back();
    if (first_era == 0) first_era = last_led_.era;
  }
  ASSERT_LE(leaders, 1);
  std::erase_if(readings, [](const ClockReading& reading) { return !reading.certified; });
  for (const ClockReading& one : readings) {
    for (const ClockReading& other : readings) {
      if (one.era == other.era) {
        ASSERT_LE(one.earliest(), other.latest()) << "at " << to_seconds(world.now().time_since_epoch()) << " s";
      }
    }
  }
}

bool Cluster::run_until(const std::function<bool()>& done, Duration limit) {
  for (const TrueTime end = world.now() + limit; world.now() < end && !HasFatalFailure();) {
    if (done()) return true;
    world.run_for(kCheckInterval);
    check();
  }
  return done();
}

void Cluster::run_for(Duration span) {
  run_until([] { return false; }, span);
}

bool Cluster::await_leader(Duration limit, const TestNode* other_than) {
  return run_until([&] { return leader() != nullptr && leader() != other_than; }, limit);
}

TestNode* Cluster::leader() {
  const auto found =
      std::ranges::find_if(nodes, [](const TestNode& node) { return node.running() && node->leading(); });
  return found == nodes.end() ? nullptr : &*found;
}

TestNode& Cluster::follower(size_t which) {
  return *std::ranges::find_if(
      nodes, [&](const TestNode& node) { return node.running() && !node->leading() && which-- == 0; });
}

std::optional<MemberState> Cluster::state_of(const TestNode& node) {
  if (leader() == nullptr) return std::nullopt;
  const auto& members = (*leader())->view().members;
  const auto found = std::ranges::find(members, node.name, &Member::name);
  return found == members.end() ? std::nullopt : std::optional(found->state);
}

}  // namespace framealign::test
