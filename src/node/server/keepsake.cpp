#include "node/server/keepsake.h"

#include <algorithm>

#include "cluster/conductor/seats.h"
#include "time/clock/day_map.h"
#include "time/clock/era_change.h"

namespace framealign {
namespace {

Facts copy_of(const Facts& facts) {
  return {.day = facts.day,
          .cluster = facts.cluster,
          .day_lines = facts.day_lines,
          .skips = facts.skips,
          .members = facts.members,
          .members_as_of = facts.members_as_of,
          .succession = facts.succession,
          .replaced_seats = facts.replaced_seats,
          .enrolment = {.charter = facts.enrolment.charter},
          .racks = facts.racks,
          .history = facts.history};
}

ClusterTime start_of_last_era(const Facts& facts) {
  return facts.day_lines.empty() ? ClusterTime{} : facts.day_lines.back().start;
}

// Whoever wipes the nodes and names other seats means another cluster.
bool is_of_these_seats(const Facts& kept, const std::vector<Member>& seats) {
  const auto is_a_holder = [&](const Member& seat) {
    return std::ranges::count(kept.enrolment.charter.seats, seat.name) > 0;
  };
  return kept.succession.settings_hash == conductor::Seats(seats, {}).settings_hash() ||
         (kept.enrolment.charter.seats.size() == seats.size() && std::ranges::all_of(seats, is_a_holder));
}

void recall_time(Facts& facts, const Facts& kept) {
  DayMap day = merged({facts.day, facts.day_lines}, {kept.day, kept.day_lines});
  facts.day = std::move(day.segments);
  facts.day_lines = std::move(day.lines);
  merge_skips(facts.skips, kept.skips);
}

void recall_members(Facts& facts, const Facts& kept, uint64_t new_disk) {
  std::tie(facts.members, facts.racks, facts.members_as_of) = std::tie(kept.members, kept.racks, kept.members_as_of);
  std::tie(facts.succession, facts.replaced_seats) = std::tie(kept.succession, kept.replaced_seats);
  // The copy may be old too, so the disk must be admitted again.
  facts.enrolment = {.disk = new_disk, .charter = kept.enrolment.charter};
  // It knows who holds the seats, so a member with none need not be there for an election.
  conductor::Charter& charter = facts.enrolment.charter;
  std::erase_if(charter.disks, [&](const conductor::AdmittedDisk& disk) {
    return std::ranges::count(charter.seats, disk.member) == 0;
  });
}

}  // namespace

Keepsake::Keepsake(Host& host, Disk& disk, LastingFacts& facts, const std::vector<Member>& seats)
    : host_(host), disk_(disk), facts_(facts) {
  const Result<Facts> kept = disk.side_file(SideFile::facts).and_then(facts_in);
  if (!kept) host.log(Severity::warning, "this node's keepsake cannot be read, so it is written afresh");
  if (!kept || kept->cluster != facts.get().cluster) return;
  written_ = wire::encode(*kept);
  const bool lacks_an_era = start_of_last_era(*kept) > start_of_last_era(facts.get());
  const bool lacks_a_charter =
      kept->enrolment.charter.version > facts.get().enrolment.charter.version && is_of_these_seats(*kept, seats);
  if (!lacks_an_era && !lacks_a_charter) return;
  host.count("node_recalled_its_keepsake");
  host.log(Severity::warning, "this node's disk is empty or older than its keepsake, so it may have lost frames");
  facts.change([&](Facts& changed) {
    recall_time(changed, *kept);
    if (lacks_a_charter) recall_members(changed, *kept, host.random() | 1);
    changed.history = kept->history;
    changed.has_lost_its_history |= !facts.were_damaged();
  });
}

// It follows the disk, so that a crash never makes that look rolled back.
void Keepsake::maintain() {
  if (writing_ || facts_.get().has_lost_its_history) return;
  std::vector<std::byte> body = wire::encode(copy_of(facts_.get()));
  if (body == written_ || !facts_.are_saved()) return;
  writing_ = true;
  Bytes file = file_of_facts(body);
  auto finish = [this, body = std::move(body)](const Result<>& written) {
    writing_ = false;
    if (written) written_ = body;
    if (!std::exchange(failing_, !written) && !written)
      host_.log(Severity::warning, fmt::format("cannot write this node's keepsake: {}", written.error()));
  };
  disk_.replace_side_file(SideFile::facts, std::move(file), lifetime_.guard(std::move(finish)));
}

}  // namespace framealign
