#pragma once

#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "playout/copier/reel.h"
#include "playout/ledger/listing.h"

namespace framealign {

// Entries that a recording should have, and that no node can give it.
struct Lack {
  std::string log;
  Range entries;  // it may reach to Stretch::kToEndOfRun
  Standing standing = Standing::pending;
  ClusterTime time{};  // of the first, at the earliest
  uint32_t era = 0;    // of that time
  FRAMEALIGN_FIELDS(log, entries, standing, time, era)
  bool operator==(const Lack&) const = default;

  bool has_known_end() const { return entries.end != Stretch::kToEndOfRun; }
};

// An earlier release knew only its place in each log. It had dealt with every run before this one, up to that time.
struct PassedRuns {
  std::string log;
  RunId before = 0;
  ClusterTime until{};
  FRAMEALIGN_FIELDS(log, before, until)
};

// All that a copier needs to go on with one camera.
struct CameraRecord {
  std::vector<Reel> reels;
  std::vector<Lack> lacks;
  std::vector<PassedRuns> passed;

  const Span* span_that_ends_at(const std::string& log, Position limit) const {
    for (const Reel& reel : reels) {
      for (const Span& span : reel.spans | std::views::reverse) {
        if (span.entries.limit() == limit && span.log == log) return &span;
      }
    }
    return nullptr;
  }
};

// Where a copier's frames end up.
class Sink {
 public:
  // One camera's share of a checkpoint.
  struct Cut {
    std::string camera;
    std::vector<ClusterTime> through;  // for each reel: it has been handed all that is awaited from before this
    std::vector<Lack> lacks;           // these replace the last ones
    // Set by the sink: what is now durable. It may hold entries back, except at the last cut.
    Result<std::vector<Reel>> written;
    std::map<std::string, RangeSet> unplayable;  // of those, by log: the ones of a format that no file can take
    bool is_mended = false;                      // the write failed, but will not once the camera is opened again
  };

  virtual ~Sink() = default;
  // What is durable. The sink forgets whatever else it was handed of this camera.
  virtual Result<CameraRecord> open(const std::string& camera) = 0;
  // Each entry comes once, and in decode order. Reels are numbered from 0 as they first appear.
  virtual void take(const std::string& camera, size_t reel, const Handed& handed) = 0;
  // Whether that reel has gone on into a file which begins after this frame of sound.
  virtual bool has_passed(const std::string& /*camera*/, size_t /*reel*/, const EntryHeader& /*sound*/) {
    return false;
  }
  // Fails only if no camera can go on. One that fails alone is opened again later.
  virtual Result<> write(std::span<Cut> cuts, bool last) = 0;
};

}  // namespace framealign
