#include "node/store/serve/writer_session.h"

#include "store/store_fixture.h"

namespace framealign {
namespace {

struct AgentsLink : Link {
  void send(uint8_t type, ByteView body, Bytes /*payload*/) override {
    if (type != static_cast<uint8_t>(Receipt::kType)) return;
    const Receipt receipt = wire::decode<Receipt>(body).value_or(Receipt{});
    ++receipts;
    for (const auto& [slot, range] : receipt.saved) confirmed[slot].add(range);
  }
  size_t queued_bytes() const override { return 0; }
  const Identity& peer() const override { return identity; }
  std::string peer_address() const override { return "agent"; }

  Identity identity;
  int receipts = 0;
  std::map<uint32_t, RangeSet> confirmed;  // by slot
};

class GatheredFrames : public StoreTest {
 protected:
  GatheredFrames() { EXPECT_TRUE(take(Claim{0, "camera", kRun})); }

  template <class T>
  Result<> take(const T& body, Bytes payload = {}, bool another_follows = false) {
    const std::vector<std::byte> encoded = wire::encode(body);
    Message message{static_cast<uint8_t>(T::kType), encoded, std::move(payload), {}, another_follows};
    return session_.on_message(message);
  }

  Result<> take_frame(uint64_t index, bool another_follows, uint32_t slot = 0) {
    const Entry entry = make_entry(index, 100);
    return take(Put{slot, true, entry.header}, entry.payload, another_follows);
  }

  AgentsLink link_;
  View view_;
  Relays relays_{*process_, view_, "node"};
  NodeCatalog catalog_{*process_, process_->open(drive_), 0};
  WriterSession session_{*process_,
                         *store_,
                         relays_,
                         catalog_,
                         link_,
                         {.purpose = Purpose::publish, .name = "agent"},
                         [](const Put& /*put*/, MachineTime /*now*/) { return 0ns; }};
};

TEST_F(GatheredFrames, AreAllInTheStoreOnceTheLastHasCome) {
  for (uint64_t index = 0; index < 100; ++index) ASSERT_TRUE(take_frame(index, index < 99));
  for (uint64_t index = 0; index < 100; ++index) ASSERT_NE(camera_->index.find({kRun, index}), nullptr);
  world_.run_for(1s);
  EXPECT_EQ(link_.confirmed[0].ranges(), (std::vector<Range>{{kRun, 0, 100}}));
}

TEST_F(GatheredFrames, AreKeptThoughABadOneEndsTheLink) {
  ASSERT_TRUE(take_frame(0, true));
  EXPECT_FALSE(take_frame(1, true, 7));
  EXPECT_NE(camera_->index.find({kRun, 0}), nullptr);
  EXPECT_EQ(camera_->index.find({kRun, 1}), nullptr);
}

TEST_F(GatheredFrames, AreTakenBeforeTheirSlotIsReleased) {
  ASSERT_TRUE(take_frame(0, true));
  ASSERT_TRUE(take(Release{0}));
  EXPECT_NE(camera_->index.find({kRun, 0}), nullptr);
}

TEST_F(GatheredFrames, AreSavedThoughTheOneThatWasToFollowNeverComes) {
  ASSERT_TRUE(take_frame(0, true));
  world_.run_for(1s);
  EXPECT_EQ(link_.confirmed[0].size(), 1);
}

struct WaitingReader final : StoredCamera::Watcher {
  void on_entry(Position /*position*/, const Held& /*held*/, MachineTime /*now*/) override {}
  void on_dropped(Range /*range*/) override {}
  void on_presence() override {}
  bool in_a_hurry() const override { return true; }
};

TEST_F(GatheredFrames, GetAReceiptForEverySecondCommitOnceAgentsAreMany) {
  WaitingReader reader;  // so they are read as they come
  camera_->watchers = {&reader};
  camera_->watchers_at_end = 1;
  auto receipts_in_a_second = [&, index = uint64_t{0}]() mutable {
    link_.receipts = 0;
    for (int frame = 0; frame < 100; ++frame, world_.run_for(10ms)) EXPECT_TRUE(take_frame(index++, false));
    EXPECT_GE(link_.confirmed[0].size(), index - 6);
    return link_.receipts;
  };
  EXPECT_NEAR(receipts_in_a_second(), 50, 1);
  AgentsLink others_link;
  std::deque<WriterSession> others;
  while (others.size() < 130)
    others.emplace_back(*process_, *store_, relays_, catalog_, others_link, Hello{.purpose = Purpose::publish},
                        nullptr);
  EXPECT_NEAR(receipts_in_a_second(), 25, 1);
  SendScheduler::Flow in_haste(store_->wires().toward(link_), [] { return LinkFacts{}; }, [] {});
  in_haste.note_haste(true, process_->now());
  EXPECT_NEAR(receipts_in_a_second(), 50, 2);
  camera_->watchers.clear();
}

}  // namespace
}  // namespace framealign
