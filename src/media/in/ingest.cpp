#include "media/in/ingest.h"

#include <utility>

#include "agent/uplink/timing.h"
#include "base/core/identity.h"
#include "media/in/encoder_commands.h"

namespace framealign::media {
namespace {

constexpr Duration kTendInterval = kInputPollInterval / 2;
constexpr Duration kReportInterval = 1s;
// Sound shares the picture's timeline. It goes alone if its program has no picture, or none comes.
constexpr Duration kPictureShowsWithin = 3s;
constexpr size_t kMaxRemarks = 64;

bool has_connections(const Endpoint& from) {
  return from.kind == Endpoint::Kind::srt || from.kind == Endpoint::Kind::rtsp || from.kind == Endpoint::Kind::rtmp;
}

SoundDrift::Ports ports_of(const Endpoint& from) {
  const bool is_described = from.kind == Endpoint::Kind::sdp || from.kind == Endpoint::Kind::rtsp;
  return is_described ? SoundDrift::Ports::one_for_each_track : SoundDrift::Ports::one;
}

}  // namespace

Result<std::unique_ptr<Ingest>> Ingest::open(IngestOptions options, Publisher& publisher) {
  options.timing.genlocked = options.genlock == Genlock::genlocked;
  options.input.trust_any_host = options.timing.time_from.has_value();
  options.input.expect_reports =
      !options.timing.declared_delay && options.timing.time_from.value_or(TimeSource::rtcp) == TimeSource::rtcp;
  options.input.expect_stills = options.input.times_by_arrival = options.timing.declared_delay.has_value();
  auto ingest = std::make_unique<Ingest>(std::move(options), publisher);
  return open_input(ingest->options_.input, *ingest, publisher.host()).map([&](std::unique_ptr<Input>&& input) {
    ingest->input_ = std::move(input);
    return std::move(ingest);
  });
}

Ingest::Ingest(IngestOptions options, Publisher& publisher)
    : options_(std::move(options)),
      publisher_(publisher),
      host_(publisher.host()),
      stamps_(host_, options_.input.from.on_this_machine),
      pictures_(publisher, options_, stamps_, [this](const std::string& text) { remark(text); }) {
  for (size_t track = 1; track < kMaxTracks; ++track) sounds_.push_back({{publisher, options_, track}});
}

Result<> Ingest::run(const KeepWaiting& keep_going) {
  note(input_->run([&] {
    tend();
    return outcome_ && keep_going();
  }));
  end_of_stream();
  pictures_.outlet().end_run();
  for (SoundTrack& track : sounds_) track.outlet.end_run();
  return outcome_;
}

void Ingest::trim(Duration offset, std::optional<Duration> declared_delay) {
  // Stamps have had the first declared delay taken off, and so are at least that old.
  const Duration first = options_.timing.declared_delay.value_or(0ns);
  options_.trim.glide_to(offset + declared_delay.value_or(0ns) - first, host_.now() - first);
  host_.log(Severity::info, options_.camera + ": trimmed");
}

void Ingest::note(Result<> result) {
  if (outcome_) outcome_ = std::move(result);
}

void Ingest::add(const Piece& piece) {
  if (!outcome_) return;
  if (piece.with_pictures) pictures_.note_encoder_alive();
  pictures_.note_sound(piece.track);
  if (piece.track == 0) {
    sound_since_.reset();
    if (sound_timer_ && piece.timing)
      sound_timer_->note_picture(piece.timing->dts(), piece.arrival.time, ports_of(options_.input.from));
    note(pictures_.add(piece));
  } else if (SoundTrack* track = sound_track(piece.track)) {
    add_sound(piece, *track);
  }
  send_sound(host_.now());
}

Ingest::SoundTrack* Ingest::sound_track(size_t track) {
  if (!options_.with_sound) return nullptr;
  if (check_name(track_name(options_.camera, track))) return &sounds_[track - 1];
  remark("its name is too long to have .audio added, so its sound is left out");
  return nullptr;
}

void Ingest::add_sound(const Piece& piece, SoundTrack& track) {
  if (!track.framer || track.framer->format() != piece.format) track.framer.emplace(piece.format);
  track.last_piece = host_.now();
  std::deque<Packet> frames;
  track.framer->add(piece, frames);
  if (track.framer->lacks_channel_list()) {
    return refuse(piece.track,
                  "the sound is AAC whose layout of channels was given only at its start; start the encoder after "
                  "ingest, or use a standard layout such as 5.1");
  }
  if (track.framer->is_unreadable()) {
    return refuse(piece.track,
                  "the sound cannot be read; AAC over RTP needs `config` in its description, and over RTMP a sequence "
                  "header; --no-audio ignores it");
  }
  if (!sound_since_) sound_since_ = piece.arrival.time;
  // RTMP does not say what it has until it sends it.
  const bool may_be_unannounced = options_.input.from.kind == Endpoint::Kind::rtmp;
  const bool none_comes = piece.arrival.time - *sound_since_ > kPictureShowsWithin;
  const bool none_expected = pictures_.outlet().refused() || (!piece.with_pictures && !may_be_unannounced);
  sound_is_alone_ = none_comes || ((none_expected || sound_is_alone_) && !pictures_.has_started());
  if (!sound_timer_) sound_timer_.emplace(stamps_, options_.timing);
  for (Packet& frame : frames) sound_timer_->add(piece.track, std::move(frame), sound_is_alone_);
}

void Ingest::send_sound(MachineTime now) {
  if (const std::optional<Tie> tie = pictures_.take_tie()) {
    if (!sound_timer_) sound_timer_.emplace(stamps_, options_.timing);
    sound_timer_->follow(*tie);
  }
  if (!sound_timer_) return;
  for (auto& [track, frame, time] : sound_timer_->take(now)) {
    TrackOutlet& outlet = sounds_[track - 1].outlet;
    const FrameRate rate = frame.stated_rate.value_or(FrameRate{});
    const CameraRun* run = outlet.run();
    // Opus may change its frames' length at any time.
    if (run == nullptr || run->camera().format != frame.format || run->camera().rate.frames != rate.frames) {
      note(outlet.start_run(frame.format, rate, 0));
    }
    if (outlet.run() != nullptr) note(outlet.send({{std::move(frame)}, {0}, {time}}, pictures_.outlet().run()));
  }
}

void Ingest::refuse(size_t track, const std::string& cause) {
  if (track == 0) return note(pictures_.refuse(cause));
  if (SoundTrack* sound = sound_track(track)) note(sound->outlet.refuse(cause));
}

void Ingest::remark(const std::string& text) {
  if (remarks_.size() < kMaxRemarks && remarks_.insert(text).second)
    host_.log(Severity::warning, options_.camera + ": " + text);
}

void Ingest::note_cipher(bool hides_changes) {
  pictures_.outlet().note_cipher(hides_changes);
  for (SoundTrack& track : sounds_) track.outlet.note_cipher(hides_changes);
}

void Ingest::note_backlog() { stamps_.note_backlog(uplink::kSuccessorWithin); }

void Ingest::note_silence() {
  note(pictures_.note_silence());
  close_sound();
}

void Ingest::end_of_stream() {
  // A declared delay describes the path as it was, and a new connection may take another.
  const bool keeps_timeline = options_.timing.declared_delay && has_connections(options_.input.from);
  note(keeps_timeline ? pictures_.end_of_connection() : pictures_.end_of_stream());
  end_sound();
}

void Ingest::end_sound() {
  close_sound();
  sound_timer_.reset();
  for (SoundTrack& track : sounds_) track.framer.reset();
}

void Ingest::close_sound() {
  send_sound(MachineTime::max());
  sound_since_.reset();
  sound_is_alone_ = false;
  for (SoundTrack& track : sounds_) {
    if (!track.outlet.refused()) track.outlet.end_run();
  }
}

void Ingest::tend() {
  const MachineTime now = host_.now();
  if (now < next_tend_) return;
  next_tend_ = now + kTendInterval;
  stamps_.watch_clocks();
  publisher_.poll();
  note(pictures_.tend(now));
  send_sound(now);
  if (now < next_report_) return;
  next_report_ = now + kReportInterval;
  pictures_.outlet().tend(now);
  for (SoundTrack& track : sounds_) {
    // A muxer may keep the sound until the next picture.
    track.outlet.note_holding(pictures_.may_be_still(now) ? track.last_piece : MachineTime{}, now);
    track.outlet.tend(now);
  }
  advise();
}

void Ingest::advise() {
  const CameraRun* run = pictures_.outlet().run();
  if (run == nullptr) return;
  if (const std::optional<FrameRate> stated = options_.timing.rate; stated && *stated != run->camera().rate) {
    remark(fmt::format("{:.4g} frames come a second, but --fps is {:.4g}", 1 / to_seconds(run->camera().rate.period()),
                       1 / to_seconds(stated->period())));
  }
  if (run->doubt().empty() || options_.timing.declared_delay || options_.timing.time_from ||
      std::exchange(advised_, true))
    return;
  if (const auto command = ffmpeg_command(options_)) {
    host_.log(Severity::warning, "this encoder command has the right timestamps:\n" + *command);
  }
  if (const auto command = gstreamer_command(options_)) host_.log(Severity::warning, "and so has this:\n" + *command);
}

}  // namespace framealign::media
