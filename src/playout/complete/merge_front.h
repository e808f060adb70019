#pragma once

#include "playout/complete/source_choice.h"

namespace framealign {

// How far a camera's runs, known or not, let a complete output go.
class MergeFront {
 public:
  MergeFront(const MergeRules& rules, const CameraRuns& runs, const SourceChoice& choice)
      : rules_(rules), runs_(runs), choice_(choice) {}

  void follow_encoder(const Patience& patience);
  void follow_expected(const Listing& listing, const std::string& camera, ClusterTime owed_from,
                       const Patience& patience);
  ClusterTime cover() const;
  ClusterTime watermark() const;  // it has every frame to release at or before this

 private:
  // Where the output last waited for the encoder. If that run ends, the encoder may bring its next frames to a new
  // agent.
  struct Handover {
    RunId run = 0;
    ClusterTime reach{};
    Patience::Mark last_open{};
  };

  const MergeRules& rules_;
  const CameraRuns& runs_;
  const SourceChoice& choice_;
  std::optional<Handover> handover_;
  ClusterTime expected_from_ = ClusterTime::max();  // an encoder or a pipe may still bring frames from then on
};

}  // namespace framealign
