#pragma once

#include <map>

#include "playout/ledger/ledger_reader.h"
#include "show/encoder.h"

namespace framealign::rig {

// A process with a ledger reader.
class Reading {
 public:
  Reading(Rig& rig, const std::string& name, Identity key = {})
      : Reading(rig, rig.world.add_computer(name), std::move(key)) {}
  Reading(Rig& rig, sim::Computer& on, Identity key = {}) : computer(on), world_(rig.world) {
    const std::string& name = on.name();
    LedgerOptions options{name};
    for (const Rig::Seat& seat : rig.seats) options.nodes.push_back(seat.computer->address());
    reader =
        LedgerReader::open(computer.start_process(name, std::move(key)), options, [this] { note_standings(); }).value();
    invariant(world_.run_until([this] { return reader->now().has_value(); }, 10s));
  }

  ClusterTime now() const { return reader->now().value_or(ClockReading{}).estimate; }
  const Listing& listing() const { return reader->listing(); }

  const Listing& list(LedgerQuery query) {
    reader->list(std::move(query));
    invariant(world_.run_until([this] { return listing().ready; }, 10s));
    return listing();
  }

  std::vector<Entry> fetch(const std::string& camera, Range entries) {
    std::optional<std::vector<Entry>> got;
    reader->fetch(camera, entries, [&](std::vector<Entry> fetched) { got = std::move(fetched); });
    invariant(world_.run_until([&] { return got.has_value(); }, 1min));
    return std::move(got).value_or(std::vector<Entry>{});
  }

  std::optional<Standing> standing_of(const std::string& camera, Position position) const {
    const auto run = listing().runs.find({camera, position.run});
    const Stretch* stretch = run == listing().runs.end() ? nullptr : run->second.stretch_at(position.index);
    return stretch == nullptr ? std::nullopt : std::optional(stretch->standing);
  }

  sim::Computer& computer;
  std::unique_ptr<LedgerReader> reader;
  std::set<Standing> ever_said;

 private:
  void note_standings() {
    for (const auto& [key, run] : listing().runs) {
      for (const Stretch& stretch : run.stretches) ever_said.insert(stretch.standing);
    }
  }

  sim::World& world_;
};

}  // namespace framealign::rig
