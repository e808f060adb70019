#include "media/transport/inputs.h"

namespace framealign::media {

Result<std::unique_ptr<Input>> open_input(const InputOptions& options, PieceSink& sink, Host& host) {
  using Kind = Endpoint::Kind;
  const Endpoint::Kind kind = options.from.kind;
  if (kind == Kind::pipe) return open_pipe(options, sink, host);
  if (kind == Kind::srt) return open_srt(options, sink, host);
  if (kind == Kind::rtsp) return open_rtsp(options, sink, host);
  if (kind == Kind::rtmp) return open_rtmp(options, sink, host);
  return open_datagrams(options, sink, host);
}

}  // namespace framealign::media
