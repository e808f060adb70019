#pragma once

#include <map>

#include "playout/ledger/listing.h"

namespace framealign {

// Times that are this close name one exposure, since clients round them and beats are revised.
inline constexpr Duration kSameExposure = 400us;

// The time that lies `span` after this one, or before it, counting only time that really passed.
ClusterTime advanced(const View& view, ClusterTime time, Duration span);

// Some seconds of one track, which can be read from any moment and in either direction.
class Tape {
 public:
  // Frames of these times exist, or did, but cannot be had.
  struct Hole {
    Range entries;
    ClusterTime from{};
    ClusterTime to{};
    Standing standing = Standing::lost;
    bool may_be_archived = false;  // by an archive that does not answer
    bool operator==(const Hole&) const = default;
  };

  explicit Tape(std::string track) : track_(std::move(track)) {}

  void note_run(RunId run, const ListedRun& listed);
  void add(Entry entry);
  void cover(ClusterTime from, ClusterTime through, const std::vector<Hole>& holes);  // next to what it covers
  void forget_before(ClusterTime time, int keyframes_kept);
  void forget_after(ClusterTime time);

  const std::string& track() const { return track_; }
  // It has every frame that there is to be had between these, and those back to the keyframe before.
  ClusterTime from() const { return from_; }
  ClusterTime through() const { return through_; }
  bool is_blank() const { return from_ == ClusterTime::max(); }
  bool covers(ClusterTime time) const { return from_ <= time && time <= through_; }

  // Each of these may be null. Where runs overlap, the one on air counts, and of two on air the later.
  const Entry* find(Position position) const;
  const Entry* frame_at(ClusterTime time) const;  // the last that was captured by then
  const Entry* frame_after(ClusterTime time) const;
  const Entry* decoded_before(const Entry& frame) const;  // which may be of the run that this one carries on
  bool may_have_predecessor(const Entry& frame) const;    // from before what it covers

  const Hole* hole_within(ClusterTime from, ClusterTime to) const;
  bool is_last_of_its_take(const Entry& frame) const;

 private:
  struct Run {
    bool on_air = true;
    Position follows;
    bool has_ended = false;  // within what is covered
  };

  bool is_superseded(const EntryHeader& frame) const;
  template <class Predicate>
  void forget_if(Predicate is_unwanted);

  std::string track_;
  std::map<RunId, Run> runs_;
  std::map<Position, Entry> entries_;
  std::multimap<ClusterTime, Position> frames_;  // by instant
  std::vector<Hole> holes_;
  ClusterTime from_ = ClusterTime::max();
  ClusterTime through_{};
};

}  // namespace framealign
