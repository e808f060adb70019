#include "playout/barrier/supply/feeds.h"

#include <gtest/gtest.h>

#include <climits>

#include "base/core/forwarding_host.h"
#include "testbed/world/world.h"

namespace framealign {
namespace {

constexpr RunId kRun = first_run_of(1);
constexpr FrameRate kRate{50, 1};
constexpr Duration kTimeToFetch = 1s;  // after a frame's instant
constexpr Duration kStep = 10ms;

// It says only what the test has it say, and notes what it is asked for.
struct ScriptedStore {
  template <class T>
  void say(const T& said) const {
    const std::vector<std::byte> body = wire::encode(said);
    Message message{static_cast<uint8_t>(T::kType), body, {}};
    reader->on_message(message);
  }
  void hold(uint64_t first, uint64_t end) const { say(Notices{.held = {{0, {kRun, first, end}}}, .link = figures}); }
  bool was_asked_for(uint64_t index) const { return asked.contains(Range::of({kRun, index})); }

  Link::Handler* reader = nullptr;
  SenderFigures figures;
  RangeSet asked;
  std::optional<int> looks_until_silent;  // at its link's facts. Until then, parts of a message have just come.
};

struct LinkToStore final : Link {
  explicit LinkToStore(ScriptedStore& store) : store(store) {}
  void send(uint8_t type, ByteView body, Bytes /*payload*/) override {
    if (type != static_cast<uint8_t>(Fetch::kType)) return;
    const Message message{type, body, {}};
    EXPECT_TRUE(wire::dispatch<Fetch>(message, [this](const Fetch& fetch) -> Result<> {
      store.asked.add(fetch.entries.range);
      return {};
    }));
  }
  size_t queued_bytes() const override { return 0; }
  LinkFacts facts() const override {
    const bool is_heard = store.looks_until_silent && --*store.looks_until_silent >= 0;
    return {.silence = is_heard ? 0ns : Duration::max()};
  }
  const Identity& peer() const override { return identity; }
  std::string peer_address() const override { return "store"; }

  ScriptedStore& store;
  Identity identity;
};

struct HostOfReader final : ForwardingHost {
  using ForwardingHost::ForwardingHost;
  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override {
    stores[to.host].reader = &handler;
    return std::make_unique<LinkToStore>(stores[to.host]);
  }

  std::map<std::string, ScriptedStore> stores;
};

// The source has a queue, and has only noticed entry 0, which no other store has. It never sends that.
class HoleBehindTheSource : public testing::Test, private Feeds::Observer {
 protected:
  HoleBehindTheSource() {
    world_.run_for(1s);
    began_ = host_.now();
    feed_.track.follow_from({kRun, 0}, instant_of(0));
    feeds_.activate(feed_);
    const std::string& first = feed_.supply.source()->address().host;
    for (auto& [name, store] : host_.stores) {
      store.say(Welcome{.name = Welcome::kRelay, .version = Hello{}.agreed_version()});
      (name == first ? source_ : other_) = &store;
    }
    source_->figures.queue = 900ms;
    source_->hold(0, 1);
  }

  static ClusterTime instant_of(uint64_t index) { return ClusterTime(100s) + kRate.period() * index; }

  void source_sends(uint64_t index) {
    EntryHeader header{kRun, index, index, instant_of(index), instant_of(index)};
    header.rate = kRate;
    feed_.supply.on_delivered(*feed_.supply.source(), header.position());
    feed_.track.accept({header}, std::nullopt);
  }

  void run_for(Duration span) {
    const auto needed_by = [this](ClusterTime instant) { return began_ + (instant - instant_of(0)) + kTimeToFetch; };
    for (Duration passed{}; passed < span; passed += kStep) {
      world_.run_for(kStep);
      other_->say(Notices{});  // so its link is known to have room
      feeds_.fetch_missing(host_.now(), needed_by);
    }
  }

  void on_entry(const Entry& /*entry*/) override {}
  void on_notices(const Notices& /*notices*/) override {}
  void on_store_up(ReaderLink& /*store*/) override {}

  sim::World world_;
  HostOfReader host_{world_.add_computer("output").start_process()};
  View view_;
  ReleaseRules rules_;
  Feeds feeds_{host_, {}, view_, rules_, {.relays = {{.first = {"a", 1}}, {.first = {"b", 1}}}}, *this};
  Feed& feed_ = feeds_.add({.camera = "camera"});
  MachineTime began_;
  ScriptedStore* source_ = nullptr;
  ScriptedStore* other_ = nullptr;
};

TEST_F(HoleBehindTheSource, ALaterFrameIsLeftToTheSourceOnlyUntilItIsNeeded) {
  source_sends(1);
  other_->hold(1, 3);
  run_for(kTimeToFetch / 2);
  EXPECT_TRUE(source_->was_asked_for(0));
  EXPECT_FALSE(other_->was_asked_for(2));
  run_for(kTimeToFetch / 2 + kRate.period());
  EXPECT_TRUE(other_->was_asked_for(2));
}

TEST_F(HoleBehindTheSource, ItDoesNotHoldBackACamerasFirstFrames) {
  other_->hold(1, 3);
  run_for(2 * kStep);
  EXPECT_FALSE(other_->was_asked_for(1));
  run_for(kTimeToFetch / 4);
  EXPECT_TRUE(other_->was_asked_for(1));
}

// One store, by each of two networks.
class TwinLinks : public testing::Test, private Feeds::Observer {
 protected:
  TwinLinks() {
    feed_.track.follow_from({kRun, 0}, ClusterTime(100s));
    feeds_.activate(feed_);
  }

  void welcome(const std::string& network) {
    host_.stores[network].say(Welcome{.name = Welcome::kRelay, .version = Hello{}.agreed_version()});
  }
  bool is_shaky(const std::string& network) {
    const ReaderLink* link = feed_.supply.source();
    return (link->address().host == network ? link : link->twin())->is_shaky(host_.now());
  }

  void on_entry(const Entry& /*entry*/) override {}
  void on_notices(const Notices& /*notices*/) override {}
  void on_store_up(ReaderLink& /*store*/) override {}

  sim::World world_;
  HostOfReader host_{world_.add_computer("output").start_process()};
  View view_;
  ReleaseRules rules_;
  Feeds feeds_{host_, {}, view_, rules_, {.relays = {{.first = {"a", 1}, .second = Address{"b", 1}}}}, *this};
  Feed& feed_ = feeds_.add({.camera = "camera"});
};

TEST_F(TwinLinks, HeavyLossNowOutweighsTheOtherNetworksEarlierOutage) {
  welcome("a");
  world_.run_for(7s);
  welcome("b");
  world_.run_for(5s);
  host_.stores["a"].say(Notices{.link = {.loss_ppm = 20'000}});
  EXPECT_FALSE(is_shaky("a"));
  EXPECT_TRUE(is_shaky("b"));
  host_.stores["a"].say(Notices{.link = {.loss_ppm = 200'000}});
  EXPECT_TRUE(is_shaky("a"));
  EXPECT_FALSE(is_shaky("b"));
}

// Three stores hold entry 0, and have all long owed an answer. The parameter is how soon one of them falls silent.
class StoreFallsSilent : public testing::TestWithParam<int>, private Feeds::Observer {
 protected:
  StoreFallsSilent() {
    world_.run_for(1s);
    feed_.track.follow_from({kRun, 0}, ClusterTime(100s));
    feeds_.activate(feed_);
    for (auto& [name, store] : host_.stores) {
      store.say(Welcome{.name = Welcome::kRelay, .version = Hello{}.agreed_version()});
      store.figures.train_rate = 1'000'000;
      store.looks_until_silent = INT_MAX;
      store.hold(0, 1);
    }
    feeds_.advance({}, host_.now());
    world_.run_for(200ms);
  }

  void on_entry(const Entry& /*entry*/) override {}
  void on_notices(const Notices& /*notices*/) override {}
  void on_store_up(ReaderLink& /*store*/) override {}

  sim::World world_;
  HostOfReader host_{world_.add_computer("output").start_process()};
  View view_;
  ReleaseRules rules_;
  FeedOptions options_{.relays = {{.first = {"a", 1}}, {.first = {"b", 1}}, {.first = {"c", 1}}}};
  Feeds feeds_{host_, {}, view_, rules_, options_, *this};
  Feed& feed_ = feeds_.add({.camera = "camera"});
};

// A real clock runs on within a turn, so a link's silence can reach its limit between any two looks.
TEST_P(StoreFallsSilent, WhileTheHoldersAreRanked) {
  host_.stores[feed_.supply.source()->address().host].looks_until_silent = GetParam();
  feeds_.fetch_missing(host_.now(), [this](ClusterTime /*instant*/) { return host_.now(); });
  EXPECT_EQ(std::ranges::count_if(host_.stores, [](const auto& each) { return each.second.was_asked_for(0); }), 1);
}

INSTANTIATE_TEST_SUITE_P(AfterSoManyLooks, StoreFallsSilent, testing::Range(0, 6));

}  // namespace
}  // namespace framealign
