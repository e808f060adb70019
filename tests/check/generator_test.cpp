#include "testbed/check/generator.h"

#include <gmock/gmock.h>

#include <set>

#include "testbed/world/world.h"

namespace framealign {
namespace {

// Notes what one camera's encoder sends, and takes every frame.
struct FakeAgent final : Link::Handler {
  struct Arrival {
    EncodedFrame frame;
    Bytes payload;
    TrueTime time;
  };

  FakeAgent(sim::World& in_world, Host& host, const Address& address)
      : world(in_world),
        listener(host.listen(address,
                             [this](std::unique_ptr<Link> accepted) {
                               link = std::move(accepted);
                               return this;
                             })
                     .value()) {}

  void on_message(Message& message) override {
    const auto handled =
        wire::dispatch<Hello, OpenCamera, Anchor, EncodedFrame, CloseCamera>(message, [&]<class T>(const T& decoded) {
          if constexpr (std::is_same_v<T, OpenCamera>) {
            ++runs;
            index = 0;
            wire::send(*link, CameraState{.condition = CameraCondition::aligned});
          } else if constexpr (std::is_same_v<T, Anchor>) {
            anchors.push_back(decoded);
          } else if constexpr (std::is_same_v<T, EncodedFrame>) {
            arrivals.push_back({decoded, message.payload, world.now()});
            wire::send(*link, FrameTaken{0, decoded.tag, runs, index, index});
            ++index;
          } else if constexpr (std::is_same_v<T, CloseCamera>) {
            closed = true;
          }
          return Result<>();
        });
    EXPECT_TRUE(handled);
  }
  void on_closed(const std::string& /*reason*/) override {}

  sim::World& world;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Link> link;
  RunId runs = 0;
  uint64_t index = 0;
  bool closed = false;
  std::vector<Anchor> anchors;
  std::vector<Arrival> arrivals;
};

class GeneratorTest : public testing::Test, public RowSink {
 public:
  void take(CaptureBatch batch) override {
    taken.insert(taken.end(), batch.taken.begin(), batch.taken.end());
    finished = batch.finished;
  }
  void take(OutputBatch /*batch*/) override {}

 protected:
  // Starts ten seconds of capture from one camera.
  void start(const std::string& keys) {
    const Plan plan = make_plan(parse_scenario("[[machines]]\ncameras = 1\n" + keys, "one.toml").value());
    const GeneratorOptions options{.cameras = plan.cameras,
                                   .agent = socket,
                                   .true_now = [this] { return world.now(); },
                                   .on_aligned = [this] { ++times_aligned; }};
    generator = Generator::start(computer.start_process(), clock, options, *this);
    world.run_for(2s);
    began = world.now();
    generator->capture(began, began + 10s);
  }
  void apply(EventKind kind, std::optional<Duration> length) {
    generator->apply({.length = length, .event = {.kind = kind, .target = {TargetKind::camera}}});
  }
  const TakenRow& first_of_run(RunId run) const { return *std::ranges::find(taken, run, &TakenRow::run); }

  sim::World world;
  sim::Computer& computer = world.add_computer("machine");
  sim::Process& agent_process = computer.start_process();
  const ClockModel clock{{.offset = agent_process.now().time_since_epoch()}, world.now()};
  const Address socket{.host = "encoders"};
  FakeAgent agent{world, agent_process, socket};
  std::unique_ptr<Generator> generator;
  TrueTime began{};
  int times_aligned = 0;
  std::vector<TakenRow> taken;
  bool finished = false;
};

TEST_F(GeneratorTest, PlaysItsRateBufferAndKeyframes) {
  start("fps = '60000/1001'\nmbps = 4\nbuffer_ms = 300\ngop_frames = 30\nkeyframes_together = true");
  EXPECT_EQ(times_aligned, 1);
  EXPECT_GE(agent.anchors.size(), 2U);
  world.run_for(11s);
  EXPECT_TRUE(agent.closed && finished);
  ASSERT_NEAR(static_cast<double>(taken.size()), 599.4, 1);

  double bytes = 0;
  std::set<uint64_t> hashes;
  for (const TakenRow& row : taken) {
    const Bytes& payload = agent.arrivals.at(row.index).payload;
    EXPECT_EQ(row.hash, hash_of(payload.view()));
    EXPECT_EQ(row.key, row.index % 30 == 0);
    EXPECT_NEAR(to_ms(row.handed - row.captured), 305, 5.01);
    bytes += static_cast<double>(payload.size());
    hashes.insert(row.hash);
  }
  EXPECT_NEAR(bytes * 8 / 10, 4e6, 0.1e6);
  EXPECT_EQ(hashes.size(), taken.size());
}

TEST_F(GeneratorTest, AnchorsGiveCaptureTimeAcrossAWrapAndDrift) {
  start("encoder_drift_ppm = 150");
  world.run_for(11s);
  EXPECT_LT(agent.arrivals.back().frame.pts, agent.arrivals.front().frame.pts);
  for (const Anchor& anchor : agent.anchors) {
    for (const TakenRow& row : taken) {
      const auto ticks = static_cast<int32_t>(agent.arrivals.at(row.index).frame.pts - anchor.ticks);
      const MachineTime recovered = anchor.time + from_seconds(ticks / 90000.0 / (1 + 150e-6));
      ASSERT_LE(std::chrono::abs(recovered - clock.machine_time(row.captured)), anchor.error + 6us);
    }
  }
}

TEST_F(GeneratorTest, SendsBFramesAfterTheirReference) {
  start("b_frames = 2\ngop_frames = 6\nkeyframes_together = true");
  world.run_for(1s);
  std::vector<int64_t> shown;
  for (size_t index = 0; index < 8; ++index) {
    const EncodedFrame& frame = agent.arrivals.at(index).frame;
    shown.push_back(std::lround(to_seconds(taken.at(index).captured - taken[0].captured) * 60));
    EXPECT_LE(frame.dts, frame.pts);
    EXPECT_LT(frame.dts, agent.arrivals.at(index + 1).frame.dts);
  }
  EXPECT_THAT(shown, testing::ElementsAre(0, 3, 1, 2, 5, 4, 6, 9));
}

TEST_F(GeneratorTest, AStallDelaysFramesAndLosesNone) {
  start("");
  world.run_for(9s);
  apply(EventKind::stall, 3s);
  world.run_for(2900ms);
  EXPECT_LE(agent.arrivals.back().time, began + 9001ms);
  EXPECT_FALSE(finished);
  world.run_for(1s);
  EXPECT_NEAR(static_cast<double>(taken.size()), 600, 1);
  EXPECT_TRUE(finished);
}

TEST_F(GeneratorTest, ARestartedEncoderBeginsANewRunOnAKeyframe) {
  start("");
  world.run_for(3s);
  apply(EventKind::restart_encoder, 2s);
  world.run_for(8s);
  ASSERT_EQ(agent.runs, 2U);
  EXPECT_TRUE(first_of_run(2).key);
  EXPECT_NEAR(to_seconds(first_of_run(2).captured - began), 5.01, 0.011);
  EXPECT_LT(agent.arrivals.at(taken.size() - agent.index - 1).time, began + 3001ms);
}

TEST_F(GeneratorTest, FinishesThoughAnEncoderNeverReturns) {
  start("");
  apply(EventKind::restart_encoder, std::nullopt);
  world.run_for(11s);
  EXPECT_TRUE(agent.closed && finished && taken.empty());
}

TEST_F(GeneratorTest, ReconnectsAndResumesOnAKeyframe) {
  start("keyframes_together = true\nbuffer_ms = 100");
  world.run_for(3500ms);
  agent.link.reset();
  world.run_for(8s);
  ASSERT_EQ(agent.runs, 2U);
  EXPECT_TRUE(first_of_run(2).key);
  EXPECT_NEAR(to_seconds(first_of_run(2).captured - began), 4.01, 0.011);
  EXPECT_EQ(times_aligned, 1);
}

}  // namespace
}  // namespace framealign
