#include "fuzz/small_show.h"

#include "playout/complete/start_output.h"

namespace framealign::fuzz {
namespace {

constexpr FrameRate kRate{30, 1};
constexpr uint64_t kTicksPerFrame = 3000;
constexpr Duration kDelay = 300ms;
constexpr Duration kLongestPlay = 4s;
constexpr size_t kFramesOnAir = 8;

Address seat() { return {"node1", sim::Computer::kDefaultPort}; }
Address agent_socket() { return {"agent.sock"}; }

}  // namespace

struct SmallShow::Caller final : Link::Handler {
  Caller(Host& host, const Address& to, Purpose purpose) : link(host.connect(to, *this)) {
    wire::send(*link, Hello{.purpose = purpose, .name = "caller", .instance = host.random()});
  }
  void on_message(Message& /*message*/) override {}
  void on_closed(const std::string& /*reason*/) override {}

  std::unique_ptr<Link> link;
};

class SmallShow::Encoder {
 public:
  explicit Encoder(Host& host)
      : caller_(host, agent_socket(), Purpose::encode),
        start_(host.now()),
        ticker_(host, kRate.period(), [this] { hand_over(); }) {
    wire::send(*caller_.link, OpenCamera{.name = kCamera, .rate = kRate});
  }

 private:
  // Groups of five: I P B P B in decode order.
  void hand_over() {
    constexpr std::array<uint64_t, 5> kShownAt{0, 2, 1, 4, 3};
    const uint64_t place = count_ % kShownAt.size();
    const uint64_t first = count_ - place;
    const Bytes payload = Bytes::copy_of(std::as_bytes(std::span(&count_, 1)));
    if (place == 0) {
      const MachineTime exposure = start_ + kRate.period() * (static_cast<int64_t>(count_) - 1);
      wire::send(*caller_.link, Anchor{.ticks = (count_ + 1) * kTicksPerFrame, .time = exposure});
    }
    wire::send(*caller_.link,
               EncodedFrame{.tag = count_,
                            .pts = (first + kShownAt[place] + 1) * kTicksPerFrame,
                            .dts = count_ * kTicksPerFrame,
                            .key = place == 0,
                            .hash = hash_of(payload.view())},
               payload);
    ++count_;
  }

  Caller caller_;
  MachineTime start_;
  uint64_t count_ = 0;
  Ticker ticker_;
};

SmallShow::SmallShow()
    : agent(new_machine("agent")),
      outputs(new_machine("outputs")),
      bystander_(world.add_computer("bystander").start_process()) {
  start_node("node1");
  start_node("node2");
  agent_ = Agent::start(agent, {.name = "agent", .nodes = {seat()}, .encoders = agent_socket()}).value();
  encoder_ = std::make_unique<Encoder>(world.resolve(bystander_.computer(), {"agent", 1})->start_process());
  invariant(add_output({.cameras = {kCamera}, .delay = kDelay, .instant_picture = true}).has_value());
  invariant(add_output({.cameras = {kCamera}, .mode = OutputMode::complete, .keep_unaligned = true}).has_value());
  invariant(world.run_until([this] { return frames_seen_ >= kFramesOnAir; }, 20s));
}

SmallShow::~SmallShow() = default;

void SmallShow::start_node(const std::string& name) {
  sim::Computer& computer = world.add_computer(name);
  sim::Process& process = computer.start_process();
  // So little memory that reads go to the disk too.
  const NodeOptions options{name, computer.address(), computer.address(), {{"node1", seat()}}, size_t{4} << 10};
  Disk& disk = process.open(computer.add_drive(kMinRingBytes));
  nodes_.push_back(Node::start(nodes.emplace_back(process), disk, options, [](const Result<>& /*why*/) {}).value());
}

Result<> SmallShow::add_output(OutputOptions options) {
  options.nodes = {seat()};
  std::unique_ptr<Output>& slot = outputs_.emplace_back();
  const auto take_groups = [this, &slot, live = options.mode == OutputMode::live] {
    while (const Group* group = slot->next()) frames_seen_ += live ? group->frames.size() : 0;
  };
  return start_output(outputs, options, take_groups).map([&](std::unique_ptr<Output> output) {
    slot = std::move(output);
  });
}

void SmallShow::open_link_to_node(Purpose purpose) {
  callers_.emplace_back(bystander_, seat(), purpose);
  world.run_for(5ms);
}

void SmallShow::play(Input& input, const std::function<void()>& forge) {
  for (const TrueTime end = world.now() + kLongestPlay; !input.empty() && world.now() < end;) {
    if (input.below(4) == 0) world.run_for(input.next<uint8_t>() * 500us);
    // From inside the world, so that what the forgery makes a process send leaves as it always does.
    world.at(world.now(), forge);
    world.run_for(1us);
  }
  world.run_for(2 * kDelay);
  for (const auto& node : nodes_) node->report();
  for (const auto& output : outputs_) {
    if (output) output->close();
  }
}

}  // namespace framealign::fuzz
