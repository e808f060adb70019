#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "archive/made_archive.h"
#include "archive/memory_store.h"
#include "ledger/reading.h"
#include "playout/archive/archive_server.h"
#include "playout/archive/archive_writer.h"
#include "playout/copier/copier.h"
#include "playout/copier/memory_folder.h"
#include "time/clock/time_of_day.h"

namespace framealign::rig {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A recorder with an archive, of a camera that turns the rings in some tens of seconds.
class ServedArchives : public testing::Test {
 protected:
  ServedArchives() {
    for (const Rig::Seat& seat : rig.seats) seat.drive->size_limit = seat.drive->size();
    machine.frame_bytes = 400'000;
    take.begin_take();
    rig.world.run_for(6s);
    take.end_take();
    rig.world.run_for(5s);
  }

  void serve(bool alone = false) {
    ArchiveServerOptions options{.listen = recorder.computer.address()};
    if (!alone) options.nodes = {rig.seats[0].computer->address()};
    const Offload slow_disk = [this](const auto& work) {
      reads.push_back(host.make_timer([work] { work()(); }));
      reads.back()->set(host.now() + read_time);
    };
    server.reset();
    server = ArchiveServer::start(host, Archive::open(store, on_damage).value(), slow_disk, options).value();
    rig.world.run_for(1s);
  }

  void turn_the_rings() {
    const auto is_overwritten = [this](const Rig::Seat& seat) {
      return seat.node->report().store.oldest > start + 30s || seat.node->report().store.oldest == ClusterTime{};
    };
    for (const char* other : {"b", "c", "d"}) machine.add_camera(other);
    while (!std::ranges::all_of(rig.seats, is_overwritten)) rig.world.run_for(5s);
  }

  void end_the_show() {
    checkpoints.reset();
    copier.reset();
    machine.stop_encoder();
    machine.kill_agent();
    for (Rig::Seat& seat : rig.seats) {
      seat.node.reset();
      seat.computer->lose_power();
    }
  }

  void wipe_the_nodes() {
    for (Rig::Seat& seat : rig.seats) {
      if (std::exchange(seat.node, nullptr)) seat.computer->lose_power();
    }
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
      rig.seats[seat].drive = &rig.seats[seat].computer->add_drive(kMinRingBytes);
      rig.start_node(seat);
    }
    rig.world.run_for(15s);
  }

  Viewer& replay(std::vector<Address> nodes = {}) {
    return rig.add_viewer(
        {.nodes = std::move(nodes), .cameras = {"take"}, .mode = OutputMode::complete, .start = start});
  }

  Fates fates_of_a_replay(std::vector<Address> nodes = {}) {
    const Viewer& viewer = replay(std::move(nodes));
    rig.world.run_for(3s + (100 * read_time));
    return {viewer.groups, take.taken};
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  Encoder take{machine, "take", {.b_frames = 2}};
  Reading recorder{rig, "recorder"};
  const ClusterTime start = recorder.now() - 200ms;
  Host& host = recorder.computer.start_process("archive");
  std::vector<std::string> damage;
  archive::OnDamage on_damage = [this](const std::string& sentence) { damage.push_back(sentence); };
  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
  std::unique_ptr<ArchiveWriter> writer = ArchiveWriter::open(*store, 7, on_damage).value();
  MemoryFolder files;
  ArchivingSink sink{*writer, *recorder.reader, files};
  std::unique_ptr<Copier> copier =
      std::make_unique<Copier>(host, *recorder.reader, nullptr, files, sink, CopierOptions{{{"take", start}}});
  std::unique_ptr<Ticker> checkpoints =
      std::make_unique<Ticker>(host, 1s, [this] { EXPECT_TRUE(copier->checkpoint(false)); });
  Duration read_time = 10ms;
  std::deque<std::unique_ptr<Timer>> reads;
  std::unique_ptr<ArchiveServer> server;
};

TEST_F(ServedArchives, AReplayGetsWhatTheRingsHaveOverwritten) {
  turn_the_rings();
  ASSERT_EQ(fates_of_a_replay().released, 0);
  serve();
  EXPECT_EQ(fates_of_a_replay().released, take.taken.size());
}

TEST_F(ServedArchives, ASlowArchiveIsWaitedFor) {
  turn_the_rings();
  serve();
  read_time = 1200ms;
  EXPECT_EQ(fates_of_a_replay().released, take.taken.size());
}

TEST_F(ServedArchives, AReplayRunsOnFromTheArchiveIntoTheRings) {
  serve();
  take.begin_take();
  turn_the_rings();
  checkpoints.reset();
  rig.world.run_for(3s);
  take.end_take();
  const Fates fates = fates_of_a_replay();
  EXPECT_EQ(fates.released, take.taken.size());
  EXPECT_EQ(fates.repeated, 0);
}

TEST_F(ServedArchives, ARestartOfItsServerCostsAReplayNothing) {
  turn_the_rings();
  read_time = 200ms;
  serve();
  const Viewer& viewer = replay();
  ASSERT_TRUE(rig.world.run_until([&] { return viewer.frames() > 0; }, 10s));
  server.reset();
  rig.world.run_for(5s);
  ASSERT_LT(viewer.frames(), take.taken.size());
  serve();
  rig.world.run_for(20s);
  EXPECT_EQ(Fates(viewer.groups, take.taken).released, take.taken.size());
}

TEST_F(ServedArchives, OneThatHasDiedIsNamedAndHoldsUpNobody) {
  serve();
  server.reset();
  EXPECT_EQ(fates_of_a_replay().released, take.taken.size());
  Reading reading(rig, "reader");
  EXPECT_THAT(reading.list({{"take"}}).silent_archives, ElementsAre("archive"));
  serve();
  server->withdraw();
  rig.world.run_for(100ms);
  server.reset();
  rig.world.run_for(1s);
  EXPECT_THAT(reading.listing().silent_archives, IsEmpty());
}

TEST_F(ServedArchives, AClusterThatHasForgottenEverythingReplaysFromItWithTheTimeOfDay) {
  const std::optional<WallTime> day = time_of_day(recorder.reader->view(), start);
  end_the_show();
  wipe_the_nodes();
  serve();
  EXPECT_EQ(fates_of_a_replay().released, take.taken.size());
  Reading reading(rig, "reader");
  reading.list({{"take"}, start});
  EXPECT_EQ(time_of_day(reading.reader->view(), start), day);
}

TEST_F(ServedArchives, WhatAMachineThatTheNodesHaveForgottenMayHaveIsNotCalledLost) {
  take.begin_take();
  rig.world.run_for(4s);
  machine.computer.cut_off();
  rig.world.run_for(4s);
  checkpoints.reset();
  copier.reset();
  wipe_the_nodes();
  serve();
  Reading reading(rig, "reader");
  reading.list({{"take"}, start});
  rig.world.run_for(2s);
  EXPECT_EQ(reading.standing_of("take", take.taken.back()), Standing::unavailable);
  EXPECT_FALSE(reading.ever_said.contains(Standing::lost));

  const Viewer& viewer = replay();
  rig.world.run_for(8s);
  EXPECT_GT(viewer.groups.back().instant, start + 30s) << "nobody knows of that machine, so a replay does not wait";
  EXPECT_EQ(viewer.mentions(take.taken.front()), 1);

  take.end_take();
  machine.computer.heal();
  rig.world.run_for(20s);
  EXPECT_EQ(reading.standing_of("take", take.taken.back()), Standing::held);
}

TEST_F(ServedArchives, WhatDiedWithAnAgentThatWasSucceededIsStillLost) {
  take.begin_take();
  rig.world.run_for(4s);
  take.hang();
  machine.kill_agent();
  machine.start_agent();
  rig.world.run_for(8s);
  ASSERT_EQ(recorder.standing_of("take", {take.taken.back().run, 100'000}), Standing::lost);
  end_the_show();
  wipe_the_nodes();
  serve();
  Reading reading(rig, "reader");
  reading.list({{"take"}, start});
  rig.world.run_for(2s);
  EXPECT_EQ(reading.standing_of("take", {take.taken.back().run, 100'000}), Standing::lost);
}

TEST_F(ServedArchives, ItKeepsNoSecretAndTellsAKeyOfNoOtherCamera) {
  constexpr SourceId kSource = 99;
  Catalog catalog;
  ASSERT_TRUE(catalog.merge(record_of(Manifest{.source = kSource,
                                               .version = 1,
                                               .machine = "guest",
                                               .runs = {{.camera = made::camera(0), .run = made::kRun}},
                                               .key_cameras = {made::camera(0), "private"},
                                               .spool_secret = 1234})));
  writer->add(made::camera(0), made::entry(0, 0));
  ASSERT_TRUE(writer->commit(0, {}, catalog));
  const std::shared_ptr<const Archive::Snapshot> written = Archive::open(store, on_damage).value()->snapshot();
  for (const CatalogRecord& record : written->context.manifests)
    EXPECT_EQ(body_of<Manifest>(record).value_or(Manifest{.spool_secret = 1}).spool_secret, 0);

  serve();
  Reading guest(rig, "guest", {"guest", Role::output, {made::camera(0)}});
  guest.list({{made::camera(0)}});
  rig.world.run_for(1s);
  EXPECT_THAT(guest.reader->catalog().sources().at(kSource).manifest.key_cameras, ElementsAre(made::camera(0)));
}

TEST_F(ServedArchives, ItStandsAloneAndDamageCostsOnlyItsOwnFrame) {
  end_the_show();
  serve(true);
  EXPECT_EQ(fates_of_a_replay({recorder.computer.address()}).released, take.taken.size());
  store->objects.at("0000/0000002.frames").back() ^= std::byte{1};
  serve(true);
  const Viewer& viewer = rig.add_viewer({.nodes = {recorder.computer.address()},
                                         .cameras = {"take"},
                                         .mode = OutputMode::complete,
                                         .start = start,
                                         .keep_unaligned = true});
  rig.world.run_for(5s);
  const Fates fates(viewer.groups, take.taken);
  EXPECT_EQ(fates.only_named, 1);
  EXPECT_EQ(fates.released + fates.unaligned, take.taken.size() - 1);
  EXPECT_THAT(fates.reasons, testing::Contains(GapReason::lost));
  EXPECT_THAT(damage, ElementsAre(testing::HasSubstr("0000002.frames is damaged")));
}

TEST_F(ServedArchives, ItListsForADelayedKeyOnlyWhatThatMayHave) {
  serve();
  take.begin_take();
  Reading delayed(rig, "delayed", {.role = Role::output, .least_delay = 20s});
  delayed.list({{"take"}, delayed.now()});
  rig.world.run_for(25s);
  const RunId run = take.taken.back().run;
  const Stretch held = delayed.listing().runs.at({"take", run}).stretches.front();
  EXPECT_EQ(held.standing, Standing::held);
  EXPECT_LT(held.latest, delayed.now() - 20s);
  const Range all{run, held.first, held.end};
  EXPECT_EQ(delayed.fetch("take", all).size(), all.size());
}

TEST_F(ServedArchives, AKeyGetsFromItOnlyItsOwnCamerasAndNothingTooYoung) {
  turn_the_rings();
  serve();
  const Range some{take.taken.front().run, 0, 10};
  Reading other(rig, "other", {"other", Role::output, {"camera"}});
  EXPECT_THAT(other.list({{"t*"}}).runs, IsEmpty());
  EXPECT_THAT(other.listing().known_cameras, ElementsAre("camera"));
  Caller& caller = rig.call_node({.purpose = Purpose::read, .name = "live"}, recorder.computer.address());

  Reading delayed(rig, "delayed", {.role = Role::output, .least_delay = other.now() - start + 20s});
  delayed.list({{"take"}});
  EXPECT_EQ(delayed.standing_of("take", some.start()), Standing::pending);
  EXPECT_THAT(delayed.fetch("take", some), IsEmpty());
  rig.world.run_for(25s);
  EXPECT_EQ(delayed.fetch("take", some).size(), some.size());
  EXPECT_EQ(caller.goodbye, "an archive has no live frames");
}

}  // namespace
}  // namespace framealign::rig
