#include <algorithm>
#include <deque>
#include <ranges>

#include "base/wire/fair_play.h"
#include "playout/barrier/barrier.h"
#include "playout/barrier/output_report.h"
#include "playout/complete/camera_merge.h"
#include "playout/complete/frame_lookup.h"
#include "playout/complete/output_hold.h"
#include "playout/complete/start_output.h"
#include "time/clock/day_map.h"
#include "time/clock/surely_rewound.h"
#include "time/clock/time_of_day.h"

namespace framealign {
namespace {

constexpr Duration kTickInterval = 50ms;
constexpr Duration kFirstTickInterval = 5ms;  // until the clock answers, waiting would delay the first frame
constexpr Duration kReportInterval = 1s;
constexpr Duration kHoldInterval = 250ms;
constexpr Duration kAgeOfTimeLeft = 4s;  // by when a node's estimate reaches us, at most
constexpr Duration kHeartbeatInterval = 100ms;
constexpr Duration kRoomBeforeStart = 1ms;  // for groups that only name frames
constexpr Duration kReadAhead = 2s;
constexpr Duration kLongestStart = 1s;      // a replay that has shown nothing by then takes its turn with the rest
constexpr Duration kDecidesBeforeDue = 1s;  // so that it can fetch what lies behind a hole in time
constexpr size_t kRunsWorthAListing = 64;
constexpr uint64_t kBytesReadAhead = uint64_t{96} << 20;
constexpr uint64_t kMostBytesOfOneCamera = uint64_t{16} << 20;

// A merge over the ledger reader. It seals an instant once every camera has all its frames up to there, or has run out
// of patience for them.
class CompleteOutput final : public Output {
 public:
  CompleteOutput(const CompleteOutput&) = delete;
  CompleteOutput& operator=(const CompleteOutput&) = delete;
  CompleteOutput(Host& host, OutputOptions options, std::function<void()> on_ready)
      : host_(host),
        options_(std::move(options)),
        rules_{.decode_order = options_.decode_order || options_.instant_picture,
               .instant_picture = options_.instant_picture,
               .keep_unaligned = options_.keep_unaligned},
        patience_(options_.behind > 0ns ? Duration::max() : options_.patience),
        ready_timer_(host.make_timer(std::move(on_ready))),
        tick_timer_(host.make_timer([this] { tick(); })) {}

  Result<> open() {
    auto reader = LedgerReader::open(host_, {options_.name, options_.nodes, is_replay(), options_.clock, instance_},
                                     [this] { follow_reader(); });
    if (!reader) return tl::unexpected(reader.error());
    reader_ = std::move(*reader);
    tick_timer_->set(host_.now());
    if (!options_.cursor.empty())
      return decode_cursor(options_.cursor).and_then([this](Cursor cursor) { return resume(std::move(cursor)); });
    open_hold(host_.random() | 1);
    for (const std::string& camera : options_.cameras) {
      if (auto added = add_camera(camera); !added) return added;
    }
    return {};
  }

  const Group* next() override {
    if (closed_ || !read_time()) return nullptr;
    update_subscriptions();
    if (!started_) return nullptr;
    const std::optional<ClusterTime> instant = next_instant();
    if (!instant) {
      fetch_more();
      return nullptr;
    }
    begin_group(*instant, rules_.now);
    for (CameraMerge* camera : active_) camera->seal(group_, patience_);
    finish_group();
    if (hold_) hold_->note_group_given();
    // An application that takes its groups slowly may never come to the end of those in hand.
    if (host_.now() - fetched_at_ >= kFirstTickInterval) fetch_more();
    return &group_;
  }

  const Group* close() override {
    if (std::exchange(closed_, true) || !started_) return nullptr;
    const CameraMerge::Closing how = manner_of_closing();
    begin_group(rules_.sealed + 1ns, rules_.sealed + 1ns + options_.delay);
    for (CameraMerge* camera : active_) camera->close(group_, how, patience_);
    finish_group();
    if (hold_) hold_->release();
    say_goodbye();
    return &group_;
  }

  bool awaits_references() const override {
    return !is_refused() && std::ranges::any_of(active_, &CameraMerge::awaits_references);
  }

  void say_goodbye() override {
    said_goodbye_ = true;
    send_report();
    if (!hold_) return;
    tell_hold();
    hold_->put_down(groups_at_cursor_ == next_group_);
  }

  bool is_saying_goodbye() const override { return said_goodbye_ && has_unstored_hold(); }
  bool has_unstored_hold() const override { return hold_ && !is_refused() && hold_->has_unstored_word(); }

  void set_resumes(Resumes resumes) override {
    if (hold_) hold_->set_resumes(resumes);
    if (resumes != Resumes::never && hold_lacks_cameras_) tell_hold();
  }

  std::optional<OutputReport> report() override {
    if (!started_ || !options_.listed || origin_ != Origin::this_cluster) return std::nullopt;
    OutputReport report{.name = options_.name,
                        .instance = instance_,
                        .number = ++reports_,
                        .complete = true,
                        .delay = options_.delay,
                        .last_instant = rules_.sealed,
                        .cameras = static_cast<uint32_t>(active_.size()),
                        .frames = frames_released_,
                        .gaps = gaps_.totals()};
    report.priority = options_.priority;
    report.replay = is_replay();
    report.freezes = gaps_.freezes(view(), host_.now());
    for (const CameraMerge* camera : active_) {
      if (camera->subscribed()) report.watched.push_back({camera->camera().name, supply_of(*camera)});
    }
    keep_what_fits(report.watched);
    report.process = {host_.now() - opened_at_, said_goodbye_, host_.kernel_lacks()};
    reader_->add_paths_to(report);
    return report;
  }

  std::vector<std::byte> cursor() const override {
    if (!started_) return {};
    groups_at_cursor_ = next_group_;
    Cursor cursor{next_group_, rules_.sealed, era_, options_.delay};
    const UsedTime released = rules_.order.last_released();
    std::tie(cursor.released_era, cursor.released) = std::tie(released.era, released.time);
    cursor.cluster = cluster_;
    cursor.records = !is_replay();
    cursor.hold = hold_ ? hold_->id() : 0;
    cursor.history = followed_history_;
    cursor.present_era = followed_in_era_ != 0 ? followed_in_era_ : rules_.present_era;
    for (const CameraMerge& camera : cameras_) cursor.tracks.push_back(camera.state());
    for (const auto& [camera, since] : to_add_) {
      CameraMerge added(camera->state(), camera->camera().number, rules_);
      added.subscribe(start_of(added, since));
      cursor.tracks[added.camera().number] = added.state();
    }
    return encode_cursor(cursor);
  }

  Result<> add_camera(const std::string& name) override { return add_camera_since(name, ClusterTime::max()); }

  Result<> add_camera_since(const std::string& name, ClusterTime since) override {
    if (auto valid = check_name(name); !valid) return failure("the camera's name: {}", valid.error());
    CameraMerge* camera = find(name);
    if (camera == nullptr && cameras_.size() >= kMaxCamerasPerOutput)
      return failure("an output has at most {} cameras", kMaxCamerasPerOutput);
    if (camera == nullptr) camera = &add({.camera = name});
    if (std::ranges::find(to_add_, camera, &Addition::camera) == to_add_.end()) to_add_.push_back({camera, since});
    hold_lacks_cameras_ |= !camera->subscribed();
    tick_timer_->set(host_.now());
    return {};
  }

  void drop_camera(const std::string& name) override {
    CameraMerge* camera = find(name);
    if (camera == nullptr) return;
    std::erase_if(to_add_, [&](const Addition& each) { return each.camera == camera; });
    camera->unsubscribe();
  }

  Result<> set_importance(const std::string& camera, int /*importance*/) override {
    if (find(camera) != nullptr) return {};
    return failure("{} is given an importance, but is not among the output's cameras", camera);
  }
  void set_patience(Duration patience) override { patience_.set_limit(patience); }
  void set_priority(int8_t priority) override { options_.priority = priority; }

  void fetch(const std::string& name, RunId run, uint64_t seq, std::function<void(Result<Frame>)> done) override {
    const CameraMerge* camera = find(name);
    if (!lookup_) lookup_.emplace(host_, options_.name, reader_->view());
    lookup_->find(camera != nullptr ? &camera->camera() : nullptr, run, seq, std::move(done));
  }

  std::optional<ClockReading> now() const override { return reader_->now(); }
  const View& view() const override { return reader_->view(); }
  Calendar calendar() const override { return {view(), &reader_->listing().eras}; }
  bool is_refused() const override { return origin_ == Origin::another_cluster; }

  std::string problem() const override {
    if (is_refused()) return "the cursor is from another cluster, so begin without it; a recording needs a new folder";
    if (std::string problem = reader_->problem(); !problem.empty()) return problem;
    if (const std::vector<std::string>& forbidden = reader_->listing().forbidden; !forbidden.empty())
      return fmt::format("this key may not watch {}", forbidden.front());
    if (hold_ && !hold_->problem().empty()) return hold_->problem();
    return now() ? patience_.problem() : "the cluster has no timebase yet; a majority of its seats must be up";
  }

 private:
  struct Addition {
    CameraMerge* camera = nullptr;
    ClusterTime since;
  };
  struct Place {
    MachineTime machine;
    ClusterTime sealed;
  };
  enum class Origin : uint8_t { this_cluster, unknown, another_cluster };  // of the cursor

  // One that was rewound records from when it has caught up.
  bool is_replay() const { return options_.start || (options_.rewind > 0ns && !has_caught_up_); }

  CameraMerge* find(const std::string& name) {
    const auto found = by_name_.find(name);
    return found == by_name_.end() ? nullptr : found->second;
  }

  CameraMerge& add(TrackState state) {
    CameraMerge& camera = cameras_.emplace_back(std::move(state), static_cast<uint32_t>(cameras_.size()), rules_);
    by_name_[camera.camera().name] = &camera;
    return camera;
  }

  // One with a given start is a replay for good.
  void open_hold(HoldId id) {
    if (options_.listed && !options_.start) hold_.emplace(host_, id, options_, !options_.cursor.empty());
  }

  void tell_hold() {
    if (!hold_ || !started_ || !(has_followed_ || hold_lacks_cameras_)) return;
    if (std::exchange(hold_lacks_cameras_, false) && !closed_) update_subscriptions();
    Hold lacked{.from = rules_.sealed};
    for (const CameraMerge& camera : cameras_) camera.add_to(lacked);
    if (lacked.cameras.empty()) lacked.from = {};  // or each heartbeat would change its terms
    hold_->follow(std::move(lacked), is_replay());
  }

  Result<> resume(Cursor cursor) {
    open_hold(cursor.hold != 0 ? cursor.hold : hash_of(options_.cursor) | 1);
    next_group_ = cursor.next_group;
    rules_.sealed = cursor.last_instant;
    era_ = cursor.era;
    rules_.order.note_released(cursor.released_era, cursor.released);
    rules_.present_era = followed_in_era_ = cursor.present_era;
    followed_history_ = cursor.history;
    options_.delay = cursor.delay;
    if (cursor.records) options_.rewind = 0ns;
    cluster_ = cursor.cluster;
    if (cluster_ != 0) origin_ = Origin::unknown;
    note_time_used();
    for (TrackState& state : cursor.tracks) {
      if (find(state.camera) != nullptr) return failure("the cursor is damaged");
      CameraMerge& camera = add(std::move(state));
      if (cursor.present_era != 0) camera.note_subscribed_by(cursor.present_era);
    }
    started_ = true;
    list_active_cameras();
    return {};
  }

  // Another cluster's cursor would pass over this one's frames, and its times would push this one into a new era.
  void check_origin() {
    if (const auto continues = origin_ == Origin::unknown ? reader_->continues(cluster_) : std::nullopt) {
      origin_ = *continues ? Origin::this_cluster : Origin::another_cluster;
      note_time_used();
      ready_timer_->set(host_.now());
    }
    if (origin_ == Origin::this_cluster && reader_->cluster() != 0) cluster_ = reader_->cluster();
  }

  void note_time_used() {
    if (origin_ == Origin::this_cluster) reader_->note_used(era_, rules_.sealed);
  }

  // Says whether frames can be judged yet. Only an era's view tells its skip.
  bool read_time() {
    const std::optional<ClockReading> reading = now();
    if (origin_ != Origin::this_cluster || !reading || view().era < std::max(reading->era, newest_era_)) return false;
    rules_.now = reading->estimate;
    rules_.order.note_present(reading->era, reading->estimate);
    if (std::exchange(rules_.present_era, reading->era) != reading->era) era_seen_at_ = host_.now();
    rules_.subscribing_era = subscribing_era(reading->era);
    return true;
  }

  // A recorder that has rewound past a jump goes by the time before it.
  uint32_t subscribing_era(uint32_t present) const {
    if (options_.start) return 0;
    uint32_t reached = 0;
    for (const Skip& skip : view().skips) {
      if (rules_.sealed < skip.to) return is_stand_in(skip) ? skip.era : reached;  // the rewind may have fallen short
      reached = skip.era;
    }
    return present;
  }

  ClusterTime start_of(const CameraMerge& camera, ClusterTime since) const {
    return std::min(std::max(start_, rules_.sealed + 1ns), std::max(since, camera.earliest_new_start()));
  }

  void update_subscriptions() {
    if (started_ && to_add_.empty()) return;
    if (!std::exchange(started_, true)) {
      const Duration back = options_.rewind + options_.behind + (host_.now() - opened_at_);
      start_ = std::max(options_.start.value_or(rewound(view(), rules_.now, back)), ClusterTime(1ns));
      rules_.sealed = std::max(start_ - kRoomBeforeStart, ClusterTime{});
      rules_.subscribing_era = subscribing_era(rules_.present_era);
    }
    bool is_news = !has_listed_;
    for (const auto& [camera, since] : std::exchange(to_add_, {})) {
      is_news |= camera->owes_nothing();
      camera->subscribe(start_of(*camera, since));
    }
    if (is_news) list_active_cameras();
  }

  void list_active_cameras() {
    active_.clear();
    LedgerQuery query{.from_keyframe = rules_.instant_picture, .is_urgent = true};
    for (CameraMerge& camera : cameras_) {
      if (!camera.owes_nothing()) active_.push_back(&camera);
      camera.add_to(query);
    }
    if (!query.starts.empty()) query.from = std::ranges::min(query.starts | std::views::values);
    reader_->list(std::move(query));
    has_listed_ = true;
    has_followed_ = false;
  }

  void tick() {
    const MachineTime machine = host_.now();
    tick_timer_->set(machine + (has_followed_ ? kTickInterval : kFirstTickInterval));
    if (lookup_) lookup_->maintain(machine);
    if (machine - followed_at_ >= kTickInterval || !has_followed_) follow_reader();
    if (hold_ && origin_ == Origin::this_cluster) hold_->maintain(view());
    if (!started_ || machine < next_report_at_) return;
    next_report_at_ = machine + kReportInterval;
    send_report();
    note_time_used();
  }

  void follow_reader() {
    followed_at_ = host_.now();
    check_origin();
    rules_.order.learn_fresh_starts(view());
    rules_.order.learn(view().skips);
    if (closed_ || !read_time()) return;
    if (const auto skip = reader_->measure_skip()) rules_.order.note_measured(*skip);
    update_subscriptions();
    ready_timer_->set(followed_at_);
    const Listing& listing = reader_->listing();
    if (!listing.ready) return;

    const bool is_finding_its_start = !options_.start && options_.cursor.empty() && frames_released_ == 0;
    rules_.precedes_unmeasured_jump =
        is_finding_its_start && std::ranges::any_of(view().skips, [this](const Skip& skip) {
          return !skip.measured && rules_.sealed < skip.to;
        });
    bool is_outdated = false;
    for (CameraMerge* camera : active_) is_outdated |= camera->reach_back(listing, view());
    if (is_outdated) return list_active_cameras();

    if (!std::exchange(has_followed_, true)) runs_at_listing_ = listing.runs.size();
    if (nodes_have_forgotten(std::exchange(followed_in_era_, rules_.present_era))) {
      for (CameraMerge* camera : active_) camera->note_runs_forgotten();
    }
    if (view().history.id != 0) followed_history_ = view().history.id;
    has_caught_up_ = has_caught_up_ || is_within(kEncoderAllowance + kRecorderTrail);
    rules_.is_replay = is_replay();
    reader_->set_replay(is_replay());
    patience_.set_replay(is_replay());
    patience_.follow(listing, view().members.size(), followed_at_);
    rules_.floor = floor_by(listing);
    if (options_.behind > 0ns) {
      options_.behind = std::max(options_.behind, listing.least_delay + kFairPlayLead);
      rules_.floor = std::max(rules_.floor, surely_rewound(view(), rules_.now, options_.behind - kDecidesBeforeDue));
    }
    rules_.horizon = listing.horizon;
    rules_.has_silent_member = !listing.silent_members.empty();
    const bool may_hurry = !patience_.may_lack_whole_sources() || listing.silent_members.size() < view().members.size();
    rules_.unknown_runs_after =
        std::max(patience_.bound_on_unknown_runs(rules_.now),
                 may_hurry ? std::min(rules_.floor, rules_.now - kEncoderAllowance) : ClusterTime{});
    rules_.run_for = patience_.mark();
    for (CameraMerge* camera : active_) {
      camera->follow(listing, patience_);
      rules_.backlog_moved = std::max(rules_.backlog_moved, camera->backlog_moved());
    }
    if (std::ranges::any_of(active_, &CameraMerge::is_held_up_by_members)) patience_.note_held_up_by_members();
    fetch_more();
    if (followed_at_ < next_hold_at_) return;
    next_hold_at_ = followed_at_ + kHoldInterval;
    tell_hold();
    // A listing keeps each run since its query began, and a new query leaves out those that are forgotten.
    if (listing.runs.size() > (2 * runs_at_listing_) + kRunsWorthAListing) list_active_cameras();
  }

  // Then they have lost their disks since, and an agent that has restarted too recalls only some of its runs.
  bool nodes_have_forgotten(uint32_t era) const {
    const History& history = view().history;
    if (era != 0 && history.id != 0 && history.id != followed_history_ && (followed_history_ != 0 || era < history.era))
      return true;
    // A conductor of an earlier release names no history.
    if (era == 0 || era == rules_.present_era || view().day_lines.empty()) return false;
    const DayLine& first = view().day_lines.front();
    return first.era > era || (first.is_fresh_start && first.era != era && first.start > rules_.sealed);
  }

  // Going on saves nothing unless the rings are about to overwrite frames that it has yet to fetch.
  ClusterTime floor_by(const Listing& listing) const {
    const ClusterTime floor = listing.at_risk;
    // The floor lies an eighth of a ring from its end, so a hold with much more time than that is not there.
    if (hold_ && !hold_->may_break_within((rules_.now - floor) / 6 + kAgeOfTimeLeft)) return {};
    const auto is_endangered = [&](const CameraMerge* camera) { return camera->oldest_unfetched() <= floor; };
    return std::ranges::any_of(active_, is_endangered) ? floor : ClusterTime{};
  }

  void fetch_more() {
    if (!has_followed_) return;
    fetched_at_ = host_.now();
    reader_->set_starting(frames_released_ == 0 && fetched_at_ - opened_at_ < kLongestStart);
    const uint64_t share = std::min(kBytesReadAhead / std::max<uint64_t>(active_.size(), 1), kMostBytesOfOneCamera);
    const ClusterTime reached = std::clamp(watermark_, rules_.sealed, std::max(rules_.sealed, rules_.now));
    // They take turns, since a group needs all of them, and archives and earlier releases serve fetches in order.
    for (std::vector<CameraMerge*> hungry = active_; !hungry.empty();)
      std::erase_if(hungry, [&](CameraMerge* camera) {
        return !camera->fetch(*reader_, {share, reached + kReadAhead}, on_fetched_);
      });
  }

  // A conductor that has lost the list of jumps publishes a stand-in, by which no earlier frame is in order. The other
  // members may still have the list.
  bool may_yet_learn_of_jumps() const {
    return host_.now() - era_seen_at_ < kQuietWait && !reader_->listing().silent_members.empty() &&
           std::ranges::any_of(view().skips, is_stand_in);
  }

  // The new era began below what has been released, and only a clock that knows both times can put them in order.
  bool is_about_to_measure_a_jump() const {
    return rules_.order.needs_measurement_from(rules_.present_era) && now().value_or(ClockReading{}).certified;
  }

  std::optional<ClusterTime> next_instant() {
    if (!has_followed_ || may_yet_learn_of_jumps() || is_about_to_measure_a_jump()) return std::nullopt;
    ClusterTime watermark = ClusterTime::max();
    ClusterTime event = ClusterTime::max();
    bool wants_sweep = false;
    for (CameraMerge* camera : active_) {
      const CameraMerge::Outlook outlook = camera->outlook();
      watermark = std::min(watermark, outlook.watermark);
      event = std::min(event, outlook.event);
      wants_sweep |= outlook.wants_sweep;
    }
    if (watermark == ClusterTime::max()) {
      watermark = watermark_without_cameras();
    } else {
      idle_since_.reset();
    }
    // By then a jump of the time has been measured, or will not be soon.
    watermark_ = watermark = std::min(watermark, rules_.now - kRecorderTrail);
    event = std::max(event, rules_.sealed + 1ns);
    if (wants_sweep) return rules_.sealed + 1ns;
    if (options_.behind > 0ns) watermark = std::min(watermark, due_through(event));
    if (event <= watermark) return event;
    if (watermark >= rules_.sealed + kHeartbeatInterval) return watermark;
    return std::nullopt;
  }

  // It wakes its owner when the next event falls due.
  ClusterTime due_through(ClusterTime event) {
    const ClusterTime due = surely_rewound(view(), rules_.now, options_.behind);
    if (event > due && event < due + kTickInterval) ready_timer_->set(host_.now() + (event - due));
    return due;
  }

  // One that has dropped its cameras keeps its distance from the present, so that the next one goes on from there.
  ClusterTime watermark_without_cameras() {
    const ClusterTime latest = rules_.now - kEncoderAllowance;
    if (cameras_.empty()) return latest;
    if (!idle_since_) idle_since_ = Place{host_.now(), rules_.sealed};
    return std::min(latest, idle_since_->sealed + (host_.now() - idle_since_->machine));
  }

  bool is_within(Duration span) const { return rules_.sealed >= rewound(view(), rules_.now, span); }

  // A recorder is meant to end near the present, and a replay wherever it is closed, unless it is stuck there.
  CameraMerge::Closing manner_of_closing() {
    using enum CameraMerge::Closing;
    const bool has_time = read_time();
    if (options_.start) return replay;
    if (is_replay()) return std::ranges::any_of(active_, &CameraMerge::is_stuck) ? behind : replay;
    Duration lag{};
    for (const CameraMerge* camera : active_) lag = std::max(lag, camera->lag());
    return !has_time || is_within(std::min(lag, kEncoderAllowance) + 2 * kRecorderTrail) ? recorder : behind;
  }

  void begin_group(ClusterTime instant, ClusterTime due) {
    invariant(instant > rules_.sealed);
    group_.begin(next_group_++, instant, due, era_);
  }

  void finish_group() {
    rules_.sealed = group_.instant;
    era_ = std::max(era_, group_.era);
    if (!group_.frames.empty()) rules_.order.note_released(group_.era, group_.instant);
    frames_released_ += group_.frames.size();
    gaps_.count(group_, OutputMode::complete);
    std::erase_if(active_, [](const CameraMerge* camera) { return camera->owes_nothing(); });
  }

  Supply supply_of(const CameraMerge& camera) const {
    const Listing& listing = reader_->listing();
    if (std::ranges::binary_search(listing.forbidden, camera.camera().name)) return Supply::forbidden;
    const bool is_unknown = listing.ready && !camera.has_runs() && !patience_.may_lack_whole_sources();
    return is_unknown ? Supply::unknown : Supply::wanted;
  }

  void send_report() {
    if (const auto latest = report()) reader_->report(*latest);
  }

  Host& host_;
  OutputOptions options_;
  uint64_t instance_ = host_.random();
  MachineTime opened_at_ = host_.now();
  MergeRules rules_;
  Patience patience_;
  std::unique_ptr<LedgerReader> reader_;
  std::deque<CameraMerge> cameras_;  // by number
  std::map<std::string, CameraMerge*> by_name_;
  std::vector<CameraMerge*> active_;  // those that it owes anything
  std::vector<Addition> to_add_;
  std::optional<FrameLookup> lookup_;
  std::optional<OutputHold> hold_;
  Group group_;
  ClusterTime start_{};
  ClusterTime watermark_{};
  std::optional<Place> idle_since_;
  uint64_t cluster_ = 0;
  Origin origin_ = Origin::this_cluster;
  uint64_t next_group_ = 0;
  size_t runs_at_listing_ = 0;
  mutable std::optional<uint64_t> groups_at_cursor_;  // when one was last taken
  uint32_t era_ = 0;
  uint32_t followed_in_era_ = 0;
  uint64_t followed_history_ = 0;
  uint32_t newest_era_ = 0;  // of any frame that has come
  bool started_ = false;
  bool has_listed_ = false;
  bool has_followed_ = false;  // a listing of the present query
  bool has_caught_up_ = false;
  bool hold_lacks_cameras_ = false;
  bool closed_ = false;
  MachineTime era_seen_at_;
  MachineTime followed_at_;
  MachineTime fetched_at_;
  MachineTime next_hold_at_;

  // For status.
  GapTally gaps_;
  uint64_t frames_released_ = 0;
  uint64_t reports_ = 0;
  bool said_goodbye_ = false;
  MachineTime next_report_at_;

  std::unique_ptr<Timer> ready_timer_;
  std::unique_ptr<Timer> tick_timer_;
  std::function<void(uint32_t)> on_fetched_ = [this](uint32_t era) {
    newest_era_ = std::max(newest_era_, era);
    ready_timer_->set(host_.now());
  };
};

}  // namespace

Result<std::unique_ptr<Output>> start_output(Host& host, const OutputOptions& options, std::function<void()> on_ready) {
  if (options.mode == OutputMode::live) return start_barrier(host, options, std::move(on_ready));
  if (auto valid = check_options(options); !valid) return tl::unexpected(valid.error());
  auto output = std::make_unique<CompleteOutput>(host, options, std::move(on_ready));
  if (auto opened = output->open(); !opened) return tl::unexpected(opened.error());
  for (const auto& [camera, importance] : options.importance) {
    if (auto set = output->set_importance(camera, importance); !set) return tl::unexpected(set.error());
  }
  return output;
}

}  // namespace framealign
