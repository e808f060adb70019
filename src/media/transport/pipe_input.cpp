#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <utility>

#include "media/transport/inputs.h"
#include "media/transport/ts_reader.h"

namespace framealign::media {
namespace {

class PipeInput final : public Input {
 public:
  PipeInput(Descriptor pipe, const InputOptions& options, PieceSink& sink, Host& host)
      : pipe_(std::move(pipe)),
        name_(options.from.url()),
        waits_for_end_(options.expect_stills && options.from.path.empty()),
        host_(host),
        reader_(options.program, sink, host) {}

  Result<> run(const KeepWaiting& keep_waiting) override {
    Result<> outcome;
    std::vector<std::byte> buffer(kLargestDatagram);
    reader_.run([&] {
      if (pipe_.readable_within(kInputPollInterval)) {
        const Result<size_t> size = pipe_.read(buffer);
        if (!size) outcome = failure("{}: {}", name_, size.error());
        if (size.value_or(0) == 0) return false;
        reader_.add(ByteView(buffer).first(*size), {host_.now()});
      }
      if (waits_for_end_) reader_.note_connected();
      return keep_waiting();
    });
    return outcome;
  }

 private:
  Descriptor pipe_;
  std::string name_;
  bool waits_for_end_;  // a named pipe has none
  Host& host_;
  TsReader reader_;
};

Result<Descriptor> open_descriptor(const std::string& path) {
  if (path.empty()) return Descriptor(::dup(STDIN_FILENO));
  // A named pipe that we also hold open for writing never ends, so its encoder can restart.
  std::error_code missing;
  return Descriptor::open(path, std::filesystem::is_fifo(path, missing) ? O_RDWR : O_RDONLY);
}

}  // namespace

Result<std::unique_ptr<Input>> open_pipe(const InputOptions& options, PieceSink& sink, Host& host) {
  return open_descriptor(options.from.path).map([&](Descriptor&& pipe) -> std::unique_ptr<Input> {
    return std::make_unique<PipeInput>(std::move(pipe), options, sink, host);
  });
}

}  // namespace framealign::media
