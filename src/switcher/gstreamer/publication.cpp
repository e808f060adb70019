#include "switcher/gstreamer/publication.h"

#include <utility>

#include "apps/settings/resolve.h"
#include "media/common/sound_syntax.h"

namespace framealign::switcher::gstreamer {
namespace {

constexpr Duration kAnchorInterval = 250ms;
constexpr Duration kMostAhead = 1ms;
constexpr Duration kDoubtLasts = 10s;  // a frame that the encoder kept for longer would not show the fault
constexpr Duration kTimeToSave = 20s;

uint64_t ticks_of(SwitcherTime time) { return static_cast<uint64_t>(to_ns(time)); }

}  // namespace

Result<std::unique_ptr<Publication>> Publication::open(Choices choices) {
  if (const Result<> named = check_name(choices.camera); !named) return failure("camera=NAME: {}", named.error());
  return find_settings(choices.settings)
      .and_then([&](Settings settings) {
        if (!choices.socket.empty()) settings.agent.socket = choices.socket;
        return Publisher::open({.agent = agent_socket(settings), .name = "gstreamer"});
      })
      .map([&](std::unique_ptr<Publisher>&& publisher) {
        return std::make_unique<Publication>(std::move(choices), std::move(publisher));
      });
}

Publication::Publication(Choices choices, std::unique_ptr<Publisher> publisher)
    : choices_(std::move(choices)), publisher_(std::move(publisher)) {}

Result<> Publication::follow_format(const Frame& frame) {
  if (take_ && take_->codec == frame.codec && take_->rate == frame.rate) return {};
  if (take_) invariant(publisher_->close_camera(take_->slot).has_value());
  take_.reset();
  const OpenCamera camera{.name = choices_.camera,
                          .rate = frame.rate,
                          .format = static_cast<uint32_t>(frame.codec),
                          .ticks_per_second = 1s / 1ns,
                          .offset = choices_.offset,
                          .genlock = is_video(frame.codec) ? choices_.genlock : Genlock::free_running};
  return publisher_->add_camera(camera).map(
      [&](Publisher::Slot slot) { take_ = Take{slot, frame.codec, frame.rate, media::ParameterSets(frame.codec)}; });
}

Result<> Publication::vouch_for(const Frame& frame) {
  const auto [now, machine_now] = frame.now;
  if (frame.captured > now + kMostAhead) take_->doubted_until = now + kDoubtLasts;
  if (now < take_->doubted_until)
    return publisher_->doubt(take_->slot,
                             "frames are stamped later than they arrive, so that is not their capture time");
  if (frame.captured < take_->next_anchor) return {};
  take_->next_anchor = frame.captured + kAnchorInterval;
  const Result<> trusted = publisher_->doubt(take_->slot, {});
  return trusted ? publisher_->anchor(take_->slot, ticks_of(frame.captured), machine_now - (now - frame.captured))
                 : trusted;
}

Result<> Publication::send(Frame frame) {
  const bool is_picture = is_video(frame.codec);
  if (!is_picture) {
    const auto head = media::read_sound_head(static_cast<uint32_t>(frame.codec), frame.bytes);
    if (!head || head->size != frame.bytes.size()) return failure("each buffer must be one AAC frame; use aacparse");
    frame.rate = head->rate;
    frame.key = true;
  }
  if (Result<> ready = follow_format(frame).and_then([&] { return vouch_for(frame); }); !ready) return ready;
  if (is_picture) take_->sets.learn(media::read_picture_head(frame.codec, frame.bytes));
  if (is_picture && frame.key) take_->sets.complete(frame.bytes);
  // The stamps of sound count samples, which shows nothing of its clock's drift.
  const FrameTiming timing{ticks_of(frame.captured), ticks_of(frame.decoded), frame.key,
                           is_picture ? Basis::measured : Basis::assumed};
  return publisher_->send(take_->slot, timing, Bytes::adopt(std::move(frame.bytes))).map([](bool /*taken*/) {});
}

std::string Publication::problem() {
  if (std::string no_agent = publisher_->problem(); !no_agent.empty() || !take_) return no_agent;
  const CameraState state = publisher_->state(take_->slot).value_or(CameraState{});
  return state.condition == CameraCondition::assumed ? "" : state.reason;
}

bool Publication::finish() {
  take_.reset();
  return publisher_->finish(kTimeToSave);
}

}  // namespace framealign::switcher::gstreamer
