#pragma once

#include <optional>
#include <vector>

#include "agent/uplink/agent_note.h"

namespace framealign {

// What the notes of earlier agents tell this one.
class Inheritance {
 public:
  Inheritance(Host& host, uint64_t destination) : host_(host), destination_(destination) {}

  // With no proof, this agent never closes the note's writer.
  void add(AgentNote note, ProofOfEnd proof);
  // The same for one that left no note, as those of earlier releases did not.
  void add_without_note(SourceId writer, ProofOfEnd proof);
  void add_unknown(const std::vector<LastWord>& last_words);  // those of sources that no note has told of
  const std::vector<LastWord>& last_words() const { return last_words_; }
  // Whether such a writer has had the time to tell the nodes more than its note allows.
  bool has_waited_for_rivals() const { return host_.now() >= rivals_speak_by_; }
  // How far the machine's time of day has been set forward since the last note. Zero if it has rebooted.
  Duration day_was_set_by() const { return day_at_boot_ ? day_at_boot() - *day_at_boot_ : 0ns; }
  // The cluster's time of day, if this agent or an earlier one has had it since the machine booted.
  std::optional<WallTime> clusters_day_at(MachineTime time) const;
  void note_clusters_day(WallTime now);
  // The time that this agent's cluster had reached, if one that began afresh from the time of day would be behind it.
  std::optional<Occasion> take_time_ahead() { return std::exchange(time_ahead_, std::nullopt); }
  // Those that are of this cluster, under any of its identities. The rest are dropped.
  std::vector<AgentNote> take_notes(uint64_t cluster, const std::vector<uint64_t>& former);

  // For this agent to add to. It has all that must be passed on.
  AgentNote begin_note() const;

 private:
  Duration day_at_boot() const;
  void wait_for_rivals(Duration until_they_are_past_us);

  Host& host_;
  uint64_t destination_;
  MachineTime began_ = host_.now();
  MachineTime rivals_speak_by_ = began_;
  std::vector<AgentNote> untaken_;
  std::vector<LastWord> last_words_;
  std::optional<Duration> day_at_boot_;
  Duration clusters_day_at_boot_{};  // as in a note
  std::optional<Occasion> time_ahead_;
};

}  // namespace framealign
