#include "show/rig.h"

#include <algorithm>

#include "playout/complete/start_output.h"

namespace framealign::rig {
namespace {

constexpr FrameRate kRate{50, 1};
constexpr uint64_t kTicksPerFrame = 1800;
constexpr uint64_t kGop = 25;
constexpr Duration kBuffering = 100ms;

std::vector<Member> members(const sim::World& world) {
  std::vector<Member> seats;
  for (const char* name : {"a", "b", "c"}) seats.push_back({name, {name, sim::Computer::kDefaultPort}});
  for (Member& seat : seats) {
    if (world.has_two_networks) seat.second_address = {sim::Computer::second_name_of(seat.name), seat.address.port};
  }
  return seats;
}

std::vector<Address> addresses(const sim::World& world) {
  std::vector<Address> all;
  for (const Member& member : members(world)) {
    all.push_back(member.address);
    if (member.has_two_networks()) all.push_back(member.second_address);
  }
  return all;
}

}  // namespace

Caller::Caller(Host& host, const Address& to, const Hello& hello) : link(host.connect(to, *this)) {
  wire::send(*link, hello);
}

void Caller::on_message(Message& message) {
  if (message.type == static_cast<uint8_t>(Goodbye::kType))
    goodbye = wire::decode<Goodbye>(message.body).value_or(Goodbye{}).reason;
}

Machine::Machine(sim::World& world, const std::string& name, std::string camera, BacklogLimit backlog)
    : computer(world.add_computer(name, {.drift_ppm = 120})),
      spool(computer.add_drive(Disk::kBlockBytes)),
      camera_(std::move(camera)),
      backlog_(backlog),
      host_(computer.start_process()),
      start_(host_.now()),
      timer_(host_.make_timer([this] { hand_over(); })) {
  start_agent();
  start_encoder();
  timer_->set(start_ + kBuffering);
}

void Machine::start_encoder() {
  link_ = host_.connect({"agent.sock"}, *this);
  wire::send(*link_, Hello{.purpose = Purpose::encode, .name = "encoder"});
  wire::send(*link_, OpenCamera{.name = camera_, .rate = declared_rate});
}

void Machine::start_agent() {
  process_ = &computer.start_process();
  AgentOptions options{agent_name, addresses(computer.world()), {"agent.sock"}, backlog_};
  options.clock = clock;
  options.spools = {SpoolSource::of(process_->open(spool), can_make_a_note ? &process_->open(note_file) : nullptr)};
  if (stray_spool != nullptr) options.spools.push_back(SpoolSource::of(process_->open(*stray_spool)));
  if (stray_source) options.spools.push_back(stray_source);
  agent = Agent::start(*process_, options).value();
}

void Machine::add_camera(const std::string& camera) {
  wire::send(*link_, OpenCamera{.slot = cameras_++, .name = camera, .rate = kRate});
}

void Machine::kill_agent() {
  process_->kill();
  agent.reset();
}

Bytes Machine::payload_of(uint64_t frame) const {
  return Bytes::stand_in(bytes_of(fmt::format("{} {}", computer.name(), frame)), frame_bytes);
}

void Machine::hand_over() {
  const uint64_t frame = frames_++;
  const uint64_t ticks = frame * kTicksPerFrame;
  const MachineTime exposure = start_ + kRate.period() * frame;
  const Bytes payload = payload_of(frame);
  for (uint32_t slot = 0; slot < cameras_; ++slot) {
    if (frame % kGop == 0) wire::send(*link_, Anchor{.slot = slot, .ticks = ticks, .time = exposure});
    wire::send(*link_, EncodedFrame{slot, frame, ticks, ticks, frame % kGop == 0, hash_of(payload.view())}, payload);
  }
  timer_->set(exposure + kRate.period() + kBuffering);
}

void Machine::note(const FrameTaken& frame) {
  if (frame.on_air) {
    taken[{frame.run, frame.seq}] = hash_of(payload_of(frame.tag).view());
  } else {
    off_air_runs.insert(frame.run);
  }
}

void Machine::note(const FramesSaved& frames) {
  if (off_air_runs.contains(frames.run)) {
    saved_off_air += frames.end - frames.first;
  } else {
    for (uint64_t index = frames.first; index < frames.end; ++index) saved.push_back({frames.run, index});
  }
}

void Machine::on_message(Message& message) {
  const auto understood =
      wire::dispatch<Welcome, CameraState, FrameTaken, FramesSaved>(message, [this]<class T>(const T& body) {
        if constexpr (!std::is_same_v<T, Welcome>) {
          if (body.slot != 0) return Result<>();
        }
        if constexpr (std::is_same_v<T, CameraState>) state = body;
        if constexpr (std::is_same_v<T, FrameTaken> || std::is_same_v<T, FramesSaved>) note(body);
        return Result<>();
      });
  invariant(understood.has_value());
}

Viewer::Viewer(sim::World& world, const std::string& name, OutputOptions options) : computer(world.add_computer(name)) {
  if (options.nodes.empty()) options.nodes = addresses(world);
  output = start_output(computer.start_process(), options, [this] {
             while (const Group* group = output->next()) groups.push_back(*group);
           }).value();
}

size_t Viewer::frames() const {
  size_t total = 0;
  for (const Group& group : groups) total += group.frames.size();
  return total;
}

uint64_t Viewer::gapped(GapReason reason) const {
  uint64_t total = 0;
  for (const Group& group : groups) {
    for (const Gap& gap : group.gaps) {
      if (gap.reason == reason) total += gap.last_seq == Gap::kToEndOfRun ? 1 : gap.last_seq - gap.first_seq + 1;
    }
  }
  return total;
}

size_t Viewer::late_marks() const {
  size_t total = 0;
  for (const Group& group : groups) total += group.late.size();
  return total;
}

int Viewer::mentions(Position frame) const {
  int total = 0;
  for (const Group& group : groups) {
    for (const Frame& given : group.frames) total += given.header.position() == frame ? 1 : 0;
    for (const Gap& gap : group.gaps) {
      total += gap.run == frame.run && gap.first_seq <= frame.index && frame.index <= gap.last_seq ? 1 : 0;
    }
  }
  return total;
}

bool Viewer::got(Position frame, uint64_t hash) const {
  return std::ranges::any_of(groups, [&](const Group& group) {
    return std::ranges::any_of(group.frames, [&](const Frame& given) {
      return given.header.position() == frame && hash_of(given.payload.view()) == hash;
    });
  });
}

Rig::Rig(uint64_t ring_bytes, size_t networks) {
  world.has_two_networks = networks > 1;
  for (const Member& member : members(world)) {
    sim::Computer& computer = world.add_computer(member.name);
    seats.push_back({&computer, &computer.add_drive(ring_bytes)});
    start_node(seats.size() - 1);
  }
  invariant(world.run_until([this] { return seats.back().node->cluster_now().has_value(); }, 20s));
}

void Rig::start_node(size_t index, const std::string& name) {
  Seat& seat = seats[index];
  seat.node.reset();
  seat.computer->restore_power();
  sim::Process& process = seat.computer->start_process();
  seat.process = &process;
  NodeOptions options{name.empty() ? seat.computer->name() : name, seat.computer->address(), seat.computer->address(),
                      members(world)};
  options.ring_owner = seat.ring_owner;
  options.when_full = seat.when_full;
  options.rack = seat.rack;
  options.may_found = seat.may_found;
  options.is_arbiter = seat.is_arbiter;
  if (seat.keepsake != nullptr) options.keepsake = &process.open(*seat.keepsake);
  if (world.has_two_networks) options.second_listen = options.second_address = seat.computer->second_card()->address();
  const auto on_stop = [this, index](const Result<>& why) { seats[index].stopped_for = why ? "" : why.error(); };
  seat.node = Node::start(seat.disguise(process), process.open(*seat.drive), options, on_stop).value();
}

size_t Rig::add_node(const std::string& name) {
  sim::Computer& computer = world.add_computer(name);
  seats.push_back({&computer, &computer.add_drive(seats.front().drive->size())});
  if (seats.front().keepsake != nullptr) seats.back().keepsake = &computer.add_drive(Disk::kBlockBytes);
  start_node(seats.size() - 1);
  return seats.size() - 1;
}

void Rig::give_keepsakes() {
  world.run_for(3s);
  for (size_t index = 0; index < seats.size(); ++index) {
    seats[index].keepsake = &seats[index].computer->add_drive(Disk::kBlockBytes);
    seats[index].computer->lose_power();
    start_node(index);
    world.run_for(4s);
  }
}

Machine& Rig::add_machine(const std::string& camera, BacklogLimit backlog) {
  return machines_.emplace_back(world, fmt::format("machine{}", machines_.size()), camera, backlog);
}

Machine& Rig::on_air(Machine& machine) {
  invariant(world.run_until([&] { return machine.state.condition == CameraCondition::aligned; }, 20s));
  world.run_for(2s);
  return machine;
}

Viewer& Rig::add_viewer(OutputOptions options) {
  if (options.cameras.empty()) options.cameras = {"camera"};
  return viewers_.emplace_back(world, fmt::format("viewer{}", viewers_.size()), std::move(options));
}

Caller& Rig::call_node(const Hello& hello, const std::optional<Address>& node) {
  sim::Computer& computer = world.add_computer(fmt::format("caller{}", callers_.size()));
  return callers_.emplace_back(computer.start_process(), node.value_or(addresses(world).front()), hello);
}

}  // namespace framealign::rig
