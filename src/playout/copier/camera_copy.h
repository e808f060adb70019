#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/wire/hold.h"
#include "playout/copier/reel_plan.h"

namespace framealign {

// One camera's share of a copier: what it has of each log, and what is left.
class CameraCopy {
 public:
  struct Context {
    Host& host;
    ChunkStore& store;
    Sink& sink;
    Duration patience;
    bool passes_holes = false;
    size_t bytes_in_sink = 0;  // handed since the last checkpoint
  };
  struct Fetch {
    std::string log;
    Range entries;
    size_t bytes = 0;  // about
    bool leaves_more = false;
  };

  CameraCopy(std::string camera, CameraRecord record, Context& context);

  void add_log(const std::string& log) { logs_.try_emplace(log); }
  void add_chunk(const ChunkHead& head);

  // Hands on what may go, until the sink has `most_bytes`. The calls below go by what it saw.
  void advance(const Listing& listing, const Period& period, size_t most_bytes);
  std::optional<Fetch> next_fetch(size_t most_bytes);
  void take(const Fetch& fetch, std::vector<Entry> entries);

  std::vector<Chunk> chunks_to_write(MachineTime came_by) const;
  Sink::Cut cut(ClusterTime heard_through);
  bool note_written(const Sink::Cut& cut);  // true if that is news

  // Where each run that has been begun goes on, if it is listed only from later.
  std::map<RunKey, uint64_t> places_passed_by(const Listing& listing, const Period& period) const;
  std::vector<RunKey> finished_runs(const Listing& listing) const;  // but for the last few, which others may follow
  size_t bytes_in_memory() const;
  const std::string& failure() const { return failure_; }  // unless empty: why it can hand on no more
  bool expects_more() const;                               // of what is here, held, or coming
  bool has_passed_the_end() const;                         // with a picture
  bool is_whole() const;                                   // nothing is left but what is gone
  ClusterTime written_through() const;                     // leaving out what is not expected
  // The rest of each open run, dated by its last frame. An encoder that has stalled may yet bring frames from then on.
  std::vector<Lack> open_ends(const Listing& listing) const;
  std::vector<HeldCamera> progress(bool wants_later) const;
  // The last of what its files have, which takes in all from `since` on unless there are many takes.
  std::vector<WrittenRange> last_written(ClusterTime since) const;

 private:
  struct Sighting {
    Range entries;
    ClusterTime time;
    bool is_heard = false;
    bool operator==(const Sighting&) const = default;
  };
  struct Log {
    Period period;
    std::map<RunId, uint64_t> surely_later;  // each run's first entry that is known to be from after the period
    RangeSet written;
    RangeSet unplayable;
    RangeSet handed;  // what is written, and what waits in the sink
    ClusterTime in_sink_since = ClusterTime::max();
    RangeSet asked;
    RangeSet outside;
    RangeSet later;
    RangeSet presumed_later;
    RangeSet in_reserve;
    Stock stock;
    std::map<Position, std::pair<Sighting, MachineTime>> holes;  // and since when each has looked so
  };

  void survey(const Listing& listing);
  bool has_listed_its_tracks(const Listing& listing) const;
  void note_doubts(const Listing& listing);
  static void note_later_end(Log& log, const RunKey& key, const Listing& listing);
  bool is_of_an_earlier_term(const std::string& log, Position limit, const Period& period) const;
  void time_holes(Log& log, std::vector<Piece>& pieces) const;
  ReelPlan plan() const { return {camera_, record_.reels, pieces_, context_.passes_holes}; }
  std::optional<Position> start_of(const Piece& piece, const ReelPlan& plan) const;
  RangeSet chunks_for_files(const std::string& name, const ReelPlan& plan) const;
  bool hand_on_some();
  void note_bad_chunk(const Log& log, Position position, const std::string& why);
  void hand_on(const Piece& piece, Position from, ClusterTime through, const ReelPlan& plan);

  std::string camera_;
  CameraRecord record_;  // its reels have all that was handed
  Context& context_;
  std::set<uint64_t> sources_before_the_end_;  // that had not yet listed all that they captured in the period
  std::map<std::string, Log> logs_;
  std::vector<Piece> pieces_;
  Duration look_ahead_{};  // that the sink is to wait for tracks which nobody has listed yet
  size_t open_fetches_ = 0;
  std::string failure_;
};

}  // namespace framealign
