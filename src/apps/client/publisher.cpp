#include "apps/client/publisher.h"

#include <algorithm>

#include "apps/client/deadline.h"
#include "base/core/limits.h"

namespace framealign {
namespace {
constexpr Duration kFirstContactWait = 1s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kBusyAgentWait = 5ms;  // well inside a frame period, so that the encoder keeps its pace
}  // namespace

Publisher::Publisher(PublisherOptions options, std::unique_ptr<RealHost> host)
    : options_(std::move(options)),
      host_(std::move(host)),
      retry_(host_->make_timer([this] { connect(); })),
      problem_(fmt::format("the agent at {} has not answered yet", options_.agent.text())) {}

Result<std::unique_ptr<Publisher>> Publisher::open(PublisherOptions options, HostOptions host_options) {
  if (auto named = check_name(options.name); !named) return tl::unexpected(named.error());
  auto host = RealHost::create(std::move(host_options));
  if (!host) return tl::unexpected(host.error());
  std::unique_ptr<Publisher> self(new Publisher(std::move(options), std::move(*host)));
  self->connect();
  self->host_->run_until([&] { return !self->link_ || self->problem_.empty(); }, self->now() + kFirstContactWait);
  return self;
}

Result<Publisher::Slot> Publisher::add_camera(OpenCamera camera) {
  if (auto named = check_name(camera.name); !named) return tl::unexpected(named.error());
  if (!camera.rate.valid()) return failure("camera {} needs a frame rate above zero", camera.name);
  if (camera.ticks_per_second == 0) return failure("camera {} needs ticks_per_second above zero", camera.name);
  // finish() still waits for a closed camera's last frames.
  std::erase_if(sources_, [](const auto& entry) { return entry.second.closed && entry.second.unanswered_tag == 0; });
  if (std::ranges::count_if(sources_, [](const auto& entry) { return !entry.second.closed; }) == kMaxCamerasPerAgent) {
    return failure("an agent takes {} cameras at most", kMaxCamerasPerAgent);
  }

  const Slot slot = camera.slot = next_slot_++;
  announce(sources_[slot] = Source{.setup = std::move(camera)});
  push();
  return slot;
}

Result<> Publisher::restart_timeline(Slot slot) {
  return find(slot).map([&](Source* source) {
    source->last_anchor.reset();
    announce(*source);
    push();
  });
}

Result<> Publisher::close_camera(Slot slot) {
  return find(slot).map([&](Source* source) {
    source->closed = true;
    if (link_) wire::send(*link_, CloseCamera{slot, !closings_are_planned_});
    push();
  });
}

Result<> Publisher::anchor(Slot slot, uint64_t ticks, MachineTime time, Duration error) {
  return find(slot).map([&](Source* source) {
    source->last_anchor = Anchor{slot, ticks, time, error};
    if (link_) wire::send(*link_, *source->last_anchor);
    push();
  });
}

Result<> Publisher::doubt(Slot slot, std::string_view reason) {
  return find(slot).map([&](Source* source) {
    if (source->doubt == reason) return;
    source->doubt = reason;
    if (link_) wire::send(*link_, Doubt{slot, source->doubt});
  });
}

Result<bool> Publisher::send(Slot slot, FrameTiming timing, Bytes payload) {
  if (payload.empty() || payload.size() > kMaxFrameBytes) {
    return failure("a frame needs 1 to {} bytes, and this one has {}", kMaxFrameBytes, payload.size());
  }
  return find(slot).map([&](Source* source) {
    const uint64_t tag = ++counts_.offered;
    if (!link_) poll();
    const bool usable = link_ && (timing.key || !source->awaits_keyframe);
    frames_lost_ |= !usable && (!link_ || source->cut_off);
    if (usable) {
      source->awaits_keyframe = source->cut_off = false;
      source->unanswered_tag = tag;
      const EncodedFrame frame{slot, tag, timing.pts, timing.dts, timing.key, hash_of(payload.view())};
      wire::send(*link_, frame, std::move(payload));
    }
    push();
    return usable && link_;
  });
}

bool Publisher::finish(Duration timeout) {
  const MachineTime deadline = deadline_after(*host_, timeout);
  for (const auto& [slot, source] : sources_) {
    if (!source.closed) invariant(close_camera(slot).has_value());
  }
  return host_->run_until([this] { return all_answered(); }, deadline) && !frames_lost_;
}

Result<CameraState> Publisher::state(Slot slot) const {
  const auto found = sources_.find(slot);
  if (found == sources_.end()) return failure("there is no camera in slot {}", slot);
  return problem_.empty() ? found->second.state : CameraState{slot, CameraCondition::starting, problem_};
}

Result<Publisher::Source*> Publisher::find(Slot slot) {
  const auto found = sources_.find(slot);
  if (found == sources_.end() || found->second.closed) return failure("there is no open camera in slot {}", slot);
  return &found->second;
}

void Publisher::connect() {
  link_ = host_->connect(options_.agent, *this);
  wire::send(*link_, Hello{.purpose = Purpose::encode, .name = options_.name, .instance = host_->random()});
  for (auto& [slot, source] : sources_) {
    if (!source.closed) announce(source);
  }
}

void Publisher::announce(Source& source) {
  source.awaits_keyframe = true;
  source.state = CameraState{.slot = source.setup.slot};
  if (!link_) return;
  wire::send(*link_, source.setup);
  if (source.last_anchor) wire::send(*link_, *source.last_anchor);
  if (!source.doubt.empty()) wire::send(*link_, Doubt{source.setup.slot, source.doubt});
}

// Whatever stays queued here waits for the encoder's next call, so it is worth a short wait.
void Publisher::push() {
  poll();
  host_->run_until([this] { return !link_ || link_->queued_bytes() == 0; }, now() + kBusyAgentWait);
  if (link_ && link_->queued_bytes() > options_.max_queued_bytes) on_closed("it has stopped reading");
}

bool Publisher::all_answered() const {
  return in_flight_ == 0 &&
         std::ranges::all_of(sources_, [](const auto& entry) { return entry.second.unanswered_tag == 0; });
}

void Publisher::on_message(Message& message) {
  const Result<> handled = wire::dispatch<Welcome, Goodbye, Heartbeat, CameraState, FrameTaken, FramesSaved>(
      message, [this](const auto& decoded) -> Result<> {
        on(decoded);
        return {};
      });
  if (!handled) on_closed(handled.error());
}

void Publisher::on_closed(const std::string& reason) {
  frames_lost_ |= !all_answered();
  problem_ = fmt::format("no agent at {}: {}", options_.agent.text(), reason);
  in_flight_ = 0;
  for (auto& [slot, source] : sources_) {
    source.unanswered_tag = 0;
    source.cut_off |= !source.awaits_keyframe;
  }
  link_.reset();
  retry_->set(now() + kRetryInterval);
}

void Publisher::on(const Welcome& /*welcome*/) { problem_.clear(); }

void Publisher::on(const Goodbye& goodbye) { on_closed(goodbye.reason); }

void Publisher::on(const CameraState& state) {
  if (const auto found = sources_.find(state.slot); found != sources_.end()) found->second.state = state;
}

void Publisher::on(const FrameTaken& taken) {
  ++counts_.taken;
  ++in_flight_;
  const auto found = sources_.find(taken.slot);
  if (found != sources_.end() && found->second.unanswered_tag == taken.tag) found->second.unanswered_tag = 0;
}

void Publisher::on(const FramesSaved& saved) {
  const uint64_t frames = std::min(in_flight_, saved.end - saved.first);
  counts_.saved += frames;
  in_flight_ -= frames;
}

}  // namespace framealign
