#include "agent/capture/encoder_link.h"

#include <algorithm>
#include <utility>

#include "agent/capture/house_time.h"
#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kHelloWithin = 10s;
constexpr Duration kStillAfter = 1s;
constexpr Duration kLeastPeriodToGather = 15ms;  // even urgent input waits for 10 ms, which would pass for a drop
constexpr size_t kMaxUnreadBytes = size_t{16} << 20;

}  // namespace

EncoderLink::EncoderLink(const IntakeContext& context, std::unique_ptr<Link> link, FindFeed find_feed, Closed closed,
                         Parted parted)
    : context_(context),
      link_(std::move(link)),
      find_feed_(std::move(find_feed)),
      closed_(std::move(closed)),
      parted_(std::move(parted)),
      connected_(host_.now()) {}

void EncoderLink::on_message(Message& message) {
  const auto route = [&](const auto& decoded) { return handle(decoded, message.payload); };
  const Result<> result = greeted_ ? wire::dispatch<EncodedFrame, Anchor, OpenCamera, Doubt, CloseCamera, HandOverOffer,
                                                    AskHouseTime, ExpectFrames, Heartbeat, Goodbye>(message, route)
                                   : greet(message);
  if (!result) refuse(result.error());
}

void EncoderLink::on_closed(const std::string& /*reason*/) {
  closed_(*link_);
  for (auto& [number, slot] : slots_) detach(slot, false);
  slots_.clear();
  expected_.clear();
  link_.reset();
}

void EncoderLink::ask_to_hand_over() {
  if (!closed() && can_hand_over_) wire::send(*link_, HandOver{});
}

bool EncoderLink::is_handing_over(MachineTime now) const {
  return can_hand_over_ &&
         std::ranges::any_of(slots_, [&](const auto& entry) { return entry.second.last_frame_at > now - kStillAfter; });
}

void EncoderLink::hang_up() {
  if (closed()) return;
  for (auto& [number, slot] : slots_) detach(slot, true);
  on_closed({});
}

void EncoderLink::tick(MachineTime now) {
  if (closed()) return;
  if (!greeted_ && now - connected_ > kHelloWithin) return refuse("no Hello came");
  if (link_->queued_bytes() > kMaxUnreadBytes) return refuse("the encoder does not read the agent's answers");
  for (auto& [number, slot] : slots_) attach(slot);
}

void EncoderLink::report_refusals(std::vector<CameraReport>& reports) const {
  for (const auto& [number, slot] : slots_) {
    if (slot.take != nullptr || reports.size() >= kMaxCamerasPerAgent) continue;
    reports.push_back({slot.camera.name, slot.camera.rate, CameraCondition::refused, slot.refusal});
  }
}

void EncoderLink::refuse(const std::string& reason) {
  host_.count("encoder_refused");
  host_.log(Severity::warning, fmt::format("closing an encoder's link: {}", reason));
  wire::send(*link_, Goodbye{reason});
  on_closed(reason);
}

Result<> EncoderLink::greet(const Message& message) {
  const Result<Hello> hello = read_hello(message);
  if (!hello) return tl::unexpected(hello.error());
  if (hello->purpose != Purpose::encode) return failure("this is an agent's socket, for encoders only");
  greeted_ = true;
  wire::send(*link_, Welcome{.name = "agent", .version = hello->agreed_version()});
  return {};
}

Result<> EncoderLink::handle(const OpenCamera& camera, Bytes& /*payload*/) {
  if (auto valid = check(camera); !valid) {
    return failure("cannot open the camera in slot {}: {}", camera.slot, valid.error());
  }
  if (!link_->peer().may(Action::publish, camera.name)) return failure("this key may not publish {}", camera.name);
  if (!slots_.contains(camera.slot) && slots_.size() >= kMaxCamerasPerAgent) {
    return failure("an encoder can have at most {} cameras open", kMaxCamerasPerAgent);
  }
  if (camera.declared_delay >= 0ns) link_->read_promptly();
  Slot& slot = slots_[camera.slot];
  const bool restarts = slot.take != nullptr && slot.camera.name == camera.name;
  const auto restarted = restarts ? std::optional(slot.take->timeline()) : std::nullopt;
  detach(slot, true);
  slot = {.camera = camera};
  if (attach(slot) && restarted) slot.take->follow(*restarted);
  return {};
}

Result<> EncoderLink::handle(const Anchor& anchor, Bytes& /*payload*/) {
  if (auto valid = check(anchor); !valid) return valid;
  return find_slot(anchor.slot).map([&](Slot* slot) {
    if (attach(*slot)) slot->take->add_anchor(anchor);
  });
}

Result<> EncoderLink::handle(const EncodedFrame& frame, Bytes& payload) {
  if (auto valid = check(frame); !valid) return valid;
  if (payload.size() > kMaxFrameBytes) return failure("a frame can have at most {} bytes", kMaxFrameBytes);
  if (hash_of(payload.view()) != frame.hash) return failure("frame {} does not match its hash", frame.tag);
  return find_slot(frame.slot).map([&](Slot* slot) {
    if (!attach(*slot)) return;
    const MachineTime now = host_.now();
    slot->last_frame_at = now;
    // Only its arrival shows whether such a frame follows a drop, so input must not gather for long.
    if (!slot->camera.pts_is_a_clock && frame.kept_since == MachineTime{}) {
      link_->set_urgency({{now, now}});
      if (slot->camera.rate.period() < kLeastPeriodToGather && !std::exchange(reads_promptly_, true))
        link_->read_promptly();
    }
    slot->take->add_frame(frame, std::move(payload), now);
    slot->feed->pump(now);
  });
}

Result<> EncoderLink::handle(const Doubt& doubt, Bytes& /*payload*/) {
  if (auto valid = check(doubt); !valid) return valid;
  return find_slot(doubt.slot).map([&](Slot* slot) {
    slot->doubt = doubt.reason;
    if (attach(*slot)) slot->take->set_doubt(doubt.reason);
  });
}

Result<> EncoderLink::handle(const CloseCamera& camera, Bytes& /*payload*/) {
  return find_slot(camera.slot).map([&](Slot* slot) {
    detach(*slot, !camera.unplanned);
    slots_.erase(camera.slot);
  });
}

Result<> EncoderLink::handle(const HandOverOffer& /*offer*/, Bytes& /*payload*/) {
  can_hand_over_ = true;
  return {};
}

Result<> EncoderLink::handle(const AskHouseTime& question, Bytes& /*payload*/) {
  wire::send(*link_, house_time_for(question, context_));
  return {};
}

Result<> EncoderLink::handle(const ExpectFrames& frames, Bytes& /*payload*/) {
  if (auto named = check_name(frames.camera); !named) return named;
  if (!link_->peer().may(Action::publish, frames.camera)) return failure("this key may not publish {}", frames.camera);
  expected_.erase(frames.camera);
  if (frames.is_empty()) return {};
  if (expected_.size() >= kMaxCamerasPerAgent) return failure("an encoder has at most {} cameras", kMaxCamerasPerAgent);
  const MachineTime to = std::clamp(frames.to, MachineTime{}, host_.now());
  expected_[frames.camera] = {frames.camera, std::clamp(frames.from, MachineTime{}, to), to, !frames.any()};
  return {};
}

Result<> EncoderLink::handle(const Goodbye& goodbye, Bytes& /*payload*/) {
  on_closed(goodbye.reason);
  return {};
}

Result<EncoderLink::Slot*> EncoderLink::find_slot(uint32_t number) {
  const auto found = slots_.find(number);
  if (found == slots_.end()) return failure("no camera is open in slot {}", number);
  return &found->second;
}

bool EncoderLink::attach(Slot& slot) {
  if (slot.take != nullptr) return true;
  const Result<EncoderSession*> take = find_feed_(slot.camera.name).and_then([&](CameraFeed* feed) {
    slot.feed = feed;
    return feed->open_take(slot.camera, *link_);
  });
  const auto last_run = last_runs_.extract(slot.camera.name);
  if (take && last_run && slot.camera.continues) (*take)->go_on_only_from(last_run.mapped());
  slot.camera.continues = false;  // a later try would have missed frames
  slot.camera.follows = {};
  if (take) {
    slot.take = *take;
    slot.take->set_doubt(slot.doubt);
  } else if (slot.refusal != take.error()) {
    slot.refusal = take.error();
    wire::send(*link_, CameraState{slot.camera.slot, CameraCondition::refused, slot.refusal});
  }
  return take.has_value();
}

void EncoderLink::detach(Slot& slot, bool on_purpose) {
  if (slot.take == nullptr) return;
  parted_(slot.camera.name, on_purpose);
  if (slot.take->run() != 0 && last_runs_.size() < kMaxCamerasPerAgent) last_runs_[slot.camera.name] = slot.take->run();
  std::exchange(slot.take, nullptr)->close();
  slot.feed->pump(host_.now());
}

}  // namespace framealign
