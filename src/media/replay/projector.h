#pragma once

#include "media/pictures/picture_decoder.h"
#include "playout/tape/tape.h"

namespace framealign::media {

// What a decoder must be given for one picture, that frame first and back to a keyframe.
struct Lineage {
  std::vector<const Entry*> frames;
  bool is_whole = false;

  static Lineage of(const Entry& frame, const Tape& tape);
};

// Decodes a tape's pictures a little ahead of a position that may move either way, or jump.
class Projector {
 public:
  // Decodes one frame, if that is of any use. `speed` is 0 in a pause.
  bool work(const Tape& tape, ClusterTime position, double speed);
  // Empty until it has been decoded, and null if that failed.
  std::optional<Picture> picture_of(const Entry& frame) const;

 private:
  using Name = std::pair<ClusterTime, RunId>;
  static Name name_of(const Entry& frame) { return {frame.header.instant, frame.header.run}; }

  std::vector<const Entry*> wanted_from(const Tape& tape, ClusterTime position, double speed) const;
  bool has_begun_early_enough(const Lineage& lineage) const;
  const Entry& next_toward(const Lineage& lineage);

  PictureDecoder decoder_;
  ClusterTime start_ = ClusterTime::max();  // of the keyframe at which the decoder began
  Position last_;
  size_t picture_bytes_ = 1;
  std::map<Name, Picture> pictures_;
};

}  // namespace framealign::media
