#pragma once

#include <map>
#include <vector>

#include "media/common/video_syntax.h"

namespace framealign::media {

// The parameter sets in force. Every keyframe must be a place to start decoding, though encoders may send each set
// once.
class ParameterSets {
 public:
  explicit ParameterSets(Codec codec) : codec_(codec) {}

  void learn(const PictureHead& head);
  bool usable() const;
  // Leaves a keyframe that has them all as it is.
  void complete(std::vector<std::byte>& keyframe) const;

 private:
  Codec codec_;
  std::map<ParameterSetId, std::vector<std::byte>> sets_;
};

}  // namespace framealign::media
