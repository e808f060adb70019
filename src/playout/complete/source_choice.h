#pragma once

#include "playout/complete/camera_runs.h"

namespace framealign {

// Which of a camera's runs a complete output's decoder follows, and so which frames are superseded or can be decoded.
// A question about a lane is about its next step.
class SourceChoice {
 public:
  SourceChoice(const MergeRules& rules, const CameraRuns& runs) : rules_(rules), runs_(runs) {}

  void resume(const CameraPlaces& places);
  void add_to(CameraPlaces& places) const {
    std::tie(places.decoding, places.decoder_at) = std::tie(decoding_, decoder_at_);
  }
  void follow_machines();
  void drop_decoder() { std::tie(decoding_, decoder_at_) = std::pair(RunId{0}, Position{}); }

  void begin_step(Lane& lane);
  void note_given(const Lane& lane);
  void step_over(Lane& lane, bool given);

  RunId decoding() const { return decoding_; }
  ClusterTime given_at() const { return given_at_; }
  uint64_t given_by() const { return given_by_; }
  ClusterTime covered_through() const { return covered_through_; }
  bool is_playing(const Lane& lane) const;
  bool is_inside_bundle(const Lane& lane) const;
  bool is_inside_bundle() const;
  bool admits_era(const Lane& lane, const EntryHeader& header) const;
  bool has_references(const Lane& lane, bool of_any_kind) const;
  bool is_straggler_to_decode(const Lane& lane) const;
  bool is_superseded(const Lane& lane) const;
  bool is_outranked(const Lane& lane, ClusterTime first, ClusterTime last) const;
  bool is_of_an_overtaken_era(const Lane& lane, const EntryHeader& header) const;
  bool follows_another_source(const Lane& lane, Duration within) const;
  bool another_run_had(const Lane& lane, ClusterTime instant) const;

 private:
  bool takes_over_by(const Lane& lane, ClusterTime capture) const;
  void note_frame_taken(Lane& lane, const EntryHeader& header, bool given);

  const MergeRules& rules_;
  const CameraRuns& runs_;
  Position decoder_at_;  // the last entry of the last whole bundle that the decoder was given
  RunId decoding_ = 0;   // the run of the last frame that it was given
  ClusterTime given_at_{};
  ClusterTime given_capture_{};
  uint64_t given_by_ = 0;          // that frame's machine
  ClusterTime covered_through_{};  // by frames that were vouched for
};

}  // namespace framealign
