#pragma once

#include <memory>

#include "media/common/video_syntax.h"

namespace framealign::media {

// Reads a stream's own numbering of its pictures, to tell whether one that is referred to has not come. libavcodec's
// parsers do not give those numbers.
class ReferenceCheck {
 public:
  enum class Verdict : uint8_t {
    follows,  // as far as numbers that wrap around can tell; also if it cannot be read
    odd,      // as after a loss, and as some encoders number their pictures anyway
    broken,
  };

  static std::unique_ptr<ReferenceCheck> of(Codec codec);
  virtual ~ReferenceCheck() = default;

  virtual Verdict judge(ByteView picture) const = 0;  // as the next in decode order; its start is enough
  virtual void pass(ByteView picture) = 0;
  virtual void forget() = 0;                       // after a loss that is known
  virtual int64_t numbers_wrap_after() const = 0;  // this many pictures, at the least
};

}  // namespace framealign::media
