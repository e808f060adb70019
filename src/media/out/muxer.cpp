#include "media/out/muxer.h"

namespace framealign::media {

Muxer::Muxer(const char* format, AVIOContext& into) : packet_(av_packet_alloc()) {
  AVFormatContext* context = nullptr;
  invariant(packet_ && avformat_alloc_output_context2(&context, nullptr, format, nullptr) >= 0);
  context_.reset(context);
  context->pb = &into;
  context->flags &= ~AVFMT_FLAG_AUTO_BSF;
  context->strict_std_compliance = FF_COMPLIANCE_UNOFFICIAL;  // MP3 at its lowest rates
  context->flush_packets = 0;
  context->avoid_negative_ts = AVFMT_AVOID_NEG_TS_DISABLED;
}

AVStream& Muxer::add_track(const TrackFormat& format, AVRational tick) {
  AVStream* stream = avformat_new_stream(context_.get(), nullptr);
  invariant(stream != nullptr);
  format.describe(*stream->codecpar);
  stream->time_base = tick;
  if (is_video(format.codec)) {
    stream->avg_frame_rate = {static_cast<int>(format.rate.frames), static_cast<int>(format.rate.seconds)};
  }
  return *stream;
}

Result<> Muxer::start(const Dictionary::Entries& options) {
  const auto ticks = [this] {
    std::vector<double> all;
    for (const AVStream* stream : std::span(context_->streams, context_->nb_streams))
      all.push_back(av_q2d(stream->time_base));
    return all;
  };
  // A muxer may replace the time base that it was asked for, and samples are not rescaled.
  const std::vector<double> asked = ticks();
  return check(avformat_write_header(context_.get(), Dictionary(options).get()), "write a header").and_then([&] {
    return ticks() == asked ? Result<>() : failure("{} cannot keep this frame rate's times", context_->oformat->name);
  });
}

Result<> Muxer::write(int track, const Sample& sample, ByteView bytes) {
  // Muxers only read the data.
  packet_->data = const_cast<uint8_t*>(reinterpret_cast<const uint8_t*>(bytes.data()));
  packet_->size = static_cast<int>(bytes.size());
  packet_->stream_index = track;
  packet_->pts = sample.pts;
  packet_->dts = sample.dts;
  packet_->duration = sample.duration;
  packet_->flags = sample.key ? AV_PKT_FLAG_KEY : 0;
  return check(av_write_frame(context_.get(), packet_.get()), "write a frame");
}

Result<> Muxer::finish() { return check(av_write_trailer(context_.get()), "finish writing"); }

}  // namespace framealign::media
