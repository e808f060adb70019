#include "media/common/libav.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace framealign::media {

Dictionary::Dictionary(const Entries& entries) {
  for (const auto& [key, value] : entries) av_dict_set(&entries_, key.c_str(), value.c_str(), 0);
}

Result<> check(int code, std::string_view action) {
  if (code >= 0) return {};
  std::array<char, AV_ERROR_MAX_STRING_SIZE> reason{};
  av_strerror(code, reason.data(), reason.size());
  return failure("cannot {}: {}", action, reason.data());
}

Owned<AVPacket> packet_of(ByteView bytes) {
  Owned<AVPacket> packet(av_packet_alloc());
  invariant(packet && av_new_packet(packet.get(), static_cast<int>(bytes.size())) == 0);
  if (!bytes.empty()) std::memcpy(packet->data, bytes.data(), bytes.size());
  return packet;
}

void set_extradata(AVCodecParameters& parameters, ByteView bytes) {
  if (bytes.empty()) return;
  av_freep(static_cast<void*>(&parameters.extradata));
  parameters.extradata = static_cast<uint8_t*>(av_mallocz(bytes.size() + AV_INPUT_BUFFER_PADDING_SIZE));
  invariant(parameters.extradata != nullptr);
  std::memcpy(parameters.extradata, bytes.data(), bytes.size());
  parameters.extradata_size = static_cast<int>(bytes.size());
}

AVIOInterruptCB interrupt_from(const KeepWaiting& keep_waiting) {
  return {[](void* opaque) { return (*static_cast<KeepWaiting*>(opaque))() ? 0 : 1; },
          const_cast<KeepWaiting*>(&keep_waiting)};
}

ByteView side_data_of(const AVPacket& packet, AVPacketSideDataType type) {
  size_t size = 0;
  const uint8_t* data = av_packet_get_side_data(&packet, type, &size);
  return std::as_bytes(std::span(data, size));
}

Owned<AVBSFContext> open_filter(const char* name, const AVCodecParameters& parameters) {
  AVBSFContext* made = nullptr;
  const AVBitStreamFilter* kind = av_bsf_get_by_name(name);
  if (kind == nullptr || av_bsf_alloc(kind, &made) < 0) return nullptr;
  Owned<AVBSFContext> filter(made);
  if (avcodec_parameters_copy(made->par_in, &parameters) < 0 || av_bsf_init(made) < 0) return nullptr;
  return filter;
}

Owned<AVPacket> run_filter(AVBSFContext& filter, ByteView bytes) {
  Owned<AVPacket> packet = packet_of(bytes);
  if (bytes.empty() || av_bsf_send_packet(&filter, packet.get()) < 0) return nullptr;
  if (av_bsf_receive_packet(&filter, packet.get()) < 0) return nullptr;
  return packet;
}

MemoryFile::MemoryFile() {
  constexpr int kBufferBytes = 1 << 15;
  // The pointer became const in FFmpeg 7.
  const auto write = [](void* self, auto* data, int size) {
    static_cast<MemoryFile*>(self)->put(std::as_bytes(std::span(data, static_cast<size_t>(size))));
    return size;
  };
  const auto seek = [](void* self, int64_t offset, int whence) -> int64_t {
    MemoryFile& file = *static_cast<MemoryFile*>(self);
    if (whence != SEEK_SET || offset < file.taken_) return AVERROR(ESPIPE);
    file.place_ = static_cast<size_t>(offset - file.taken_);
    return offset;
  };
  io_ = avio_alloc_context(static_cast<uint8_t*>(av_malloc(kBufferBytes)), kBufferBytes, 1, this, {}, write, seek);
  invariant(io_ != nullptr && io_->buffer != nullptr);
  // Muxers must still write as for a stream. Even then they go back for the size of a box that outgrows the buffer.
  io_->seekable = 0;
}

void MemoryFile::put(ByteView bytes) {
  written_.resize(std::max(written_.size(), place_ + bytes.size()));
  std::ranges::copy(bytes, written_.begin() + static_cast<ptrdiff_t>(place_));
  place_ += bytes.size();
}

MemoryFile::~MemoryFile() {
  av_free(io_->buffer);
  avio_context_free(&io_);
}

std::vector<std::byte> MemoryFile::take() {
  avio_flush(io_);
  taken_ += std::ssize(written_);
  place_ = 0;
  return std::exchange(written_, {});
}

}  // namespace framealign::media
