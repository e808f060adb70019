#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
}

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/core/bytes.h"
#include "base/core/result.h"
#include "base/core/time.h"

// Ownership and errors for FFmpeg's libraries.
namespace framealign::media {

struct LibavFree {
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
  void operator()(AVCodecContext* codec) const { avcodec_free_context(&codec); }
  void operator()(AVCodecParserContext* parser) const { av_parser_close(parser); }
  void operator()(AVFormatContext* muxer) const { avformat_free_context(muxer); }
  void operator()(AVIOContext* io) const { avio_close(io); }
};
template <class T>
using Owned = std::unique_ptr<T, LibavFree>;

class Dictionary {
 public:
  using Entries = std::map<std::string, std::string>;
  explicit Dictionary(const Entries& entries);
  ~Dictionary() { av_dict_free(&entries_); }
  Dictionary(const Dictionary&) = delete;
  Dictionary& operator=(const Dictionary&) = delete;

  AVDictionary** get() { return &entries_; }

 private:
  AVDictionary* entries_ = nullptr;
};

// Fails with "cannot ACTION: REASON" if `code` is an error.
Result<> check(int code, std::string_view action);

Owned<AVPacket> packet_of(ByteView bytes);  // a padded copy
inline ByteView view_of(const AVPacket& packet) {
  return std::as_bytes(std::span(packet.data, static_cast<size_t>(packet.size)));
}
void set_extradata(AVCodecParameters& parameters, ByteView bytes);

inline constexpr AVRational kNanoseconds{1, 1'000'000'000};
inline int64_t to_ticks(Duration span, AVRational unit) { return av_rescale_q(span.count(), kNanoseconds, unit); }

}  // namespace framealign::media
