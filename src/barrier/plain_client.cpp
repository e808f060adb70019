#include "barrier/plain_client.h"

#include <algorithm>
#include <deque>
#include <map>

#include "barrier/frame_finder.h"
#include "barrier/track.h"
#include "cluster/node_link.h"
#include "wire/group_messages.h"

namespace framealign {
namespace {

constexpr Duration kTickInterval = 8ms;
constexpr size_t kGroupsAhead = 4;
// Short enough that another node takes over before the waiting groups pass the age limit. A false alarm is harmless.
constexpr Duration kLiveSilence = 2 * kWatchHeartbeatInterval + 6ms;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kSilence = 1s;

class PlainClient final : public Output {
 public:
  PlainClient(Host& host, OutputOptions options, std::function<void()> on_ready)
      : host_(host),
        options_(std::move(options)),
        on_ready_(std::move(on_ready)),
        turn_(host.random() >> 1),
        ticker_(host, kTickInterval, [this] { tick(); }) {
    move_on();
  }

  const Group* next() override {
    if (closed_ || sealed_.empty()) return nullptr;
    Sealed sealed = std::move(sealed_.front());
    sealed_.pop_front();
    if (!sealed.group.frames.empty() && host_.now() > sealed.fit_until) {
      watch();  // the node will name the stale frames in gaps
      return nullptr;
    }
    group_ = std::move(sealed.group);
    options_.cursor = std::move(sealed.cursor);
    ask_for_group();
    return &group_;
  }

  const Group* close() override {
    auto cursor = decode_cursor(options_.cursor);
    if (std::exchange(closed_, true) || !cursor) return nullptr;
    const ClusterTime instant = cursor->last_instant + 1ns;
    group_ = {cursor->next_group++, instant, instant + cursor->delay, cursor->era};
    for (TrackState& state : cursor->tracks) {
      Track& track = closed_tracks_.emplace_back(state, camera(state.camera)->number, no_rules_);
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
      link_->send(ChangeCameras{{name}, {}});
    });
  }

  void drop_camera(const std::string& name) override {
    changes_[name] = false;
    link_->send(ChangeCameras{{}, {name}});
  }

  void fetch(const std::string& name, RunId run, uint64_t seq, std::function<void(Result<Frame>)> done) override {
    finder_.find(camera(name), run, seq, std::move(done));
  }

  std::optional<ClockReading> now() const override {
    if (!last_reading_) return std::nullopt;
    ClockReading reading = *last_reading_;
    reading.estimate += host_.now() - last_reading_at_;
    return reading;
  }

  const View& view() const override { return view_; }
  std::string problem() const override { return link_->up() ? std::string() : problem_; }

 private:
  class ToNode : public NodeLink {
   public:
    ToNode(PlainClient& client, const Address& address)
        : NodeLink(client.host_, address,
                   {.purpose = Purpose::watch, .name = client.options_.name, .instance = client.turn_}),
          client_(client) {}

   private:
    void on_up() override {
      client_.connect_time_ = host().now() - client_.moved_at_;
      client_.watch();
    }
    Result<> handle(Message& message) override {
      return wire::dispatch<GroupFrame, GroupSeal, View, Found>(
          message, [&](auto& body) { return client_.take(body, message.payload); });
    }
    PlainClient& client_;
  };

  struct Sealed {
    Group group;
    std::vector<std::byte> cursor;
    MachineTime fit_until;
  };

  const Camera* camera(const std::string& name) {
    return &cameras_.try_emplace(name, Camera{name, static_cast<uint32_t>(cameras_.size())}).first->second;
  }

  void tick() {
    const MachineTime now = host_.now();
    link_->maintain(now);
    if (!link_->problem().empty()) problem_ = link_->problem();
    const bool own_silence = now - std::exchange(last_tick_, now) > kLiveSilence / 2;
    const bool streaming = options_.mode == OutputMode::live && answered_ && !ready_times_.empty();
    last_heard_ = own_silence ? now : std::max(last_heard_, link_->last_heard());
    const bool refused = !link_->up() && !link_->problem().empty();
    const Duration idle_limit = refused ? kRetryDelay : kSilence;
    const Duration limit = streaming ? kLiveSilence + connect_time_ : idle_limit;
    if (now - last_heard_ > limit || (blind_ && now - moved_at_ > kSilence)) move_on();
    finder_.maintain({link_.get()}, now);
  }

  void move_on() {
    host_.count("plain_client_moved");
    link_ = std::make_unique<ToNode>(*this, options_.nodes[turn_++ % options_.nodes.size()]);
    moved_at_ = last_heard_ = host_.now();
    answered_ = blind_ = false;
  }

  void watch() {
    sealed_.clear();
    ready_times_.clear();
    building_ = {};
    answered_ = false;
    last_heard_ = host_.now();
    link_->send(Watch{++attempt_, options_.cameras, options_.mode == OutputMode::complete, options_.delay,
                      options_.auto_delay, options_.rewind, options_.start.value_or(ClusterTime{}), options_.patience,
                      options_.decode_order, options_.instant_picture, options_.keep_unaligned,
                      std::string(text_of(options_.cursor))});
    ChangeCameras change;
    for (const auto& [name, wanted] : changes_) (wanted ? change.add : change.drop).push_back(name);
    link_->send(change);
    while (ready_times_.size() < kGroupsAhead) ask_for_group();
  }

  void ask_for_group() {
    if (ready_times_.empty()) last_heard_ = host_.now();
    ready_times_.push_back(host_.now());
    link_->send(Ready{});
  }

  Result<> take(const GroupFrame& frame, Bytes& payload) {
    if (!Entry{frame.header, payload}.intact()) return failure("it sent a damaged frame");
    std::vector<Frame>& aside = frame.use == FrameUse::to_decode ? building_.to_decode : building_.unaligned;
    std::vector<Frame>& list = frame.use == FrameUse::member ? building_.frames : aside;
    list.push_back({camera(frame.camera), frame.header, std::move(payload)});
    return {};
  }

  Result<> take(const GroupSeal& seal, Bytes& /*payload*/) {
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
    const MachineTime earliest_sent = ready_times_.front() + std::clamp<Duration>(seal.waited, {}, 24h);
    ready_times_.pop_front();
    last_reading_at_ = host_.now();
    last_reading_ = {seal.sent, std::chrono::abs(last_reading_at_ - earliest_sent), seal.era};
    const ByteView cursor = bytes_of(seal.cursor);
    const bool live = options_.mode == OutputMode::live;
    sealed_.push_back({std::move(group),
                       {cursor.begin(), cursor.end()},
                       live ? earliest_sent + std::min(seal.shelf_life, kMaxLiveAge) : MachineTime::max()});
    answered_ = true;
    blind_ = !seal.blind.empty();
    ready_timer_->set(last_reading_at_);
    return {};
  }

  Result<> take(View& view, Bytes& /*payload*/) {
    view_ = std::move(view);
    return {};
  }

  Result<> take(const Found& found, Bytes& payload) { return finder_.on_found(found, payload); }

  Host& host_;
  OutputOptions options_;  // its cursor follows the groups given
  std::function<void()> on_ready_;
  uint64_t turn_;
  std::map<std::string, Camera> cameras_;
  std::map<std::string, bool> changes_;
  uint32_t attempt_ = 0;
  std::deque<MachineTime> ready_times_;
  Group building_;
  std::deque<Sealed> sealed_;
  Group group_;
  View view_;
  std::optional<ClockReading> last_reading_;
  MachineTime last_reading_at_;
  MachineTime last_heard_;
  MachineTime last_tick_;
  MachineTime moved_at_;
  Duration connect_time_{};
  bool answered_ = false;
  bool blind_ = false;  // another node may hear the stores that this one cannot
  bool closed_ = false;
  std::string problem_ = "no node has answered yet";
  ReleaseRules no_rules_;
  std::deque<Track> closed_tracks_;
  FrameFinder finder_;
  std::unique_ptr<ToNode> link_;
  std::unique_ptr<Timer> ready_timer_ = host_.make_timer(on_ready_);
  Ticker ticker_;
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
