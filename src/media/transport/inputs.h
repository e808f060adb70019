#pragma once

#include "media/transport/input.h"

// The kinds of input behind open_input().
namespace framealign::media {

Result<std::unique_ptr<Input>> open_pipe(const InputOptions& options, PieceSink& sink, Host& host);
Result<std::unique_ptr<Input>> open_srt(const InputOptions& options, PieceSink& sink, Host& host);
Result<std::unique_ptr<Input>> open_datagrams(const InputOptions& options, PieceSink& sink, Host& host);
Result<std::unique_ptr<Input>> open_rtsp(const InputOptions& options, PieceSink& sink, Host& host);
Result<std::unique_ptr<Input>> open_rtmp(const InputOptions& options, PieceSink& sink, Host& host);

}  // namespace framealign::media
