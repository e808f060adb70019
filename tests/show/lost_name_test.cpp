// What a store tells an agent that loses a camera's name, or cannot have one.
#include <gmock/gmock.h>

#include "base/core/limits.h"
#include "base/wire/store_messages.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

// An agent's link to one store.
class Claimant : public Link::Handler {
 public:
  Claimant(Rig& rig, const std::string& name, const Identity& key = {}, Hello hello = {.purpose = Purpose::publish})
      : link(rig.world.add_computer(name).start_process(name, key).connect(rig.seats[0].computer->address(), *this)) {
    hello.name = name;
    hello.instance = hash_of(bytes_of(name));
    wire::send(*link, hello);
  }

  std::unique_ptr<Link> link;
  std::vector<ClaimVerdict> verdicts;

 private:
  void on_message(Message& message) override {
    if (message.type == static_cast<uint8_t>(ClaimAnswer::kType))
      verdicts.push_back(wire::decode<ClaimAnswer>(message.body).value_or(ClaimAnswer{}).verdict);
  }
  void on_closed(const std::string& reason) override { ADD_FAILURE() << reason; }
};

class CameraNames : public testing::Test, public Rig {
 protected:
  CameraNames() { world.run_for(5s); }

  // Returns how many were granted.
  size_t claim_many(size_t count, const Identity& key) {
    constexpr uint32_t kEach = 4096;
    size_t granted = 0;
    for (size_t first = 0; first < count; first += kEach) {
      Claimant& guest = guests.emplace_back(*this, fmt::format("guest-{}", first), key);
      for (uint32_t slot = 0; slot < kEach; ++slot)
        wire::send(*guest.link, Claim{slot, fmt::format("red-{}", first + slot)});
      world.run_until([&] { return guest.verdicts.size() == kEach; }, 1s);
      granted += static_cast<size_t>(std::ranges::count(guest.verdicts, ClaimVerdict::granted));
    }
    return granted;
  }

  std::deque<Claimant> guests;
};

TEST_F(CameraNames, AnAgentWhoseLinkOutlastsItsStallIsToldThatASpareHasItsName) {
  Claimant stalled(*this, "stalled");
  wire::send(*stalled.link, Claim{0, "stage", first_run_of(1)});
  world.run_for(2500ms);
  Claimant spare(*this, "spare");
  wire::send(*spare.link, Claim{0, "stage"});
  world.run_for(100ms);
  EXPECT_THAT(stalled.verdicts, testing::ElementsAre(ClaimVerdict::granted)) << "the spare has only asked";
  wire::send(*spare.link, Claim{0, "stage", first_run_of(2)});
  world.run_for(200ms);
  EXPECT_THAT(stalled.verdicts, testing::ElementsAre(ClaimVerdict::granted, ClaimVerdict::superseded));
  EXPECT_THAT(spare.verdicts, testing::ElementsAre(ClaimVerdict::granted, ClaimVerdict::granted));
}

TEST_F(CameraNames, OneThatAStandbyHasDisplacedIsToldOnlyToStandByIfItKnowsTheWord) {
  for (const auto& [version, word] :
       {std::pair(kNewestVersion, ClaimVerdict::stand_by), std::pair(kOldestVersion, ClaimVerdict::superseded)}) {
    const std::string camera = fmt::format("stage-{}", version);
    Claimant& first = guests.emplace_back(*this, camera + "-first", Identity{},
                                          Hello{.purpose = Purpose::publish, .newest_version = version});
    wire::send(*first.link, Claim{0, camera, first_run_of(1)});
    world.run_for(100ms);
    Claimant& standby = guests.emplace_back(*this, camera + "-standby");
    wire::send(*standby.link, Claim{.camera = camera, .standby = true});
    wire::send(*standby.link, Claim{.camera = camera, .run = first_run_of(2), .standby = true});
    world.run_for(200ms);
    EXPECT_THAT(first.verdicts, testing::ElementsAre(ClaimVerdict::granted, word));
  }
}

TEST_F(CameraNames, ANodeOfProtocol2MayPadItsLinkAndMirrorAFrameWhichIsNotSaved) {
  Claimant holder(*this, "holder", {}, {.purpose = Purpose::repair, .newest_version = kOldestVersion});
  const Bytes payload = Bytes::copy_of(bytes_of("frame"));
  const ClusterTime now = seats[0].node->cluster_now().value().estimate;
  const EntryHeader header{.run = first_run_of(1), .bundle_time = now, .instant = now, .hash = hash_of(payload.view())};
  wire::send(*holder.link, Claim{0, "stage"});
  wire::send(*holder.link, Padding{}, payload);
  const auto written = [&] { return seats[0].node->report().store.written_bytes; };
  const uint64_t before = written();
  wire::send(*holder.link, Put{.live = true, .header = header}, payload);
  world.run_for(200ms);
  EXPECT_EQ(written(), before);
  wire::send(*holder.link, Put{.live = false, .header = header}, payload);
  world.run_for(200ms);
  EXPECT_GT(written(), before);
}

TEST_F(CameraNames, AKeyForSomeCamerasHoldsAtMostHalfOfThem) {
  const Identity key{.key_name = "guest", .role = Role::agent, .cameras = {"red-*"}, .key_id = {std::byte{1}}};
  EXPECT_EQ(claim_many(kMaxCamerasPerNode, key), kMaxCamerasPerNode / 2);
  Claimant other(*this, "other");
  wire::send(*other.link, Claim{0, "stage"});
  world.run_for(100ms);
  EXPECT_THAT(other.verdicts, testing::ElementsAre(ClaimVerdict::granted));
}

TEST_F(CameraNames, OnePastTheLimitIsRefusedAloneUntilUnusedOnesAreForgotten) {
  ASSERT_EQ(claim_many(kMaxCamerasPerNode, {}), kMaxCamerasPerNode);
  Claimant other(*this, "other");
  wire::send(*other.link, Claim{0, "stage", first_run_of(1)});
  wire::send(*other.link, Put{.slot = 0});
  wire::send(*other.link, Expect{.slot = 0});
  world.run_for(100ms);
  guests.clear();
  world.run_for(500ms);
  wire::send(*other.link, Claim{0, "stage", first_run_of(1)});
  world.run_for(100ms);
  EXPECT_THAT(other.verdicts, testing::ElementsAre(ClaimVerdict::forbidden, ClaimVerdict::granted));
}

}  // namespace
}  // namespace framealign::rig
