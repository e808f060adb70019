#include "media/in/srt_source.h"

#include <utility>

#include "media/in/input.h"

namespace framealign::media {
namespace {
constexpr Duration kSilentAfter = 250ms;
}  // namespace

SrtSource::SrtSource(Endpoint from, KeepWaiting keep_waiting)
    : from_(std::move(from)),
      keep_waiting_(std::move(keep_waiting)),
      // A connection is opened on one thread and read on another, with the same callback.
      interrupt_([this] { return !closing_ && (std::this_thread::get_id() != reader_ || keep_reading()); }) {}

void SrtSource::await_next() {
  next_ = std::async(std::launch::async, [this] { return from_.open(AVIO_FLAG_READ, interrupt_); });
}

Result<bool> SrtSource::connect() {
  const bool first = !std::exchange(current_, nullptr);
  for (bool may_fail = !first || from_.srt.call; !current_; may_fail = from_.srt.call) {
    if (!next_.valid()) await_next();
    do {
      if (!keep_waiting_()) return false;
    } while (next_.wait_for(kInputPollInterval) != std::future_status::ready);
    Result<Owned<AVIOContext>> opened = next_.get();
    if (!opened && !may_fail) return tl::unexpected(opened.error());
    if (opened) current_ = std::move(*opened);
    if (!opened) std::this_thread::sleep_for(kInputPollInterval);
  }
  last_heard_ = std::chrono::steady_clock::now();
  if (!from_.srt.call) await_next();
  return true;
}

bool SrtSource::keep_reading() {
  const bool replaced = std::chrono::steady_clock::now() - last_heard_ > kSilentAfter && next_.valid() &&
                        next_.wait_for(0s) == std::future_status::ready;
  return keep_waiting_() && !replaced;
}

int SrtSource::read(std::span<uint8_t> into) {
  last_heard_ = std::chrono::steady_clock::now();
  return avio_read_partial(current_.get(), into.data(), static_cast<int>(into.size()));
}

}  // namespace framealign::media
