#include "media/common/libav.h"

#include <array>
#include <cstring>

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
  parameters.extradata = static_cast<uint8_t*>(av_mallocz(bytes.size() + AV_INPUT_BUFFER_PADDING_SIZE));
  invariant(parameters.extradata != nullptr);
  std::memcpy(parameters.extradata, bytes.data(), bytes.size());
  parameters.extradata_size = static_cast<int>(bytes.size());
}

}  // namespace framealign::media
