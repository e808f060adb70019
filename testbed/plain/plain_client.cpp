#include "testbed/plain/plain_client.h"

#include <algorithm>
#include <deque>
#include <map>

#include "base/wire/group_messages.h"
#include "base/wire/store_messages.h"
#include "gateway/timing.h"
#include "playout/barrier/barrier.h"
#include "playout/barrier/live/camera_release.h"

namespace framealign {
namespace {

constexpr Duration kRedialInterval = 50ms;

class PlainClient final : public Output, private Link::Handler {
 public:
  PlainClient(Host& host, OutputOptions options, std::vector<Address> gateways, std::function<void()> on_ready)
      : host_(host),
        options_(std::move(options)),
        gateways_(std::move(gateways)),
        ready_timer_(host.make_timer(std::move(on_ready))),
        upkeep_(host, kRedialInterval, [this] { maintain(); }) {
    maintain();
  }

  const Group* next() override {
    if (closed_ || held_.empty()) return nullptr;
    Held& held = held_.front();
    if (live() && !held.group.frames.empty() && host_.now() > held.fit_until) {
      watch();  // the gateway will name the stale frames in gaps
      return nullptr;
    }
    keeping_up_until_ = held.group.blind.empty() ? held.fit_until : MachineTime{};
    group_ = std::move(held.group);
    options_.cursor = std::move(held.cursor);
    held_.pop_front();
    ask_for_groups();
    return &group_;
  }

  // A close cannot wait for the gateway's last group, so this works out from the cursor what a checker must be told.
  const Group* close() override {
    auto cursor = decode_cursor(options_.cursor);
    if (std::exchange(closed_, true) || !cursor) return nullptr;
    say_goodbye();
    const ClusterTime instant = cursor->last_instant + 1ns;
    group_ = {cursor->next_group++, instant, instant + cursor->delay, cursor->era};
    last_rules_.sealed = cursor->last_instant;
    for (TrackState& state : cursor->tracks) {
      name_earlier_runs(state);
      CameraRelease& track = closed_tracks_.emplace_back(state, camera(state.camera)->number, last_rules_);
      track.blame().begin_lapse(cursor->last_instant);
      track.close(group_, state.progress.run);
      state = track.state();
    }
    // While groups keep coming, a run that we have not heard of has had no frame in time.
    for (Gap& gap : group_.gaps) {
      if (gap.run == Gap::kLaterRuns && live() && host_.now() < keeping_up_until_) gap.reason = GapReason::late;
      // A recorder would have waited for what a live output misses.
      if (gap.reason == GapReason::missed && !live()) gap.reason = GapReason::closed;
    }
    cursor->last_instant = instant;
    options_.cursor = encode_cursor(*cursor);
    return &group_;
  }

  void say_goodbye() override { send(Goodbye{}); }

  std::vector<std::byte> cursor() const override { return options_.cursor; }

  Result<> add_camera(const std::string& name) override {
    return check_name(name).map([&] {
      changes_[name] = true;
      send(ChangeCameras{{name}, {}});
    });
  }

  void drop_camera(const std::string& name) override {
    changes_[name] = false;
    send(ChangeCameras{{}, {name}});
  }

  Result<> set_importance(const std::string& name, int importance) override {
    options_.importance[name] = importance;
    send(Rank{options_.priority, {{name, importance}}});
    return {};
  }

  void set_priority(int8_t priority) override { send(Rank{options_.priority = priority}); }

  void fetch(const std::string& name, RunId run, uint64_t seq, std::function<void(Result<Frame>)> done) override {
    searches_.push_back({{++last_ticket_, name, run, seq}, std::move(done)});
    if (searches_.size() <= kMaxOpenLookups) send(searches_.back().request);
  }

  std::optional<ClockReading> now() const override { return std::nullopt; }
  const View& view() const override { return view_; }
  std::string problem() const override { return problem_; }

 private:
  struct Held {
    Group group;
    std::vector<std::byte> cursor;
    MachineTime fit_until;
  };
  struct Search {
    Lookup request;
    std::function<void(Result<Frame>)> done;
  };

  bool live() const { return options_.mode == OutputMode::live; }

  // A recorder may be on its way through several runs of a camera, and `progress` is only of the newest.
  void name_earlier_runs(const TrackState& state) {
    if (!state.places || state.windows.empty()) return;
    for (const RunPlace& place : state.places->runs) {
      const uint64_t first = std::max(place.seq, place.named_before);
      if (!place.is_open || first >= place.limit || (place.run >= state.progress.run && !place.is_left_behind()))
        continue;
      const uint64_t last = place.is_left_behind() ? place.limit - 1 : Gap::kToEndOfRun;
      group_.gaps.push_back({camera(state.camera), place.run, first, last, GapReason::closed});
    }
  }

  template <class T>
  void send(const T& message) {
    if (link_) wire::send(*link_, message);
  }

  // Silence is counted in ticks, so that a pause of our own is not blamed on the gateway.
  void maintain() {
    if (link_ && ++silent_ticks_ * kRedialInterval > kGatewaySilenceLimit) on_closed("it does not answer");
    if (link_ || closed_) return;
    link_ = host_.connect(gateways_[turn_], *this);
    silent_ticks_ = 0;
    if (instance_ == 0) instance_ = host_.random();
    send(Hello{.version = kPublicVersion, .purpose = Purpose::watch, .name = options_.name, .instance = instance_});
    watch();
    for (size_t open = 0; open < std::min(searches_.size(), kMaxOpenLookups); ++open) send(searches_[open].request);
  }

  void watch() {
    held_.clear();
    ready_times_.clear();
    earliest_sent_.reset();
    // Until there is a cursor, this keeps a recorder's starting point where it was.
    const Duration rewind = live() ? 0ns : options_.rewind + (host_.now() - began_);
    send(Watch{++attempt_, options_.cameras, !live(), options_.delay, options_.auto_delay, rewind,
               options_.start.value_or(ClusterTime{}), options_.patience, options_.decode_order,
               options_.instant_picture, options_.keep_unaligned, std::string(text_of(options_.cursor)), true,
               options_.late_reach > 0ns});
    ChangeCameras change;
    for (const auto& [name, wanted] : changes_) (wanted ? change.add : change.drop).push_back(name);
    send(change);
    Rank rank{options_.priority};
    for (const auto& [name, importance] : options_.importance) rank.cameras.push_back({name, importance});
    send(rank);
    ask_for_groups();
  }

  // A Ready that waited for the link to open would make the first groups look old.
  void ask_for_groups() {
    while (welcomed_ && ready_times_.size() + held_.size() < kMaxReady) {
      ready_times_.push_back(host_.now());
      send(Ready{});
    }
  }

  const Camera* camera(const std::string& name) {
    return &cameras_.try_emplace(name, Camera{name, static_cast<uint32_t>(cameras_.size())}).first->second;
  }

  void on_message(Message& message) override {
    silent_ticks_ = 0;
    const Result<> taken =
        wire::dispatch<GroupFrame, GroupSeal, Heartbeat, PublicView, Found, Trouble, Welcome, Goodbye>(
            message, [&]<class T>(T& body) -> Result<> {
              if constexpr (std::is_same_v<T, GroupFrame> || std::is_same_v<T, Found>)
                return take(body, message.payload);
              if constexpr (std::is_same_v<T, GroupSeal>) return take(body);
              if constexpr (std::is_same_v<T, PublicView>) view_ = std::move(body);
              if constexpr (std::is_same_v<T, Trouble>) problem_ = body.text;
              if constexpr (std::is_same_v<T, Welcome>) on_welcome();
              if constexpr (std::is_same_v<T, Goodbye>) return failure("{}", body.reason);
              return {};
            });
    if (!taken) on_closed(taken.error());
  }

  void on_welcome() {
    welcomed_ = true;
    problem_.clear();
    ask_for_groups();
  }

  void on_closed(const std::string& reason) override {
    problem_ = fmt::format("gateway at {}: {}", gateways_[turn_].text(), reason);
    turn_ = (turn_ + 1) % gateways_.size();
    building_ = {};
    welcomed_ = false;
    link_.reset();
  }

  Result<> take(const GroupFrame& frame, Bytes& payload) {
    if (!Entry{frame.header, payload}.intact()) return failure("it sent a damaged frame");
    if (frame.use == FrameUse::late_reference) {
      building_.late_references.push_back({{camera(frame.camera), frame.header, payload}});
      return {};
    }
    std::vector<Frame>& aside = frame.use == FrameUse::to_decode ? building_.to_decode : building_.unaligned;
    (frame.use == FrameUse::member ? building_.frames : aside).push_back({camera(frame.camera), frame.header, payload});
    return {};
  }

  // A Ready that was slow to arrive would make its group look old. The seal before it then gives the better bound.
  MachineTime when_sent(const GroupSeal& seal) {
    constexpr int kMostDrift = 1000;  // one part in this
    const Duration step(std::min<uint64_t>(seal.since_last_ns.value, Duration(1s).count()));
    const MachineTime by_ready = ready_times_.front() + std::clamp<Duration>(seal.waited, {}, 24h);
    earliest_sent_ = earliest_sent_ ? std::max(by_ready, *earliest_sent_ + step - step / kMostDrift) : by_ready;
    return *earliest_sent_;
  }

  Result<> take(const GroupSeal& seal) {
    Group group = std::exchange(building_, {});
    if (seal.attempt != attempt_) return {};
    if (ready_times_.empty()) return failure("it sent a group that was not asked for");
    std::tie(group.number, group.instant, group.due, group.era) =
        std::tie(seal.number, seal.instant, seal.due, seal.era);
    for (const NamedGap& gap : seal.gaps) {
      group.gaps.push_back({camera(gap.camera), gap.run, gap.first_seq, gap.last_seq, gap.reason});
    }
    for (const auto& [names, cameras] :
         {std::pair(&seal.late, &group.late), std::pair(&seal.blind, &group.blind),
          std::pair(&seal.added, &group.added), std::pair(&seal.dropped, &group.dropped)}) {
      for (const std::string& name : *names) cameras->push_back(camera(name));
    }
    const ByteView cursor = bytes_of(seal.cursor);
    const MachineTime fit_until = when_sent(seal) + std::clamp<Duration>(seal.shelf_life, -24h, kMaxLiveAge);
    held_.push_back({std::move(group), {cursor.begin(), cursor.end()}, fit_until});
    ready_times_.pop_front();
    ready_timer_->set(host_.now());
    return {};
  }

  Result<> take(const Found& found, Bytes& payload) {
    const auto open =
        std::ranges::find(searches_, found.ticket, [](const Search& each) { return each.request.ticket; });
    if (open == searches_.end()) return failure("it answered a lookup that was not made");
    const Search search = std::move(*open);
    searches_.erase(open);
    if (searches_.size() >= kMaxOpenLookups) send(searches_[kMaxOpenLookups - 1].request);
    search.done(found.held ? Result<Frame>(Frame{camera(search.request.camera), found.header, std::move(payload)})
                           : failure("no node holds that frame"));
    return {};
  }

  Host& host_;
  MachineTime keeping_up_until_;
  OutputOptions options_;  // its cursor follows the groups given
  std::vector<Address> gateways_;
  MachineTime began_ = host_.now();
  size_t turn_ = 0;
  uint64_t instance_ = 0;
  std::unique_ptr<Link> link_;
  bool welcomed_ = false;
  int silent_ticks_ = 0;
  std::string problem_;
  uint32_t attempt_ = 0;
  std::map<std::string, Camera> cameras_;
  std::map<std::string, bool> changes_;
  std::deque<MachineTime> ready_times_;
  std::optional<MachineTime> earliest_sent_;  // of this attempt's last seal
  Group building_;
  std::deque<Held> held_;
  Group group_;
  View view_;
  std::deque<Search> searches_;
  uint64_t last_ticket_ = 0;
  bool closed_ = false;
  ReleaseRules last_rules_;
  std::deque<CameraRelease> closed_tracks_;
  std::unique_ptr<Timer> ready_timer_;
  Ticker upkeep_;
};

}  // namespace

Result<std::unique_ptr<Output>> start_plain_client(Host& host, const OutputOptions& options,
                                                   std::vector<Address> gateways, std::function<void()> on_ready) {
  invariant(!gateways.empty());
  if (!options.cursor.empty()) {
    if (auto cursor = decode_cursor(options.cursor); !cursor) return tl::unexpected(cursor.error());
  }
  return check_options(options).map([&]() -> std::unique_ptr<Output> {
    return std::make_unique<PlainClient>(host, options, std::move(gateways), std::move(on_ready));
  });
}

}  // namespace framealign
