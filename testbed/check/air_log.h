#pragma once

#include <map>

#include "testbed/check/findings.h"
#include "testbed/check/rows.h"

namespace framealign::checking {

struct Fact;

// When one source of a camera had frames, and when those were on air. It judges the changes between two sources.
class AirLog {
 public:
  AirLog(Findings& findings, uint32_t camera);

  static void pair(AirLog& first, AirLog& standby);
  std::optional<uint32_t> partner() const {
    return partner_ != nullptr ? std::optional(partner_->camera_) : std::nullopt;
  }

  void add(const TakenRow& row);
  void check(const Fact& fact);  // each, in order, once the other source's rows of that time are in

  bool is_displaced(const Fact& fact) const;  // it is on air, but the other source had taken over by its exposure
  bool is_spare(const Fact& fact) const;      // the other source has its exposure on air, so no output needs it
  bool changes_in(Span captured) const;       // either source begins a run on air
  bool was_yet_to_take_over(const Fact& fact, TrueTime time) const;  // and the other source's encoder was away
  bool partner_was_on_air_at(TrueTime time) const {
    return partner_ != nullptr && partner_->on_air_.overlaps({time, time});
  }
  bool partner_has_frames_in(Span captured) const;

 private:
  bool has_surely_stopped_by(TrueTime time) const;
  bool may_seem_silent_at(TrueTime time) const;
  bool is_hindered(Span span) const;  // by more than the fault of one node or rack
  bool is_disturbed(Span span) const;
  Duration bundle_time() const { return info_.rate.period() * (info_.b_frames + 1); }

  Findings& findings_;
  uint32_t camera_;
  const CameraInfo& info_;
  const AirLog* partner_ = nullptr;
  Spans captured_;
  Spans on_air_;                          // by capture time too
  std::map<RunId, TrueTime> air_starts_;  // likewise
  std::map<RunId, TrueTime> takeovers_;   // when the first frame of each left its encoder
  bool last_row_was_on_air_ = !info_.standby_of;
  Spans pauses_;  // in which nothing left its encoder
  TrueTime last_handed_{};
  bool was_on_air_;  // as of check()
};

}  // namespace framealign::checking
