#include <gtest/gtest.h>

#include "node/store/serve/reader_session.h"
#include "node/store/store.h"
#include "testbed/world/world.h"

namespace framealign {
namespace {

constexpr RunId kRun = first_run_of(1);
constexpr Duration kPeriod = 20ms;
constexpr uint32_t kCameras = 10;
constexpr Duration kCostOfAFrame = 200us;  // so it can carry 100 streams
constexpr uint64_t kFramesPerSecond = 1s / kPeriod;

// It has as much work as the test gives it.
struct BusyHost final : Host {
  explicit BusyHost(Host& real) : host(real) {}
  Strain strain() const override { return felt; }
  void work_for(Duration time) {
    felt.idle += std::max(time - felt.backlog, 0ns);
    felt.backlog = std::clamp<Duration>(felt.backlog - time, 0ns, 300ms);  // frames that are too late are dropped
  }

  MachineTime now() const override { return host.now(); }
  WallTime wall_now() const override { return host.wall_now(); }
  uint64_t random() override { return host.random(); }
  std::unique_ptr<Timer> make_timer(std::function<void()> fire) override { return host.make_timer(std::move(fire)); }
  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override {
    return host.connect(to, handler);
  }
  Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override {
    return host.listen(at, std::move(accept));
  }
  Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& options,
                                                         DatagramSocket::Receive receive) override {
    return host.open_datagrams(options, std::move(receive));
  }
  void log(Severity severity, std::string_view text) override { host.log(severity, text); }
  void count(std::string_view event) override { host.count(event); }

  Host& host;
  Strain felt;
  int speed = 1;
};

struct Reader final : Link {
  Reader(BusyHost& node, Store& store, const SilentSources& sources, int8_t its_priority)
      : host(node), priority(its_priority), session(node, store, sources, *this) {
    for (uint32_t slot = 0; slot < kCameras; ++slot)
      ask(Subscribe{.slot = slot, .camera = std::to_string(slot), .source = true});
  }
  template <class T>
  void ask(const T& request) {
    const std::vector<std::byte> body = wire::encode(request);
    Message message{static_cast<uint8_t>(T::kType), body, {}};
    EXPECT_TRUE(session.on_message(message));
  }
  void send(uint8_t type, ByteView body, Bytes payload) override {
    Message message{type, body, std::move(payload)};
    std::ignore = wire::dispatch<Delivery, Notices>(message, [&]<class T>(const T& sent) -> Result<> {
      if constexpr (std::is_same_v<T, Delivery>) {
        host.felt.backlog += kCostOfAFrame;
        ++frames.at(sent.slot);
        ++told.at(sent.slot);
        reached.at(sent.slot) = std::max(reached.at(sent.slot), sent.header.index + 1);
      } else {
        for (const auto& [slot, range] : sent.shed) {
          shed.at(slot) += range.size();
          told.at(slot) += range.size();
          reached.at(slot) = std::max(reached.at(slot), range.end);
        }
        for (const auto& [slot, range] : sent.held) offered.at(slot) += range.size();
      }
      return {};
    });
  }
  size_t queued_bytes() const override { return 0; }
  const Identity& peer() const override { return identity; }
  std::string peer_address() const override { return "reader"; }

  BusyHost& host;
  int8_t priority;
  Identity identity;
  std::array<uint64_t, kCameras> frames{};
  std::array<uint64_t, kCameras> shed{};
  std::array<uint64_t, kCameras> offered{};
  std::array<uint64_t, kCameras> told{};  // delivered or shed, since the start
  std::array<uint64_t, kCameras> reached{};
  ReaderSession session;
};

class ShortOfCpu : public testing::Test {
 protected:
  void add_readers(size_t count, int8_t priority = 0) {
    while (count-- > 0) readers_.emplace_back(host_, store_, sources_, priority);
  }

  // Returns how many streams were unbroken.
  size_t play(Duration span) {
    for (Reader& reader : readers_) reader.frames = reader.shed = {};
    const auto frames = static_cast<uint64_t>(span / kPeriod);
    for (const uint64_t end = index_ + frames; index_ < end; ++index_) {
      const ClusterTime time(100s + kPeriod * index_);
      for (uint32_t camera = 0; camera < kCameras; ++camera) {
        const EntryHeader header{
            .run = kRun, .index = index_, .seq = index_, .bundle_time = time, .instant = time, .key = true};
        store_.hold(*store_.open_camera(std::to_string(camera), Store::Use::writing).value(),
                    {header, Bytes::stand_in({}, 1000)}, true, 0ns);
      }
      for (Reader& reader : readers_)
        reader.ask(Advance{.since = time - 1s, .until = time + 1s, .in_time_below = 1000, .priority = reader.priority});
      host_.work_for(kPeriod * host_.speed);
      world_.run_for(kPeriod);
      if (const Relief relief = store_.overload().relief(); relief > reliefs_.back()) reliefs_.push_back(relief);
    }
    size_t unbroken = 0;
    for (const Reader& reader : readers_) unbroken += static_cast<size_t>(std::ranges::count(reader.frames, frames));
    return unbroken;
  }

  sim::World world_;
  sim::Computer& computer_ = world_.add_computer("node");
  sim::Process& process_ = computer_.start_process();
  BusyHost host_{process_};
  Store store_{host_, process_.open(computer_.add_drive(8 * kSegmentBytes)), size_t{64} << 20, [](const Result<>&) {}};
  Catalog catalog_;
  SilentSources sources_{catalog_};
  std::deque<Reader> readers_;
  uint64_t index_ = 0;
  std::vector<Relief> reliefs_{Relief::none};
};

class ShortOfCpuBy : public ShortOfCpu, public testing::WithParamInterface<size_t> {};

TEST_P(ShortOfCpuBy, MostOfWhatFitsPlaysUnbrokenAndAllOfTheHighestPriority) {
  add_readers(GetParam() - 2);
  add_readers(2, 10);
  play(5s);
  for (const uint64_t frames : readers_.back().frames) EXPECT_EQ(frames, 5 * kFramesPerSecond);
  EXPECT_GE(play(20s), 85);
  for (const Reader& reader : readers_) {
    EXPECT_EQ(reader.told, reader.reached) << "each frame is delivered or shed, once";
    for (uint32_t slot = 0; slot < kCameras; ++slot) {
      EXPECT_GE(reader.reached.at(slot), index_ - (700ms / kPeriod)) << "well before it is due";
      EXPECT_TRUE(reader.priority == 0 || reader.frames.at(slot) == 20 * kFramesPerSecond);
    }
  }
  EXPECT_GT(store_.report().streams_left_out, 0);

  while (readers_.size() > 8) readers_.pop_front();
  play(1s);
  EXPECT_EQ(play(2s), 8 * kCameras);
  EXPECT_EQ(store_.overload().relief(), Relief::none);
}
INSTANTIATE_TEST_SUITE_P(Readers, ShortOfCpuBy, testing::Values(11, 13, 20));

TEST_F(ShortOfCpu, RepairThenRecordersThenBacklogsThenSavingWaitBeforeAnyCameraGoesButNoneStops) {
  add_readers(11);
  play(3s);
  using enum Relief;
  EXPECT_EQ(reliefs_, (std::vector{none, repair, history, backlogs, saving, cameras}));
  size_t turns = 0;
  for (int step = 0; step < 100; ++step) {
    play(kPeriod);
    turns += store_.overload().puts_off(Precedence::recorder) ? 0 : 1;
    EXPECT_FALSE(store_.overload().puts_off(Precedence::expiring));
  }
  EXPECT_GT(turns, 2);
  EXPECT_LT(turns, 20);
}

TEST_F(ShortOfCpu, AnOutputKeepsItsMostImportantCamera) {
  add_readers(20);
  readers_.back().ask(Want{.slot = kCameras - 1, .importance = 1});
  play(5s);
  EXPECT_EQ(readers_.back().shed.back(), 0);
  EXPECT_GT(readers_.back().shed.at(kCameras - 2), 0);
}

// Only a later entry lets an output name the frames that were shed.
TEST_F(ShortOfCpu, TheEndOfARunIsOnOfferThoughItsCameraIsLeftOut) {
  add_readers(20);
  play(5s);
  Reader& reader = readers_.back();
  ASSERT_GT(reader.shed.back(), 0);
  reader.offered = {};
  const ClusterTime time(100s + kPeriod * (index_ - 1));
  EntryHeader end{.run = kRun, .index = index_, .seq = index_, .bundle_time = time, .instant = time};
  end.kind = EntryKind::end;
  store_.hold(*store_.open_camera(std::to_string(kCameras - 1), Store::Use::writing).value(), {end, {}}, true, 0ns);
  reader.ask(Advance{.since = time - 300ms, .until = time + 1s, .in_time_below = 1000});
  EXPECT_EQ(reader.offered.back(), 1);
}

TEST_F(ShortOfCpu, ACameraThatIsLeftOutForLessThanItsFramesHaveToSpareLosesNone) {
  add_readers(13);
  while (store_.report().streams_left_out == 0) play(kPeriod);
  host_.speed = 4;
  play(1s);
  for (const Reader& reader : readers_) {
    EXPECT_EQ(std::ranges::max(reader.shed), 0);
    EXPECT_EQ(std::ranges::min(reader.told), index_);
  }
}

TEST_F(ShortOfCpu, AStallThatItCatchesUpOnCostsNoCamera) {
  add_readers(6);
  for (int stall = 0; stall < 5; ++stall) {
    host_.felt.backlog += 300ms;
    EXPECT_EQ(play(2s), 6 * kCameras);
  }
}

TEST_F(ShortOfCpu, StallsPutOffNeitherSavingNorARecorderThatIsInStep) {
  add_readers(5);
  play(1s);
  for (int step = 0; step < 500; ++step) {
    if (step % 50 < 15) host_.felt.backlog = std::max<Duration>(host_.felt.backlog, 120ms);
    play(kPeriod);
    ASSERT_FALSE(store_.overload().puts_off(Precedence::recorder, true)) << step;
  }
  EXPECT_EQ(reliefs_.back(), Relief::backlogs);
}

}  // namespace
}  // namespace framealign
