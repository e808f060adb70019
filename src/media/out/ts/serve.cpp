#include "media/out/ts/serve.h"

#include <utility>

#include "media/out/ts/outlet.h"
#include "media/out/ts/ts_batcher.h"

namespace framealign::media {

Result<> check_stream(const Selection& selection, const Endpoint& to) {
  using Kind = Endpoint::Kind;
  if (to.kind != Kind::pipe && to.kind != Kind::udp && to.kind != Kind::srt)
    return failure("it can send to a pipe, udp:// or srt://");
  if (selection.cameras.size() > kMaxPrograms) return failure("one stream holds {} cameras at most", kMaxPrograms);
  return {};
}

Result<OutputOptions> live_stream_options(const Selection& selection, const Endpoint& to, Duration delay) {
  const Duration own_latency = kDecoderLead + (to.kind == Endpoint::Kind::srt ? to.srt.latency : 0ns);
  if (delay < kMinDelay + own_latency || delay > kMaxDelay) {
    return failure("the delay must be from {:.0f} to {:.0f} ms", to_ms(kMinDelay + own_latency), to_ms(kMaxDelay));
  }
  OutputOptions options = selection.output;
  if (options.behind > 0ns) options.mode = OutputMode::complete;
  options.delay = delay - own_latency;
  options.stream_latency = own_latency;
  options.decode_order = options.instant_picture = true;
  options.late_reach = kDecoderLead;  // a stream cannot mark such a frame, but so soon it still plays at its own time
  return options;
}

Result<> serve(const Selection& selection, const Endpoint& to, Duration delay) {
  if (auto fits = check_stream(selection, to); !fits) return fits;
  const auto feed = live_stream_options(selection, to, delay).and_then([&](const OutputOptions& live) {
    return Feed::open(selection, live);
  });
  if (!feed) return tl::unexpected(feed.error());

  Outlet outlet(to, selection.host.logger);
  TsTimeline timeline;
  TsBatcher batcher(selection.cameras, std::bind_front(&Feed::place_of, feed->get()), timeline, (*feed)->host());
  while (!(*feed)->stopping()) {
    if (auto outcome = outlet.outcome()) return *outcome;
    const Group* group = (*feed)->next();
    std::optional<TsBatch> batch = group != nullptr ? batcher.take(*group, (*feed)->output().view()) : std::nullopt;
    if (!batch) continue;
    if (batch->moves_a_picture && to.kind == Endpoint::Kind::srt) outlet.hang_up();
    outlet.push(std::move(*batch));
  }
  (*feed)->output().say_goodbye();
  return {};
}

}  // namespace framealign::media
