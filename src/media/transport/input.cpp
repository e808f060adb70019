#include "media/transport/inputs.h"

namespace framealign::media {

Result<std::unique_ptr<Input>> open_input(const InputOptions& options, PieceSink& sink, Host& host) {
  using Kind = Endpoint::Kind;
  const Endpoint::Kind kind = options.from.kind;
  if (kind == Kind::pipe) return open_pipe(options, sink, host);
  if (kind == Kind::srt) return open_srt(options, sink, host);
  return kind == Kind::rtsp || kind == Kind::rtmp ? open_session(options, sink, host)
                                                  : open_datagrams(options, sink, host);
}

}  // namespace framealign::media
