#include "media/router/channel.h"

#include <algorithm>
#include <utility>

#include "media/router/splicer.h"

namespace framealign::media {
namespace {
constexpr Duration kWarningInterval = 10s;
}  // namespace

Channel::Channel(const std::string& name, Identity audience, size_t tracks, TsTimeline& timeline, Host& host)
    : name_(name),
      audience_(std::move(audience)),
      tracks_(tracks),
      host_(host),
      batcher_({name}, std::bind_front(&Channel::place_of, this), timeline, host) {}

void Channel::add(SrtReader connection, const Doorkeeper::Admission& admission) {
  std::string label = fmt::format("the reader of {} at {} (key \"{}\")", name_, connection.socket().peer(),
                                  admission.identity.key_name);
  host_.log(Severity::info, label + " has joined");
  readers_.push_back({std::move(connection), admission.key, std::move(label)});
}

void Channel::take(const std::string& camera, const Group& frames, const View& view, int64_t sent_at) {
  if (camera != camera_) change_camera(camera);
  if (covered_ == 0) {
    readers_.remove_if([&](const Reader& reader) { return log_leaving(reader, "its key may not watch " + camera); });
    return;
  }
  const std::optional<TsBatch> batch = batcher_.take(as_heard(frames), view);
  if (!batch) return;
  if (batch->moves_a_picture) {
    is_outdated_ = true;
    readers_.remove_if(
        [&](const Reader& reader) { return log_leaving(reader, "it must call again for the new codec"); });
  }
  const Result<> written = muxer_.write(*batch, [&](const Sample& sample, std::vector<std::byte> bytes) {
    const Bytes packets = Bytes::adopt(std::move(bytes));
    for (Reader& reader : readers_) send(reader, batch->programs->front(), sample, packets, sent_at);
  });
  if (!written) readers_.remove_if([&](const Reader& reader) { return log_leaving(reader, written.error()); });
}

void Channel::dismiss_readers(const Doorkeeper& doorkeeper) {
  readers_.remove_if([&](const Reader& reader) {
    if (doorkeeper.is_revoked(reader.key)) return log_leaving(reader, "its key is revoked");
    return !reader.connection.socket().connected() && log_leaving(reader, "it hung up or fell silent");
  });
}

size_t Channel::readers_with(const KeyId& key) const {
  return static_cast<size_t>(std::ranges::count(readers_, key, &Reader::key));
}

std::optional<Selection::Place> Channel::place_of(const Camera& track) const {
  const std::optional<size_t> number = track_of(camera_, track);
  return number && *number < tracks_ ? std::optional(Selection::Place{0, *number}) : std::nullopt;
}

void Channel::change_camera(const std::string& camera) {
  camera_ = camera;
  batcher_.change_camera(0);
  covered_ = tracks_covered(audience_, camera);
}

Group Channel::as_heard(const Group& frames) {
  Group heard{.instant = frames.instant, .gaps = frames.gaps};
  for (const Frame& frame : frames.to_decode) {
    const std::optional<Selection::Place> place = place_of(*frame.camera);
    if (!place) continue;
    SilenceFiller& filler = fillers_[place->track];
    if (place->track != 0 && batcher_.would_move(*place, frame)) {
      if (!std::exchange(is_outdated_, true)) {
        host_.log(Severity::warning,
                  fmt::format("{} has another codec, so readers of {} get silence until they call again",
                              frame.camera->name, name_));
      }
      filler.fill(frame.header.capture + frame.header.rate.period(), *frame.camera, heard);
    } else if (auto kept = place->track < covered_ ? std::optional(frame) : muters_[place->track].mute(frame);
               kept && filler.admits(kept->header)) {
      if (place->track != 0) filler.note(*kept);
      heard.to_decode.push_back(std::move(*kept));
    }
  }
  return heard;
}

void Channel::send(Reader& reader, const Program& program, const Sample& sample, const Bytes& packets,
                   int64_t sent_at) {
  // An open GOP's first pictures are earlier than its keyframe, but to leave them out would look like packet loss.
  const bool started = reader.gate.admits(program, sample) || (sample.track == 0 && reader.gate.is_open());
  if (!started || reader.connection.send(packets, sent_at)) return;
  reader.gate.close();
  if (host_.now() < reader.next_warning) return;
  reader.next_warning = host_.now() + kWarningInterval;
  host_.log(Severity::warning, reader.label + " is too far behind, and skips to the next keyframe");
}

bool Channel::log_leaving(const Reader& reader, std::string_view why) {
  host_.log(Severity::info, fmt::format("{} has left: {}", reader.label, why));
  return true;
}

}  // namespace framealign::media
