#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/wire/hold.h"

namespace framealign {

// How far an output has got in one camera's log. Every frame before this place was released or named in a gap.
struct Progress {
  static constexpr uint64_t kIntact = UINT64_MAX;
  RunId run = 0;             // 0 before the first entry
  uint64_t bundle = 0;       // the index that the current bundle starts at
  uint64_t seq = 0;          // the next frame
  uint64_t broken_from = 0;  // the first index since the keyframe that the output was not given
  uint64_t decoded = 0;      // the first index not yet offered in decode order
  bool ended = false;
  ClusterTime last_time{};
  FrameRate rate;
  FRAMEALIGN_FIELDS(run, bundle, seq, broken_from, decoded, ended, last_time, rate)

  bool inside_bundle() const { return seq != bundle; }
  Position next() const { return ended ? Position{run + 1, 0} : Position{run, bundle}; }
};

// The instants [from, to) for which a camera is subscribed.
struct Window {
  ClusterTime from{};
  ClusterTime to = ClusterTime::max();
  FRAMEALIGN_FIELDS(from, to)

  bool open() const { return to == ClusterTime::max(); }
};

// The output did not hear the stores while these instants fell due, and they have not spoken of them since.
struct Lapse {
  ClusterTime from{};
  ClusterTime through{};
  FRAMEALIGN_FIELDS(from, through)

  bool open() const { return through == ClusterTime::max(); }
};

// A complete output's place in one run. Every frame before it was released, named in a gap, or not owed.
struct RunPlace {
  RunId run = 0;
  bool on_air = true;
  ClusterTime owed_from{};  // earlier frames may have been named, by a place that has since been forgotten
  bool is_open = true;      // otherwise it is finished, or a later subscription begins it afresh
  uint64_t bundle = 0;      // this and the next three are as in Progress
  uint64_t seq = 0;
  uint64_t broken_from = 0;
  uint64_t decoded = 0;
  uint64_t named_before = 0;    // no earlier frame is released or named again; the greatest number once it is finished
  bool is_entered = false;      // the first subscription has been owed a frame of it
  bool is_vouched_for = false;  // its last frame's time
  bool has_ended = false;
  ClusterTime first_time{};  // of its frames that were vouched for
  ClusterTime last_time{};
  FrameRate rate;
  uint64_t limit = UINT64_MAX;  // it stays behind for a hole before this index, where another place has gone on
  uint64_t machine = 0;         // a hash of the name of the one that listed it, if that is known
  // By index: its dead agent had no receipts for these, if they exist.
  uint64_t unacknowledged_from = UINT64_MAX;
  uint64_t spool = 0;             // as in ManifestRun
  uint64_t unmatched_before = 0;  // by seq: it was playing, and no other source had a picture for these frames
  FRAMEALIGN_FIELDS(run, on_air, owed_from, is_open, bundle, seq, broken_from, decoded, named_before, is_entered,
                    is_vouched_for, has_ended, first_time, last_time, rate, wire::kMayEnd, limit, wire::kMayEnd,
                    machine, wire::kMayEnd, unacknowledged_from, spool, wire::kMayEnd, unmatched_before)

  bool is_left_behind() const { return limit != UINT64_MAX; }
  bool is_finished() const { return named_before == UINT64_MAX; }
};

// A run that is not here is owed, whatever its id.
struct CameraPlaces {
  std::vector<RunPlace> runs;
  ClusterTime forgotten_before{};    // finished runs that ended before this are left out
  RunId decoding = 0;                // the run of the last frame that was released
  Position decoder_at;               // the last entry of its last bundle, if the decoder has had all that it needs
  std::vector<MissedRange> missed;   // the first frames that it has lacked for good, which its hold goes on listing
  std::vector<MachineFloor> floors;  // if there is none, `forgotten_before` holds for any machine
  bool missed_uncounted = false;     // it may lack runs that nobody lists any more
  RunId highest_forgotten = 0;       // no later run is among those that are left out; 0 if that is not known
  FRAMEALIGN_FIELDS(runs, forgotten_before, decoding, decoder_at, wire::kMayEnd, missed, wire::kMayEnd, floors,
                    missed_uncounted, wire::kMayEnd, highest_forgotten)
};

inline constexpr size_t kKeptRuns = 16;  // of a camera, however long ago they were passed

struct TrackState {
  std::string camera;
  Progress progress;
  std::vector<Window> windows;  // a closed one stays until all its frames are accounted for
  bool announced = true;        // the last window's `added` has been given
  bool drop_wanted = false;
  std::vector<RunId> runs;    // the latest that were reached or named in a gap, in order
  std::vector<RunId> strays;  // runs that turned up after the output had passed them; each is owed a gap
  FRAMEALIGN_FIELDS(camera, progress, windows, announced, drop_wanted, runs, strays)

  // encode_cursor() puts these after the cursor's other fields, where the first release ignores them.
  RunId forgotten_before = 0;  // `runs` no longer tells which earlier ones were named
  Lapse lapse;
  Position wound_back_from;         // by seq, for an instant picture: that run's earlier frames must not be named again
  ClusterTime outwaited_through{};  // the end of the last window that was retired with no later frame seen
  std::optional<CameraPlaces> places;  // a complete output's, which goes by them and not by `progress`

  bool has_lapse_ahead() const { return lapse.through > progress.last_time; }
};

// A cursor may pass between the two modes, and those of earlier releases have only one place for each camera.
CameraPlaces places_from_progress(const TrackState& track);
void set_progress_from_places(TrackState& track);

// All the state that an output needs to carry on, in another process or at another gateway.
struct Cursor {
  uint64_t next_group = 0;
  ClusterTime last_instant{};
  uint32_t era = 0;
  Duration delay{};
  std::vector<TrackState> tracks;
  wire::AppendedList<ClusterTime> unused;  // version 1 has a place for it
  FRAMEALIGN_FIELDS(next_group, last_instant, era, delay, tracks, unused)

  // A recorder's last group that had frames, which may be long before `last_instant`. It goes after the supplements.
  uint32_t released_era = 0;  // 0 if none had
  ClusterTime released{};
  uint64_t cluster = 0;      // after that: whose frames it counts; 0 if unknown
  uint32_t present_era = 0;  // and then the newest era that it had seen, or 0
  bool records = false;      // and whether it is a recorder, as a rewound output is once it has caught up
  HoldId hold = 0;           // a complete output's, which comes after its places
  uint64_t history = 0;      // and then the id of the one that it had followed
};

std::vector<std::byte> encode_cursor(const Cursor& cursor);
Result<Cursor> decode_cursor(ByteView bytes);

}  // namespace framealign
