#pragma once

#include "agent/uplink/announcer.h"
#include "agent/uplink/era_witness.h"
#include "agent/uplink/spool.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// Passes on what earlier agents noted, and keeps this agent's own note current. No frame waits for either.
class NoteKeeper {
 public:
  NoteKeeper(Host& host, const View& view, ClusterClock& clock, RunBook& book, Announcer& announcer, EraWitness& eras)
      : host_(host), view_(view), clock_(clock), book_(book), announcer_(announcer), eras_(eras) {}

  void maintain(Spool& spool, bool has_listed_the_spool);  // each tick
  // Once the agent takes no more frames, and has none that is only in its memory.
  // Holds that end after a goodbye would stay open in the note, so it keeps them only if no node can have been told.
  void write_last(Spool& spool, bool nodes_hear_a_goodbye);

 private:
  void inherit(Spool& spool, bool has_listed_the_spool);
  void note_time_of_day(Inheritance& inheritance) const;
  AgentNote compose(Spool& spool);

  Host& host_;
  const View& view_;
  ClusterClock& clock_;
  RunBook& book_;
  Announcer& announcer_;
  EraWitness& eras_;
  std::vector<ManifestRun> unlisted_;  // until the spool's own word on them is in the book
  Occasion reached_;
  MachineTime next_note_;
};

}  // namespace framealign
