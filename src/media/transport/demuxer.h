#pragma once

#include <functional>
#include <span>

#include "media/common/libav.h"

namespace framealign::media {

// A libavformat demuxer that leaves framing and timing to us. Its own parsing would move stamps to other frames.
class Demuxer {
 public:
  using Read = std::function<int(std::span<std::byte>)>;  // gives a size, or libav's error

  Demuxer() = default;
  Demuxer(const Demuxer&) = delete;
  Demuxer& operator=(const Demuxer&) = delete;

  Result<> open(const char* format, Read read, const Dictionary::Entries& options);
  void read_datagrams();  // from now on, each read is one packet of the format, and an end means only "none yet"

  const AVPacket* next();  // valid until the next call; null at an end or an error
  const AVFormatContext& context() const { return *context_; }

 private:
  struct Close {
    void operator()(AVFormatContext* context) const { avformat_close_input(&context); }
    void operator()(AVIOContext* io) const;
  };

  Read read_;
  std::unique_ptr<AVIOContext, Close> io_;
  std::unique_ptr<AVFormatContext, Close> context_;
  Owned<AVPacket> packet_{av_packet_alloc()};
};

}  // namespace framealign::media
