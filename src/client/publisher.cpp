#include "client/publisher.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "client/deadline.h"

namespace framealign {
namespace {
constexpr Duration kFirstContactWait = 1s;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kLongestRestart = 30s;
constexpr Duration kLongestWaitForKeyframe = 2s;
constexpr Duration kBusyAgentWait = 5ms;  // well inside a frame period, so that the encoder keeps its pace

bool precedes(uint64_t ticks, uint64_t other, uint8_t wrap_bits) {
  return static_cast<int64_t>((ticks - other) << (64 - wrap_bits)) < 0;
}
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
  if (auto valid = check(camera); !valid) return failure("cannot open the camera: {}", valid.error());
  forget_closed_sources();
  if (std::ranges::count_if(sources_, [](const auto& entry) { return !entry.second.closed; }) == kMaxCamerasPerAgent) {
    return failure("an agent takes {} cameras at most", kMaxCamerasPerAgent);
  }

  const Slot slot = camera.slot = next_slot_++;
  Source source{.setup = std::move(camera)};
  take_over_gop(source);
  announce(sources_[slot] = std::move(source));
  push();
  return slot;
}

// finish() still waits for a closed camera's last frames.
void Publisher::forget_closed_sources() {
  std::erase_if(sources_, [this](const auto& entry) {
    const Source& source = entry.second;
    if (!source.closed || source.is_held || source.unanswered_tag != 0) return false;
    if (source.gop != Gop::unbegun && gop_ends_.size() < kMaxCamerasPerAgent)
      gop_ends_[source.setup.name] = {source.gop, source.last_taken, source.sent_through};
    return true;
  });
}

void Publisher::take_over_gop(Source& source) {
  if (const auto ended = gop_ends_.extract(source.setup.name)) {
    source.gop = ended.mapped().gop;
    source.last_taken = ended.mapped().last_taken;
    source.sent_through = ended.mapped().sent_through;
  }
  for (auto& [slot, earlier] : sources_) {
    if (earlier.closed && earlier.setup.name == source.setup.name)
      source.gop = std::max(source.gop, std::exchange(earlier.gop, Gop::unbegun));
  }
  if (!source.setup.continues || source.setup.follows == OpenCamera::kAfterLoss) source.gop = Gop::unbegun;
}

template <class Call>
void Publisher::now_or_after_restart(Source& source, Call call) {
  if (source.is_held) {
    restart_->held_calls.emplace_back(std::move(call));
  } else {
    call();
  }
}

// A keyframe is the best place, since the rest of a GOP can go on only once the agent has confirmed its start.
void Publisher::hold_if_restarting(Source& source, FrameTiming next) {
  const bool starts_bundle = next.key || precedes(source.greatest_pts, next.pts, source.setup.wrap_bits);
  if (starts_bundle) source.greatest_pts = next.pts;
  if (!restart_ || source.is_held || !starts_bundle) return;
  if (!next.key && now() < restart_->began + kLongestWaitForKeyframe) return;
  if (link_) wire::send(*link_, CloseCamera{source.setup.slot});
  source.is_held = true;
  now_or_after_restart(source, [this, &source] { announce(source); });
}

// With no agent, the held frames are left out as any others would be.
void Publisher::end_restart() {
  if (!restart_) return;
  const Restart restart = *std::exchange(restart_, std::nullopt);
  for (auto& [slot, source] : sources_) source.is_held = false;
  for (const auto& call : restart.held_calls) call();
}

Result<> Publisher::restart_timeline(Slot slot) {
  return find(slot).map([&](Source* source) {
    now_or_after_restart(*source, [this, source] {
      source->last_anchor.reset();
      source->gop = Gop::unbegun;
      announce(*source);
    });
    push();
  });
}

Result<> Publisher::close_camera(Slot slot) {
  return find(slot).map([&](Source* source) {
    source->closed = true;
    now_or_after_restart(*source, [this, closing = CloseCamera{slot, !closings_are_planned_}] {
      if (link_) wire::send(*link_, closing);
    });
    push();
  });
}

Result<> Publisher::anchor(Slot slot, uint64_t ticks, MachineTime time, Duration error) {
  const Anchor anchor{slot, ticks, time, error};
  return check(anchor).and_then([&] { return find(slot); }).map([&](Source* source) {
    now_or_after_restart(*source, [this, source, anchor] {
      source->last_anchor = anchor;
      if (link_) wire::send(*link_, anchor);
    });
    push();
  });
}

Result<> Publisher::doubt(Slot slot, std::string_view reason) {
  return check(Doubt{slot, std::string(reason)}).and_then([&] { return find(slot); }).map([&](Source* source) {
    now_or_after_restart(*source, [this, source, doubt = Doubt{slot, std::string(reason)}] {
      if (std::exchange(source->doubt, doubt.reason) != doubt.reason && link_) wire::send(*link_, doubt);
    });
  });
}

void Publisher::ask(const AskHouseTime& question) {
  if (link_ && agent_tells_house_time_) wire::send(*link_, question);
  push();
}

void Publisher::expect(const ExpectFrames& frames) {
  const auto told = expected_.find(frames.camera);
  if (told == expected_.end() ? frames.is_empty() : told->second == frames) return;
  expected_.erase(frames.camera);
  if (!frames.is_empty()) expected_[frames.camera] = frames;
  if (link_) wire::send(*link_, frames);
  push();
}

Result<bool> Publisher::send(Slot slot, FrameTiming timing, Bytes payload) {
  if (payload.empty() || payload.size() > kMaxFrameBytes) {
    return failure("a frame needs 1 to {} bytes, and this one has {}", kMaxFrameBytes, payload.size());
  }
  if (auto valid = check(EncodedFrame{.basis = timing.basis, .error = timing.error}); !valid)
    return tl::unexpected(valid.error());
  return find(slot).map([&](Source* source) {
    const uint64_t tag = ++counts_.offered;
    poll();
    hold_if_restarting(*source, timing);
    if (source->is_held) {
      restart_->held_bytes += payload.size();
      now_or_after_restart(*source, [=, this, since = now()] { deliver(*source, tag, timing, payload, since); });
      return true;
    }
    const uint64_t connection = connections_;
    const bool will_be_taken = deliver(*source, tag, timing, std::move(payload));
    push();
    return will_be_taken && link_ && connections_ == connection;
  });
}

bool Publisher::deliver(Source& source, uint64_t tag, FrameTiming timing, Bytes payload, MachineTime kept_since) {
  if (!link_) {
    frames_lost_ = true;
    source.gop = std::min(source.gop, Gop::broken);
    return false;
  }
  if (timing.key) {
    if (source.is_aside) {
      wire::send(*link_, CloseCamera{source.setup.slot});
      announce(source);
    }
    source.gop = Gop::whole;
  } else if (source.awaits_keyframe) {
    if (source.gop == Gop::unbegun) return false;
    set_aside(source);
  }
  const bool will_be_taken = source.note_sent(tag, timing);
  // The agent reads in turns, and must not take its own wait for a late frame. With a declared delay it reads at once.
  if (kept_since == MachineTime{} && source.setup.declared_delay < 0ns) kept_since = now();
  const EncodedFrame frame{source.setup.slot,       tag,          timing.pts,   timing.dts, timing.key,
                           hash_of(payload.view()), timing.basis, timing.error, kept_since};
  wire::send(*link_, frame, std::move(payload));
  return will_be_taken && !source.is_aside && source.gop != Gop::taken;
}

// In an open GOP, the frames shown just before a run's first keyframe cannot be decoded, and the agent leaves them out.
bool Publisher::Source::note_sent(uint64_t tag, FrameTiming timing) {
  if (first_key && !awaits_keyframe && !timing.key && precedes(timing.pts, *first_key, setup.wrap_bits)) return false;
  first_key = std::exchange(awaits_keyframe, false) ? std::optional(timing.pts) : std::nullopt;
  if (timing.key || precedes(sent_through, timing.pts, setup.wrap_bits)) sent_through = timing.pts;
  unanswered_tag = tag;
  ++untaken;
  return true;
}

bool Publisher::finish(Duration timeout) {
  const MachineTime deadline = deadline_after(*host_, timeout);
  for (const auto& [slot, source] : sources_) {
    if (!source.closed) invariant(close_camera(slot).has_value());
  }
  // The agent may take nothing of a camera that it has refused, and says no more about it once it is closed.
  const auto over = [this] {
    return in_flight_.empty() && std::ranges::all_of(sources_ | std::views::values, [](const Source& source) {
             return !source.is_held &&
                    (source.unanswered_tag == 0 || source.state.condition == CameraCondition::refused);
           });
  };
  return host_->run_until(over, deadline) && unconfirmed_cameras().empty() && !frames_lost_;
}

// A link that died while the encoder made no call shows only now, and the agent may long be back.
void Publisher::poll() {
  host_->run_until(MachineTime::min());
  if (!link_ && now() >= next_connection_at_) connect();
  // The link must then have room for what is held, and for what follows.
  if (restart_ && restart_->held_bytes > options_.max_queued_bytes / 2) end_restart();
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
  retry_->cancel();
  if (restart_ && now() > restart_->began + kLongestRestart) end_restart();
  next_connection_at_ = now() + kRetryInterval;
  ++connections_;
  link_ = host_->connect(options_.agent, *this);
  wire::send(*link_, Hello{.purpose = Purpose::encode, .name = options_.name, .instance = host_->random()});
  wire::send(*link_, HandOverOffer{});
  for (auto& [slot, source] : sources_) {
    if (!source.closed && !source.is_held) announce(source);
  }
  for (const ExpectFrames& frames : expected_ | std::views::values) wire::send(*link_, frames);
}

void Publisher::announce(Source& source) {
  OpenCamera& setup = source.setup;
  if (setup.follows != OpenCamera::kAfterLoss || source.gop == Gop::whole) {
    setup.continues = source.gop == Gop::whole;
    setup.follows = source.gop >= Gop::taken ? source.last_taken : Position{};
  }
  setup.sent_through = setup.follows.run != 0 ? source.sent_through : 0;
  source.awaits_keyframe = !setup.continues && setup.follows.run == 0;
  source.first_key.reset();
  source.is_aside = false;
  open_run(source, setup);
}

// The rest of a GOP that has lost a frame goes to a run that is only saved.
void Publisher::set_aside(Source& source) {
  OpenCamera setup = source.setup;
  setup.continues = true;
  setup.follows = OpenCamera::kAfterLoss;
  source.awaits_keyframe = false;
  source.is_aside = true;
  wire::send(*link_, CloseCamera{setup.slot});
  open_run(source, setup);
}

void Publisher::open_run(Source& source, const OpenCamera& setup) {
  source.state = CameraState{.slot = source.setup.slot};
  if (!link_) return;
  wire::send(*link_, setup);
  if (source.last_anchor) wire::send(*link_, *source.last_anchor);
  if (!source.doubt.empty()) wire::send(*link_, Doubt{source.setup.slot, source.doubt});
}

// Whatever stays queued here needs a Courier or the encoder's next call, so it is worth a short wait.
void Publisher::push() {
  poll();
  host_->run_until([this] { return !has_unsent_bytes(); }, now() + kBusyAgentWait);
  if (link_ && link_->queued_bytes() > options_.max_queued_bytes) on_closed("it has stopped reading");
}

std::set<std::string> Publisher::unconfirmed_cameras() const {
  std::set<std::string> cameras;
  for (const InFlight& each : in_flight_ | std::views::values) cameras.insert(each.camera);
  for (const Source& source : sources_ | std::views::values) {
    if (source.unanswered_tag != 0) cameras.insert(source.setup.name);
  }
  return cameras;
}

void Publisher::on_message(Message& message) {
  const Result<> handled =
      wire::dispatch<Welcome, Goodbye, Heartbeat, HandOver, CameraState, FrameTaken, FramesSaved, HouseTime>(
          message, [this](const auto& decoded) -> Result<> {
            on(decoded);
            return {};
          });
  if (!handled) on_closed(handled.error());
}

void Publisher::on_closed(const std::string& reason) {
  const std::set<std::string> may_have_lost_frames = unconfirmed_cameras();
  frames_lost_ |= !may_have_lost_frames.empty();
  for (auto& [camera, end] : gop_ends_) {
    if (may_have_lost_frames.contains(camera)) end.gop = std::min(end.gop, Gop::taken);
  }
  problem_ = fmt::format("no agent at {}: {}", options_.agent.text(), reason);
  in_flight_.clear();
  agent_tells_house_time_ = false;
  for (auto& [slot, source] : sources_) {
    const bool stays_live =
        !may_have_lost_frames.contains(source.setup.name) && (options_.continues_after_restarts || source.is_held);
    if (!stays_live) source.gop = std::min(source.gop, source.unanswered_tag == 0 ? Gop::taken : Gop::broken);
    source.unanswered_tag = source.untaken = 0;
  }
  link_.reset();
  retry_->set(next_connection_at_);
}

void Publisher::on(const Welcome& welcome) {
  agent_tells_house_time_ = welcome.has(Feature::house_time);
  problem_.clear();
  end_restart();
}

void Publisher::on(const HandOver& /*request*/) {
  problem_ = fmt::format("the agent at {} is stopping", options_.agent.text());
  if (!restart_) restart_ = Restart{now()};
}

void Publisher::on(const Goodbye& goodbye) { on_closed(goodbye.reason); }

void Publisher::on(const CameraState& state) {
  const auto found = sources_.find(state.slot);
  if (found == sources_.end()) return;
  // The agent keeps nothing of a camera while it refuses it for its key.
  const auto is_refused = [](const CameraState& either) { return either.condition == CameraCondition::refused; };
  Source& source = found->second;
  if (is_refused(state) || is_refused(source.state)) source.gop = std::min(source.gop, Gop::broken);
  source.state = state;
}

void Publisher::on(const FrameTaken& taken) {
  ++counts_.taken;
  InFlight& in_flight = in_flight_[taken.slot];
  ++in_flight.frames;
  const auto found = sources_.find(taken.slot);
  if (found == sources_.end()) return;
  Source& source = found->second;
  in_flight.camera = source.setup.name;
  source.last_taken = {taken.run, taken.index};
  source.untaken -= std::min<uint64_t>(source.untaken, 1);
  if (source.unanswered_tag != taken.tag) return;
  source.unanswered_tag = 0;
  frames_lost_ |= std::exchange(source.untaken, 0) > 0;
}

void Publisher::on(const FramesSaved& saved) {
  const auto found = in_flight_.find(saved.slot);
  if (found == in_flight_.end()) return;
  const uint64_t frames = std::min(found->second.frames, saved.end - saved.first);
  counts_.saved += frames;
  found->second.frames -= frames;
  if (found->second.frames == 0) in_flight_.erase(found);
}

}  // namespace framealign
