#pragma once

#include <gmock/gmock.h>

#include "apps/verdicts/finish_inquiry.h"
#include "playout/copier/copier.h"
#include "playout/copier/memory_folder.h"
#include "show/rig.h"

namespace framealign::rig {

// Holds, the copier and `finish`, on three nodes in virtual time.
class HeldShow : public testing::Test, protected Rig {
 protected:
  struct Recorder {
    Recorder(Host& host, std::vector<Address> nodes, MemoryFolder& folder, std::vector<Term> terms, HoldId id)
        : reader(LedgerReader::open(host, {.name = "iso", .nodes = std::move(nodes)}, [] {}).value()),
          keeper(host, id, "iso"),
          copier(host, *reader, &keeper, folder, folder, {.terms = std::move(terms)}),
          checkpoints(host, 1s, [this] { EXPECT_TRUE(copier.checkpoint(false)); }) {}
    std::unique_ptr<LedgerReader> reader;
    HoldKeeper keeper;
    Copier copier;
    Ticker checkpoints;
  };

  std::vector<Address> nodes() const {
    return {seats[0].computer->address(), seats[1].computer->address(), seats[2].computer->address()};
  }
  void let_rings_grow_to(uint64_t bytes) {
    for (const Seat& seat : seats) seat.drive->size_limit = bytes;
  }
  void fill_disks_that_refuse() {
    for (size_t node = 0; node < seats.size(); ++node) {
      seats[node].when_full = WhenFull::refuse;
      restart_node(node);
    }
    start_recorder();
    start_cameras(12);
    machine_->spool.size_limit = uint64_t{4} << 30;
    world.run_for(5s);
    kill_recorder();
    world.run_for(50s);
    EXPECT_FALSE(seats[0].node->report().store.saving);
  }
  void start_cameras(int count) {
    machine_ = &on_air(add_machine("cam0"));
    for (int camera = 1; camera < count; ++camera) machine_->add_camera(fmt::format("cam{}", camera));
  }
  void stop_cameras() { machine_->stop_encoder(); }
  void start_recorder(HoldId id = 7) {
    truck_.restore_power();
    recorder_.emplace(truck_.start_process(), nodes(), folder_,
                      std::vector<Term>{{.cameras = "cam*", .since = from_, .start = start_}}, id);
  }
  void kill_recorder() {
    truck_.lose_power();
    recorder_.reset();
  }
  void restart_node(size_t index, bool wiped = false) {
    seats[index].computer->lose_power();
    if (wiped) seats[index].drive->contents() = {};
    seats[index].computer->restore_power();
    start_node(index);
  }
  void wait_until_ready() {
    const auto is_ready = [](const Seat& seat) { return seat.node->report().ready; };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(seats, is_ready); }, 3min));
  }

  FinishVerdict finish(FinishTerms terms = {}, Duration patience = 20s) {
    FinishInquiry inquiry(desk_.start_process(), nodes(), std::move(terms));
    world.run_until([&] { return inquiry.verdict().safety >= Safety::incomplete; }, patience);
    FinishVerdict verdict = inquiry.verdict();
    if (verdict.safety != Safety::incomplete) inquiry.publish_closures();
    EXPECT_TRUE(world.run_until([&] { return inquiry.closures_are_kept(); }, 3s));
    return verdict;
  }
  size_t saved_but_not_recorded() const {
    std::set<Position> lacked(machine_->saved.begin(), machine_->saved.end());
    if (!folder_.files().contains("cam0")) return lacked.size();
    for (const auto& frame : folder_.files().at("cam0")) lacked.erase(frame.handed.entry.header.position());
    return lacked.size();
  }
  std::vector<HoldStanding> standings(size_t node = 0) const { return seats[node].node->report().holds; }

  ClusterTime from_{1ns};
  Occasion start_;
  Machine* machine_ = nullptr;
  sim::Computer& truck_ = world.add_computer("truck");
  sim::Computer& desk_ = world.add_computer("desk");
  MemoryFolder folder_;
  std::optional<Recorder> recorder_;
};

}  // namespace framealign::rig
