#include "agent/capture/intake.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "agent/capture/camera_feed.h"
#include "agent/capture/encoder_link.h"
#include "base/core/limits.h"
#include "time/beat/instants.h"

namespace framealign {
namespace {

constexpr Duration kTickInterval = 200ms;
constexpr Duration kRememberIdleFeeds = 1min;
constexpr size_t kMaxEncoders = 2 * kMaxCamerasPerAgent;
constexpr size_t kMaxFeeds = 2 * kMaxCamerasPerAgent;

class IntakeImpl final : public Intake {
 public:
  IntakeImpl(Host& host, const IntakeOptions& options, const ClusterClock& clock, const View& view, CameraLogs& logs)
      : context_{host, clock, view, logs, options.waiting_limit, options.serves_time},
        ticker_(host, kTickInterval, [this] { tick(); }) {}

  ~IntakeImpl() override {
    context_.closing = true;
    feeds_.clear();  // while the links can still carry the last frames' names
  }

  Result<> listen(const Address& at) {
    return context_.host.listen(at, [this](std::unique_ptr<Link> link) { return accept(std::move(link)); })
        .map([this](std::unique_ptr<Listener>&& listener) { listener_ = std::move(listener); });
  }

  void ask_to_hand_over() override {
    for (const auto& encoder : encoders_) encoder->ask_to_hand_over();
  }

  bool is_handing_over() const override {
    return std::ranges::any_of(encoders_,
                               [&](const auto& encoder) { return encoder->is_handing_over(context_.host.now()); }) ||
           std::ranges::any_of(feeds_, [](const auto& entry) { return entry.second.owes_acknowledgements(); });
  }

  void close() override {
    listener_.reset();
    context_.closing = true;
    for (const auto& encoder : encoders_) encoder->hang_up();
    std::erase_if(feeds_, [](const auto& entry) { return !entry.second.awaits_name(); });
    context_.closing = false;  // the rest are in the spool, so they can wait for the clock too
  }

  bool awaits_names() const override {
    return std::ranges::any_of(feeds_, [](const auto& entry) { return entry.second.has_takes(); });
  }

  PhaseReport phases() const override {
    const MachineTime now = context_.host.now();
    PhaseReport report{.era = std::max(context_.clock.at(now).value_or(ClockReading{}).era,
                                       context_.clock.timebase(now).value_or(Timebase{}).lineage.era)};
    for (const auto& [name, feed] : feeds_) {
      if (feed.stands_by()) continue;  // two sources of one camera would pass for two that are genlocked
      if (const auto phase = feed.phase(now)) {
        report.cameras.push_back(*phase);
      } else if (feed.open_take() != nullptr) {
        ++report.untimed;
      }
    }
    return report;
  }

  std::vector<CameraReport> take_reports() override {
    std::vector<CameraReport> reports;
    for (const auto& [name, feed] : feeds_) {
      if (EncoderSession* take = feed.open_take()) reports.push_back(take->take_report());
    }
    for (const auto& encoder : encoders_) encoder->report_refusals(reports);
    return reports;
  }

  size_t unlogged_frames() const override {
    size_t frames = 0;
    for (const auto& [name, feed] : feeds_) frames += feed.unlogged_frames();
    return frames;
  }

  std::vector<ClosedCamera> closed_cameras() const override {
    std::vector<ClosedCamera> closed;
    for (const auto& [name, parting] : partings_) {
      const auto feed = feeds_.find(name);
      if (feed != feeds_.end() && feed->second.open_take() != nullptr) continue;
      closed.push_back({name, context_.host.now() - parting.at, parting.on_purpose});
    }
    return closed;
  }

 private:
  struct Parting {
    MachineTime at;
    bool on_purpose = false;
  };

  void note_parting(const std::string& camera, bool on_purpose) {
    partings_[camera] = {context_.host.now(), on_purpose};
    if (partings_.size() <= kMaxCamerasPerAgent) return;
    partings_.erase(std::ranges::min_element(partings_, {}, [](const auto& entry) { return entry.second.at; }));
  }

  Link::Handler* accept(std::unique_ptr<Link> link) {
    std::erase_if(encoders_, [](const auto& encoder) { return encoder->closed(); });
    if (encoders_.size() >= kMaxEncoders) {
      wire::send(*link, Goodbye{fmt::format("an agent takes at most {} encoders", kMaxEncoders)});
      return nullptr;
    }
    encoders_.push_back(std::make_unique<EncoderLink>(
        context_, std::move(link), [this](const std::string& name) { return find_feed(name); },
        [this](const Link& closed) {
          for (auto& [name, feed] : feeds_) feed.forget(closed);
        },
        [this](const std::string& camera, bool on_purpose) { note_parting(camera, on_purpose); }));
    return encoders_.back().get();
  }

  Result<CameraFeed*> find_feed(const std::string& name) {
    if (!feeds_.contains(name) && feeds_.size() >= kMaxFeeds) return failure("this agent has too many cameras");
    return &feeds_.try_emplace(name, context_, name).first->second;
  }

  void tick() {
    context_.pauses.note_running(context_.host.now());
    const MachineTime now = context_.host.now();
    watch_for_era(now);
    context_.era_views.keep_newest();
    for (const auto& encoder : encoders_) encoder->tick(now);
    for (auto& [name, feed] : feeds_) feed.tick(now);
    if (listener_) tell_expected_frames();
    // B-frames that an encoder still holds must not be given instants before those of the pictures that they follow.
    std::erase_if(feeds_, [&](const auto& entry) {
      return entry.second.idle_for(now) > kRememberIdleFeeds && !expected_.contains(entry.first);
    });
    std::erase_if(partings_, [&](const auto& entry) { return now - entry.second.at > kRememberAgents; });
  }

  // Frames that have come are still expected until they are in the log.
  void tell_expected_frames() {
    std::erase_if(expected_, [this](const auto& entry) {
      const auto feed = feeds_.find(entry.first);
      return feed == feeds_.end() || !feed->second.has_waiting_frames();
    });
    for (const auto& encoder : encoders_) expected_.insert(encoder->expected().begin(), encoder->expected().end());
    context_.logs.expect(expected_);
  }

  void watch_for_era(MachineTime now) {
    const std::optional<ClockReading> reading = context_.clock.at(now);
    if (!reading || !context_.is_new(reading->era)) return;
    context_.era = reading->era;
    context_.expect_beats_until = now + kFirstBeatWithin;
  }

  IntakeContext context_;
  std::map<std::string, CameraFeed> feeds_;
  std::map<std::string, Parting> partings_;
  FramesExpected expected_;
  std::vector<std::unique_ptr<EncoderLink>> encoders_;
  std::unique_ptr<Listener> listener_;
  Ticker ticker_;
};

}  // namespace

Result<std::unique_ptr<Intake>> Intake::start(Host& host, const IntakeOptions& options, const ClusterClock& clock,
                                              const View& view, CameraLogs& logs) {
  auto intake = std::make_unique<IntakeImpl>(host, options, clock, view, logs);
  return intake->listen(options.listen).map([&]() -> std::unique_ptr<Intake> { return std::move(intake); });
}

}  // namespace framealign
