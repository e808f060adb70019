#include "fuzz/input.h"
#include "media/transport/flv_reader.h"
#include "media/transport/rtsp_session.h"

namespace framealign::fuzz {
namespace {

using namespace media;

class Sink final : public PieceSink {
 public:
  void add(const Piece& piece) override { invariant(piece.track < kMaxTracks && codec_of(piece.format).has_value()); }
  void refuse(size_t /*track*/, const std::string& cause) override { invariant(!cause.empty()); }
  void remark(const std::string& /*text*/) override {}
  void end_of_stream() override {}
};

void as_rtsp_camera(ByteView stream, size_t step) {
  RtspSession session({.kind = Endpoint::Kind::rtsp, .address = {"camera", 554}, .login = "a:b"}, 1);
  MachineTime now(1h);
  for (size_t at = 0; at < stream.size(); at += step) {
    now += 1s;
    if (!session.add(stream.subspan(at, std::min(step, stream.size() - at)), now)) break;
    session.tend(now);
  }
  invariant(session.tracks().size() <= kMaxTracks);
  for (const RtspSession::Datagram& datagram : session.datagrams()) invariant(datagram.track < session.tracks().size());
}

void as_rtmp_encoder(ByteView tags) {
  Sink sink;
  FlvReader reader(sink);
  while (!tags.empty()) {
    const ByteView tag = tags.first(std::min(FlvReader::size_of_tag(tags), tags.size()));
    reader.add(tag, {});
    tags = tags.subspan(tag.size());
  }
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  av_log_set_level(AV_LOG_QUIET);
  framealign::fuzz::Input input(data, size);
  const size_t step = input.below(64) + 1;
  const framealign::ByteView stream = input.rest();
  framealign::fuzz::as_rtsp_camera(stream, step);
  framealign::fuzz::as_rtmp_encoder(stream);
  return 0;
}
