#pragma once

#include "media/common/codec.h"
#include "media/common/libav.h"
#include "media/out/track_clock.h"

namespace framealign::media {

// A libavformat muxer that writes samples in the order given, into something that the caller owns.
class Muxer {
 public:
  Muxer(const char* format, AVIOContext& into);

  AVStream& add_track(const TrackFormat& format, AVRational tick);
  Result<> start(const Dictionary::Entries& options);
  Result<> write(int track, const Sample& sample, ByteView bytes);
  Result<> finish();
  AVFormatContext& context() { return *context_; }

 private:
  Owned<AVFormatContext> context_;
  Owned<AVPacket> packet_;
};

}  // namespace framealign::media
