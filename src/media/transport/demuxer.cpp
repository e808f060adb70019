#include "media/transport/demuxer.h"

#include <utility>

#include "media/transport/input.h"

namespace framealign::media {

void Demuxer::Close::operator()(AVIOContext* io) const {
  av_free(io->buffer);
  avio_context_free(&io);
}

Result<> Demuxer::open(const char* format, Read read, const Dictionary::Entries& options) {
  read_ = std::move(read);
  const auto call_read = [](void* self, uint8_t* buffer, int size) {
    return static_cast<Demuxer*>(self)->read_(std::as_writable_bytes(std::span(buffer, static_cast<size_t>(size))));
  };
  io_.reset(avio_alloc_context(static_cast<uint8_t*>(av_malloc(kLargestDatagram)), kLargestDatagram, 0, this, call_read,
                               {}, {}));
  invariant(io_ != nullptr);
  AVFormatContext* context = avformat_alloc_context();
  invariant(context != nullptr && packet_);
  context->pb = io_.get();
  context->flags |= AVFMT_FLAG_NOPARSE | AVFMT_FLAG_NOFILLIN;
  context->correct_ts_overflow = 0;
  context->max_probe_packets = 1;  // every stream waits while one is probed
  const int code = avformat_open_input(&context, nullptr, av_find_input_format(format), Dictionary(options).get());
  context_.reset(context);
  return check(code, std::string("read ") + format);
}

// libavformat reads a two-way context without buffering. What it writes, its receiver reports, goes nowhere.
void Demuxer::read_datagrams() {
  io_->write_flag = 1;
  io_->buf_ptr = io_->buf_ptr_max = io_->buffer;
  io_->buf_end = io_->buffer + io_->buffer_size;
  io_->eof_reached = 0;
}

const AVPacket* Demuxer::next() {
  av_packet_unref(packet_.get());
  return av_read_frame(context_.get(), packet_.get()) < 0 ? nullptr : packet_.get();
}

}  // namespace framealign::media
