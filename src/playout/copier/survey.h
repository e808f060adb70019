#pragma once

#include <optional>
#include <span>
#include <vector>

#include "playout/copier/sink.h"
#include "playout/copier/stock.h"

namespace framealign {

// Consecutive entries of a run that have not been handed on, and are all in one state.
struct Piece {
  const std::string* log = nullptr;
  Range entries;
  std::optional<Standing> standing;  // empty once it is in the stock
  ClusterTime time{};                // of its first entry, or the earliest that this can be
  bool opens_run = false;            // the run's earlier entries are no part of the recording
  Position follows;                  // as listed, if it starts its run
  uint32_t usual_entry_bytes = 0;
  uint32_t era = 0;  // of its time, unless it is here
  uint64_t source = 0;
  bool is_heard = false;    // its source
  bool is_stalled = false;  // nothing about it has changed for as long as the copier's patience
  bool awaits_its_manifest = false;
  bool on_air = true;

  bool is_here() const { return !standing; }
  bool is_gone() const { return standing && framealign::is_gone(*standing); }
};

// What is left of one log.
struct LogSurvey {
  std::vector<Piece> pieces;  // each run's together, in order
  RangeSet outside;           // listed, and no part of the recording
  RangeSet later;             // after the period
  RangeSet presumed_later;    // only silence puts these there
  RangeSet in_reserve;        // a lead-in that only a hole which is still open may need
};

// Sets a log's listing against what the copier has of it.
LogSurvey survey_log(const std::string& log, const Listing& listing, const Period& period, const CameraRecord& record,
                     const RangeSet& handed, const Stock& stock);

}  // namespace framealign
