#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <utility>

#include "media/transport/inputs.h"
#include "media/transport/ts_reader.h"

namespace framealign::media {
namespace {

bool is_named_pipe(const std::string& path) {
  std::error_code missing;
  return std::filesystem::is_fifo(path, missing);
}

class PipeInput final : public Input {
 public:
  PipeInput(Descriptor pipe, const InputOptions& options, PieceSink& sink, Host& host)
      : pipe_(std::move(pipe)),
        name_(options.from.url()),
        waits_for_end_(options.expect_stills && options.from.path.empty()),
        outlasts_its_writers_(is_named_pipe(options.from.path)),
        sink_(sink),
        host_(host),
        reader_(options.program, sink, host) {}

  Result<> run(const KeepWaiting& keep_waiting) override {
    Result<> outcome;
    std::vector<std::byte> buffer(kLargestDatagram);
    if (outlasts_its_writers_ && pipe_.readable_within(0ns)) sink_.note_backlog();
    reader_.run([&] {
      if (pipe_.readable_within(kInputPollInterval)) {
        const Result<bool> goes_on = read_some(buffer);
        if (!goes_on) outcome = failure("{}: {}", name_, goes_on.error());
        if (!goes_on.value_or(false)) return false;
      }
      if (waits_for_end_) reader_.note_connected();
      return keep_waiting();
    });
    return outcome;
  }

 private:
  Result<bool> read_some(std::span<std::byte> buffer) {
    const ssize_t size = TEMP_FAILURE_RETRY(::read(pipe_.get(), buffer.data(), buffer.size()));
    if (size < 0 && errno == EAGAIN) return true;  // a new writer has come since the last one left
    if (size < 0) return failure("cannot read: {}", errno_text());
    if (outlasts_its_writers_) sink_.note_writer(size > 0);
    if (size > 0) reader_.add(buffer.first(static_cast<size_t>(size)), {host_.now()});
    if (size > 0 || !outlasts_its_writers_) return size > 0;
    // Only a fresh descriptor waits for the next writer.
    return Descriptor::open(fmt::format("/proc/self/fd/{}", pipe_.get()), O_RDONLY | O_NONBLOCK)
        .map([this](Descriptor&& fresh) {
          pipe_ = std::move(fresh);
          return true;
        });
  }

  Descriptor pipe_;
  std::string name_;
  bool waits_for_end_;  // a named pipe has none
  bool outlasts_its_writers_;
  PieceSink& sink_;
  Host& host_;
  TsReader reader_;
};

Result<Descriptor> open_descriptor(const std::string& path) {
  if (path.empty()) return Descriptor(::dup(STDIN_FILENO));
  return Descriptor::open(path, is_named_pipe(path) ? O_RDONLY | O_NONBLOCK : O_RDONLY);
}

}  // namespace

Result<std::unique_ptr<Input>> open_pipe(const InputOptions& options, PieceSink& sink, Host& host) {
  return open_descriptor(options.from.path).map([&](Descriptor&& pipe) -> std::unique_ptr<Input> {
    return std::make_unique<PipeInput>(std::move(pipe), options, sink, host);
  });
}

}  // namespace framealign::media
