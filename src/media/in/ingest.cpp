#include "media/in/ingest.h"

#include <cmath>
#include <utility>

#include "base/core/limits.h"
#include "media/in/camera_run.h"
#include "media/in/input.h"

namespace framealign::media {
namespace {

constexpr Duration kTimelineJump = 1s;
constexpr Duration kEncoderGoneAfter = 10s;
constexpr Duration kReportInterval = 1s;
constexpr Duration kKeyframeWithin = 15s;
constexpr int64_t kMaxReorderDepth = 16;
constexpr int64_t kPicturesToMeasure = 300;
constexpr double kRateTolerance = 0.1;

class Ingest {
 public:
  Ingest(const IngestOptions& options, Publisher& publisher)
      : options_(options),
        publisher_(publisher),
        host_(publisher.host()),
        stamps_(host_, {options.rate, options.from.on_this_machine, options.declared_delay}),
        last_picture_(host_.now()) {}

  Result<> add(Packet packet) {
    return packet.codec == Codec::aac ? add_sound(packet) : add_picture(std::move(packet));
  }

  // Many times a second, whether or not packets come.
  void tend() {
    stamps_.watch_clocks();
    const MachineTime now = host_.now();
    if (now < next_poll_) return;
    next_poll_ = now + kInputPollInterval / 2;
    publisher_.poll();
    if (now < next_report_) return;
    next_report_ = now + kReportInterval;
    if (now - last_picture_ > kEncoderGoneAfter) {
      if (auto ended = end_timeline(); !ended) host_.log(Severity::warning, ended.error());
    }
    report(now);
  }

  Result<> end_timeline() {
    if (!retimer_) return {};
    retimer_->flush();
    Result<> sent = send_pictures();
    retimer_.reset();
    pictures_.reset();
    sound_.reset();
    return sent;
  }

 private:
  Result<> add_picture(Packet picture) {
    last_picture_ = host_.now();
    read_head(picture);
    const bool jumped = std::chrono::abs(picture.pts - std::exchange(last_pts_, picture.pts)) > kTimelineJump;
    const bool recoded = pictures_ && pictures_->camera().format != static_cast<uint32_t>(picture.codec);
    if (picture.after_loss || recoded || (jumped && picture.key)) {
      if (retimer_ && !picture.key) host_.log(Severity::warning, "packets were lost; resuming at the next keyframe");
      if (auto ended = end_timeline(); !ended) return ended;
    }
    if (!retimer_) {
      if (!picture.key) return {};
      if (auto started = start_timeline(picture); !started) return started;
    }
    check_rate(picture.pts);
    retimer_->add(std::move(picture));
    return send_pictures();
  }

  // Every keyframe must be a place to start decoding, though some encoders send their parameter sets only once.
  void read_head(Packet& picture) {
    PictureHead head = read_picture_head(picture.codec, picture.payload.view());
    const bool has_sets = !head.parameter_sets.empty();
    if (has_sets && (head.key || parameter_sets_.empty())) parameter_sets_ = std::move(head.parameter_sets);
    picture.key = head.key && !parameter_sets_.empty();
    if (picture.key && !has_sets) {
      std::vector<std::byte> whole = parameter_sets_;
      whole.insert(whole.end(), picture.payload.view().begin(), picture.payload.view().end());
      picture.payload = Bytes::adopt(std::move(whole));
    }
    if (picture.payload.size() > kMaxFrameBytes) {
      picture.after_loss = true;
      picture.key = false;
    }
  }

  Result<> start_timeline(const Packet& keyframe) {
    const Duration period = options_.rate.period();
    // Not every stream states its depth, and a first keyframe's DTS can be squeezed against its PTS.
    const int depth =
        std::max(reorder_depth(keyframe.codec, keyframe.payload.view()),
                 static_cast<int>(std::min((keyframe.decode_lead + period / 2) / period, kMaxReorderDepth)));
    auto lane = CameraRun::open(publisher_, camera_for(options_.camera, options_.rate, keyframe.codec), depth);
    if (!lane) return tl::unexpected(lane.error());
    pictures_ = std::move(*lane);
    stamps_.start_timeline();
    first_pts_ = keyframe.pts;
    pictures_seen_ = 0;
    retimer_.emplace(stamps_, period, depth);
    return {};
  }

  void check_rate(TimelineTime pts) {
    if (pictures_seen_++ != kPicturesToMeasure) return;
    const double share = to_seconds(options_.rate.period()) * kPicturesToMeasure / to_seconds(pts - first_pts_);
    if (std::abs(share - 1) < kRateTolerance) return;
    const double declared = 1 / to_seconds(options_.rate.period());
    host_.log(Severity::warning, fmt::format("{}: about {:.0f} frames come a second, but --fps is {:.4g}",
                                             options_.camera, declared * share, declared));
  }

  OpenCamera camera_for(const std::string& name, FrameRate rate, Codec codec) const {
    return {.name = name, .rate = rate, .format = static_cast<uint32_t>(codec), .offset = options_.offset};
  }

  Result<> send_pictures() {
    while (std::optional<TimedBundle> bundle = retimer_->take()) {
      if (auto sent = pictures_->send(std::move(*bundle)); !sent) return sent;
    }
    return {};
  }

  Result<> add_sound(const Packet& packet) {
    if (!pictures_ || !check_name(audio_name(options_.camera))) return {};
    Duration into_packet{};
    for (ByteView rest = packet.payload.view(); const auto frame = first_adts_frame(rest);) {
      rest = rest.subspan(frame->whole.size());
      if (!sound_ || sound_->camera().rate != frame->rate()) {
        sound_.reset();
        auto lane = CameraRun::open(publisher_, camera_for(audio_name(options_.camera), frame->rate(), Codec::aac), 0);
        if (!lane) return tl::unexpected(lane.error());
        sound_ = std::move(*lane);
      }
      Captured captured = stamps_.read(packet, into_packet);
      if (captured.doubt.empty()) captured.doubt = stamps_.timeline_fault();
      into_packet += frame->rate().period();
      const Packet single{.payload = Bytes::copy_of(frame->whole), .arrival = packet.arrival, .key = true};
      if (auto sent = sound_->send({{single}, {0}, {captured}}); !sent) return sent;
    }
    return {};
  }

  void report(MachineTime now) {
    if (pictures_) last_open_ = now;
    const auto [severity, text] = describe(now);
    if (text == std::exchange(reported_, text)) return;
    const bool aligned = pictures_ && pictures_->state().condition == CameraCondition::aligned;
    const std::string delay =
        aligned ? fmt::format("; frames leave the encoder {:.0f} ms after capture", to_ms(pictures_->delay())) : "";
    host_.log(severity, fmt::format("{}: {}{}", options_.camera, text, delay));
    if (severity == Severity::warning && pictures_ && !pictures_->doubt().empty() && !std::exchange(advised_, true)) {
      host_.log(severity, "this encoder command has the right timestamps:\n" + ffmpeg_command(options_));
      if (const auto command = gstreamer_command(options_)) host_.log(severity, "and so has this:\n" + *command);
    }
  }

  std::pair<Severity, std::string> describe(MachineTime now) const {
    if (!pictures_) {
      const bool keyless = now - last_picture_ < kReportInterval && now - last_open_ > kKeyframeWithin;
      if (keyless) return {Severity::warning, "frames come, but no keyframe; for RTP, check --codec"};
      return {Severity::info, "waiting for a keyframe from " + options_.from.url()};
    }
    const CameraState state = pictures_->state();
    if (state.condition == CameraCondition::aligned) return {Severity::info, "aligned"};
    if (state.condition == CameraCondition::starting) return {Severity::info, "starting: " + state.reason};
    return {Severity::warning, "not aligned: " + state.reason};
  }

  const IngestOptions& options_;
  Publisher& publisher_;
  Host& host_;
  StampReader stamps_;
  std::vector<std::byte> parameter_sets_;
  TimelineTime first_pts_{};
  TimelineTime last_pts_{};
  int64_t pictures_seen_ = 0;
  std::optional<Retimer> retimer_;
  std::unique_ptr<CameraRun> pictures_;
  std::unique_ptr<CameraRun> sound_;

  MachineTime last_picture_;
  MachineTime last_open_ = last_picture_;
  MachineTime next_poll_{};
  MachineTime next_report_{};
  std::string reported_;
  bool advised_ = false;
};

}  // namespace

Result<> ingest(const IngestOptions& options, Publisher& publisher, const KeepWaiting& keep_going) {
  Ingest ingest(options, publisher);
  const auto keep_waiting = [&] {
    ingest.tend();
    return keep_going();
  };
  auto input = options.from.kind == Endpoint::Kind::rtp
                   ? open_rtp(options.from, options.codec, !options.declared_delay, publisher.host(), keep_waiting)
                   : open_transport_stream(options.from, publisher.host(), keep_waiting);
  if (!input) return tl::unexpected(input.error());
  while (true) {
    Result<std::optional<Packet>> packet = (*input)->next();
    if (!packet) return tl::unexpected(packet.error());
    if (!*packet) return ingest.end_timeline();
    if (auto added = ingest.add(std::move(**packet)); !added) return added;
  }
}

}  // namespace framealign::media
