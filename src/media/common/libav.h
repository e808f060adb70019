#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavcodec/bsf.h>
#include <libavformat/avformat.h>
}

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/result.h"
#include "base/core/time.h"

// Ownership and errors for FFmpeg's libraries.
namespace framealign::media {

// Called several times a second while something waits. False gives up the wait.
using KeepWaiting = std::function<bool()>;
AVIOInterruptCB interrupt_from(const KeepWaiting& keep_waiting);  // which must outlive its use

struct LibavFree {
  void operator()(AVBSFContext* filter) const { av_bsf_free(&filter); }
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVCodecContext* codec) const { avcodec_free_context(&codec); }
  void operator()(AVCodecParameters* parameters) const { avcodec_parameters_free(&parameters); }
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
ByteView side_data_of(const AVPacket& packet, AVPacketSideDataType type);
inline ByteView extradata_of(const AVCodecParameters& parameters) {
  return std::as_bytes(std::span(parameters.extradata, static_cast<size_t>(parameters.extradata_size)));
}
void set_extradata(AVCodecParameters& parameters, ByteView bytes);

// A bitstream filter that gives one packet for each. Both are null on failure.
Owned<AVBSFContext> open_filter(const char* name, const AVCodecParameters& parameters);
Owned<AVPacket> run_filter(AVBSFContext& filter, ByteView bytes);

// Collects what a muxer writes.
class MemoryFile {
 public:
  MemoryFile();
  ~MemoryFile();
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;

  AVIOContext& io() { return *io_; }
  std::vector<std::byte> take();  // all since the last call

 private:
  void put(ByteView bytes);

  AVIOContext* io_;
  int64_t taken_ = 0;
  std::vector<std::byte> written_;
  size_t place_ = 0;  // in `written_`
};

inline constexpr AVRational kNanoseconds{1, 1'000'000'000};
inline int64_t to_ticks(Duration span, AVRational unit) { return av_rescale_q(span.count(), kNanoseconds, unit); }

}  // namespace framealign::media
