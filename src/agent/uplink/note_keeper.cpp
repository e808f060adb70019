#include "agent/uplink/note_keeper.h"

#include <algorithm>

#include "agent/uplink/timing.h"
#include "time/clock/time_of_day.h"

namespace framealign {

namespace {

using Steps = std::chrono::duration<int64_t, std::ratio<1, 2>>;

}  // namespace

void NoteKeeper::maintain(Spool& spool, bool has_listed_the_spool) {
  inherit(spool, has_listed_the_spool);
  note_time_of_day(spool.inheritance());
  NoteFile* file = spool.note_file();
  if (file == nullptr || !file->can_write() || host_.now() < next_note_) return;
  next_note_ = host_.now() + AgentNote::kInterval - uplink::kTick / 2;
  file->write(compose(spool));
}

void NoteKeeper::write_last(Spool& spool, bool nodes_hear_a_goodbye) {
  next_note_ = MachineTime::max();
  if (spool.note_file() == nullptr) return;
  AgentNote note = compose(spool);
  note.has_stopped = true;
  if (nodes_hear_a_goodbye) note.holds.clear();
  spool.note_file()->write(std::move(note));
}

void NoteKeeper::inherit(Spool& spool, bool has_listed_the_spool) {
  if (const std::optional<Occasion> ahead = spool.inheritance().take_time_ahead()) {
    clock_.note_used(ahead->era, ahead->time);
    reached_ = *ahead;
  }
  const std::optional<Spool::Cluster>& cluster = spool.cluster();
  if (!cluster) return;
  for (AgentNote& note : spool.inheritance().take_notes(cluster->identity, cluster->former)) {
    std::ranges::move(note.runs, std::back_inserter(unlisted_));
    eras_.inherit(note.era_starts);
    announcer_.inherit_holds({std::move(note.holds)});
  }
  if (has_listed_the_spool) book_.inherit(std::exchange(unlisted_, {}));
}

void NoteKeeper::note_time_of_day(Inheritance& inheritance) const {
  const std::optional<ClockReading> reading = clock_.at(host_.now());
  if (!reading || !reading->certified || reading->era > view_.era) return;
  if (const auto day = time_of_day(view_, reading->estimate, reading->era)) inheritance.note_clusters_day(*day);
}

AgentNote NoteKeeper::compose(Spool& spool) {
  const MachineTime now = host_.now();
  AgentNote note = spool.inheritance().begin_note();
  const std::vector<SourceId>& listed = spool.lineage()->predecessors().sources;
  std::erase_if(note.last_words, [&](const LastWord& word) { return std::ranges::count(listed, word.source) == 0; });
  // In steps, so that an idle agent seldom writes.
  note.last_words.push_back(announcer_.last_word_by(std::chrono::floor<Steps>(now) + AgentNote::kHoldsFor));
  const std::optional<Spool::Cluster>& cluster = spool.cluster();
  if (!cluster) return note;
  if (const std::optional<ClockReading> reading = clock_.at(now); reading && reading->certified)
    reached_ = {reading->era, std::chrono::floor<std::chrono::seconds>(reading->estimate)};
  note.cluster = cluster->identity;
  note.reached = reached_;
  note.era_starts = eras_.seen();
  note.runs = unlisted_;
  std::ranges::move(book_.acknowledged(AgentNote::kMostSavedRuns), std::back_inserter(note.runs));
  note.holds = announcer_.open_holds().holds;
  return note;
}

}  // namespace framealign
