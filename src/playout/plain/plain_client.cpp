#include "playout/plain/plain_client.h"

#include <algorithm>
#include <deque>
#include <map>

#include "playout/barrier/camera_release.h"
#include "playout/barrier/frame_finder.h"
#include "playout/plain/plain_route.h"
#include "playout/plain/seal_clock.h"

namespace framealign {
namespace {

constexpr Duration kSearchInterval = 20ms;
constexpr size_t kLiveGroupsOnTheWay = kMaxReady / 2;  // the rest may be held until they are due
constexpr size_t kCompleteGroupsAhead = 8;

class PlainClient final : public Output, private PlainLink::Observer {
 public:
  PlainClient(Host& host, OutputOptions options, std::function<void()> on_ready)
      : host_(host),
        options_(std::move(options)),
        ready_timer_(host.make_timer(std::move(on_ready))),
        search_timer_(host.make_timer([this] { pursue_searches(); })),
        route_(host, options_, view_, *this, [this](PlainLink& link) { watch(link); }) {}

  const Group* next() override {
    if (closed_ || held_.empty()) return nullptr;
    Held& held = held_.front();
    const MachineTime now = host_.now();
    if (now < held.due) {
      ready_timer_->set(held.due);
      return nullptr;
    }
    if (!held.group.frames.empty() && now > held.fit_until) {
      held_.clear();
      route_.start_over();  // the node will name the stale frames in gaps
      return nullptr;
    }
    group_ = std::move(held.group);
    options_.cursor = std::move(held.cursor);
    held_.pop_front();
    ask_for_groups(route_.link());
    return &group_;
  }

  const Group* close() override {
    auto cursor = decode_cursor(options_.cursor);
    if (std::exchange(closed_, true) || !cursor) return nullptr;
    const ClusterTime instant = cursor->last_instant + 1ns;
    group_ = {cursor->next_group++, instant, instant + cursor->delay, cursor->era};
    last_rules_.sealed = cursor->last_instant;
    for (TrackState& state : cursor->tracks) {
      CameraRelease& track = closed_tracks_.emplace_back(state, camera(state.camera)->number, last_rules_);
      track.excuse_through(cursor->own_fault_of(closed_tracks_.size() - 1));
      if (track.has_just_fallen_behind()) track.excuse_through(instant);
      track.close(group_, state.progress.run);
      state = track.state();
    }
    cursor->last_instant = instant;
    options_.cursor = encode_cursor(*cursor);
    return &group_;
  }

  std::vector<std::byte> cursor() const override { return options_.cursor; }

  Result<> add_camera(const std::string& name) override {
    return check_name(name).map([&] {
      changes_[name] = true;
      route_.send({{name}, {}});
    });
  }

  void drop_camera(const std::string& name) override {
    changes_[name] = false;
    route_.send({{}, {name}});
  }

  void fetch(const std::string& name, RunId run, uint64_t seq, std::function<void(Result<Frame>)> done) override {
    finder_.find(camera(name), run, seq, std::move(done));
    search_timer_->set(host_.now());
  }

  std::optional<ClockReading> now() const override { return clock_.at(host_.now()); }
  const View& view() const override { return view_; }
  std::string problem() const override { return route_.problem(); }
  bool blind() const override { return !group_.blind.empty(); }

 private:
  struct Held {
    Group group;
    std::vector<std::byte> cursor;
    MachineTime due = MachineTime::min();
    MachineTime fit_until = MachineTime::max();
  };

  bool live() const { return options_.mode == OutputMode::live; }

  void watch(PlainLink& link) {
    // Until there is a cursor, this keeps a recorder's starting point where it was.
    if (!first_watch_) first_watch_ = host_.now();
    const Duration rewind = live() ? 0ns : options_.rewind + (host_.now() - *first_watch_);
    const std::vector<std::byte>& cursor = held_.empty() ? options_.cursor : held_.back().cursor;
    link.watch(Watch{0,
                     options_.cameras,
                     !live(),
                     options_.delay,
                     options_.auto_delay,
                     rewind,
                     options_.start.value_or(ClusterTime{}),
                     options_.patience,
                     options_.decode_order,
                     options_.instant_picture,
                     options_.keep_unaligned,
                     std::string(text_of(cursor)),
                     wire::Appended{static_cast<uint64_t>(options_.lead.count())},
                     wire::Appended{options_.early_frames ? EarlyFrames::kRoom : 0},
                     {early_frames_.list()}});
    ChangeCameras change;
    for (const auto& [name, wanted] : changes_) (wanted ? change.add : change.drop).push_back(name);
    link.send(change);
    ask_for_groups(link);
  }

  void ask_for_groups(PlainLink& link) const {
    const size_t most = live() ? kMaxReady : kCompleteGroupsAhead;
    link.ask_for_groups(std::min(most - std::min(most, held_.size()), kLiveGroupsOnTheWay));
  }

  void pursue_searches() {
    PlainLink& link = route_.link();
    finder_.maintain(link.watching() ? std::vector<NodeLink*>{&link} : std::vector<NodeLink*>{}, host_.now());
    if (finder_.busy()) search_timer_->set(host_.now() + kSearchInterval);
  }

  const Camera* camera(const std::string& name) override {
    return &cameras_.try_emplace(name, Camera{name, static_cast<uint32_t>(cameras_.size())}).first->second;
  }

  EarlyFrames& early_frames() override { return early_frames_; }
  void on_connection_change() override { route_.review_soon(); }

  void on_group(PlainLink& link, PlainLink::Arrival arrival) override {
    const MachineTime now = host_.now();
    const Duration slowness = clock_.observe(arrival.sent, arrival.group.era, arrival.earliest_sent, now);
    if (!route_.accepts(link, arrival, slowness)) return;
    early_frames_.forget_through(arrival.group.instant);
    Held& held = held_.emplace_back(Held{std::move(arrival.group), std::move(arrival.cursor)});
    if (live()) {
      held.due = now + std::min(held.group.due - arrival.sent, options_.lead) - slowness;
      held.fit_until = arrival.earliest_sent + std::min(arrival.shelf_life, kMaxLiveAge);
    }
    if (held_.size() == 1) ready_timer_->set(std::max(held.due, now));
    ask_for_groups(link);
  }

  void on_view(View view) override {
    if (!view_.newer_than(view)) view_ = std::move(view);
  }

  Result<> on_found(const Found& found, Bytes& payload) override {
    search_timer_->set(host_.now());
    return finder_.on_found(found, payload);
  }

  Host& host_;
  OutputOptions options_;  // its cursor follows the groups given
  std::map<std::string, Camera> cameras_;
  std::map<std::string, bool> changes_;
  EarlyFrames early_frames_;
  std::deque<Held> held_;
  Group group_;
  std::optional<MachineTime> first_watch_;
  View view_;
  SealClock clock_;
  bool closed_ = false;
  ReleaseRules last_rules_;
  std::deque<CameraRelease> closed_tracks_;
  FrameFinder finder_;
  std::unique_ptr<Timer> ready_timer_;
  std::unique_ptr<Timer> search_timer_;
  PlainRoute route_;
};

}  // namespace

Result<std::unique_ptr<Output>> start_plain_client(Host& host, const OutputOptions& options,
                                                   std::function<void()> on_ready) {
  for (const std::string& camera : options.cameras) {
    if (auto valid = check_name(camera); !valid) return failure("the camera's name: {}", valid.error());
  }
  if (!options.cursor.empty()) {
    if (auto cursor = decode_cursor(options.cursor); !cursor) return failure("{}", cursor.error());
  }
  return std::make_unique<PlainClient>(host, options, std::move(on_ready));
}

}  // namespace framealign
