#include "switcher/sender/publication.h"

#include <algorithm>
#include <condition_variable>
#include <utility>

#include "apps/settings/resolve.h"

namespace framealign::switcher {
namespace {

constexpr Duration kMostAhead = 1ms;
constexpr Duration kDoubtLasts = 10s;  // a frame that the encoder kept for longer would not show the fault
constexpr Duration kTimeToSave = 20s;
constexpr Duration kTendInterval = 100ms;
constexpr int kMostUnstamped = 128;  // MPEG-TS needs a stamp only every 0.7 s

constexpr std::string_view kInTheFuture =
    "frames are stamped later than they arrive, so that is not their capture time";
constexpr std::string_view kKeepsTime = "the stamps of sound count samples, which shows nothing of its clock's drift";

TimelineTime on_timeline(SwitcherTime time) { return TimelineTime(time.time_since_epoch()); }

}  // namespace

Result<std::unique_ptr<Publication>> Publication::open(const Choices& choices) {
  if (const Result<> named = check_name(choices.camera); !named) return failure("camera=NAME: {}", named.error());
  return find_settings(choices.settings)
      .and_then([&](Settings settings) {
        if (!choices.socket.empty()) settings.agent.socket = choices.socket;
        return Publisher::open({.agent = agent_socket(settings), .name = "gstreamer"});
      })
      .map([&](std::unique_ptr<Publisher>&& publisher) {
        return std::make_unique<Publication>(choices, std::move(publisher));
      });
}

Publication::Publication(const Choices& choices, std::unique_ptr<Publisher> publisher)
    : options_{.camera = choices.camera,
               .timing = {.exact_stamps = true},
               .trim = media::Trim(choices.offset),
               .genlock = choices.genlock},
      publisher_(*publisher),
      courier_(std::move(publisher)),
      stamps_(publisher_.host(), true),
      pictures_(publisher_, options_, stamps_, [](const std::string& /*remark*/) {}),
      thread_([this](const std::stop_token& stop) { keep_tending(stop); }) {}

Publication::~Publication() {
  thread_ = {};
  const Courier::Turn turn(courier_);
  publisher_.plan_closings(false);
  end_runs();
}

void Publication::keep_tending(const std::stop_token& stop) {
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex_);
  while (!stopped.wait_for(lock, stop, kTendInterval, [&] { return stop.stop_requested(); })) {
    const Courier::Turn turn(courier_);
    pictures_.note_encoder_alive();
    if (tended_) tended_ = pictures_.tend(publisher_.now());
  }
}

std::optional<media::Timing> Publication::timing_of(const Buffer& buffer) {
  if (!buffer.captured) return std::nullopt;
  const auto [now, machine_now] = buffer.now;
  const SwitcherTime captured = *buffer.captured;
  clock_.add(on_timeline(now), {machine_now, Anchor().error});
  clock_.forget_before(on_timeline(std::min(captured, now)));
  const SwitcherTime latest = now + std::max(options_.trim.at(machine_now), 0ns) + kMostAhead;
  if (captured > latest) doubted_until_ = now + kDoubtLasts;
  Moment exact = clock_.at(on_timeline(std::min(captured, latest))).value_or(Moment{});
  exact.error = std::max(exact.error - media::CameraRun::kStampError, 0ns);
  return media::Timing{.pts = on_timeline(captured),
                       .decode_lead = std::max(captured - buffer.decoded.value_or(captured), 0ns),
                       .stamp = {.fault = now < doubted_until_ ? kInTheFuture : "", .exact = exact},
                       .has_dts = buffer.decoded.has_value()};
}

Result<> Publication::send(const Buffer& buffer) {
  const std::scoped_lock lock(mutex_);
  const Courier::Turn turn(courier_);
  if (!tended_) return tended_;
  if (buffer.bytes.size() > kMaxFrameBytes)
    return failure("a frame may have {} bytes, and this one has {}", kMaxFrameBytes, buffer.bytes.size());
  unstamped_ = buffer.captured ? 0 : unstamped_ + 1;
  if (unstamped_ > kMostUnstamped)
    return failure("its frames have no timestamps; their source must stamp them before the encoder");
  const media::Piece piece{.format = static_cast<uint32_t>(buffer.codec),
                           .bytes = buffer.bytes,
                           .timing = timing_of(buffer),
                           .arrival = {buffer.now.second},
                           .end = media::Piece::End::proven,
                           .after_loss = buffer.after_loss,
                           .is_damaged = buffer.is_damaged,
                           .needs_others = buffer.needs_others};
  Result<> sent = is_video(buffer.codec) ? send_picture(piece, buffer.rate) : send_sound(piece);
  has_refused_frames_ = has_refused_frames_ || pictures_.outlet().refused();
  return sent;
}

Result<> Publication::send_picture(const media::Piece& piece, std::optional<FrameRate> rate) {
  sound_.reset();
  if (rate != std::exchange(options_.timing.rate, rate)) pictures_.note_new_rate();
  return pictures_.add(piece);
}

Result<> Publication::send_sound(const media::Piece& piece) {
  if (!sound_) {
    if (Result<> ended = pictures_.end_of_stream(); !ended) return ended;
    sound_.emplace(piece.format);
  }
  std::deque<media::Packet> frames;
  sound_->add(piece, frames);
  media::TrackOutlet& outlet = pictures_.outlet();
  if (sound_->is_unreadable()) return outlet.refuse("its buffers are not AAC in ADTS frames; use aacparse");
  if (sound_->lacks_channel_list()) return outlet.refuse("its AAC does not state its layout of channels");
  for (media::Packet& frame : frames) {
    const FrameRate rate = frame.stated_rate.value_or(FrameRate{});
    const media::CameraRun* run = outlet.run();
    if (run == nullptr || run->camera().format != frame.format || run->camera().rate != rate) {
      if (Result<> started = outlet.start_run(frame.format, rate, 0); !started) return started;
    }
    media::Captured time = stamps_.read(frame, false);
    time.assumption = kKeepsTime;
    if (Result<> sent = outlet.send({{std::move(frame)}, {0}, {time}}); !sent) return sent;
  }
  return {};
}

std::string Publication::problem() {
  const std::scoped_lock lock(mutex_);
  const Courier::Turn turn(courier_);
  if (!publisher_.problem().empty()) return publisher_.problem();
  const media::CameraRun* run = pictures_.outlet().run();
  if (run == nullptr) return pictures_.outlet().refusal();
  if (run->is_undecodable()) return "frames were lost, so it is waiting for a keyframe";
  const CameraState state = run->state();
  return state.condition == CameraCondition::assumed ? "" : state.reason;
}

void Publication::end_runs() {
  if (tended_) tended_ = pictures_.end_of_stream();
  pictures_.outlet().end_run();
}

bool Publication::finish() {
  thread_ = {};
  const Courier::Turn turn(courier_);
  end_runs();
  const bool had_no_stamps = unstamped_ > 0 && clock_.empty();
  return publisher_.finish(kTimeToSave) && tended_ && !has_refused_frames_ && !had_no_stamps;
}

}  // namespace framealign::switcher
