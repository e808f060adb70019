#include "gateway/client_session.h"

#include "gateway/timing.h"
#include "gateway/warm_up.h"
#include "playout/barrier/barrier.h"
#include "playout/output/cursor.h"
#include "playout/output/frame_finder.h"

namespace framealign {
namespace {

// A complete client can have many groups ready, each with a large cursor, and live clients share the loop with it.
constexpr Duration kLongestTurnOfHistory = 1ms;

// As the first version of the protocol has them. Its `slow_output` is any live frame that is not known to be late.
GapReason among_first_reasons(const Gap& gap) {
  const GapReason reason = gap.reason;
  if (reason == GapReason::missed && gap.last_seq != Gap::kToEndOfRun) return GapReason::slow_output;
  if (reason == GapReason::superseded) return GapReason::unsynced;
  return reason == GapReason::unavailable || reason == GapReason::missed ? GapReason::lost : reason;
}

constexpr size_t kMaxQueuedBytes = size_t{32} << 20;
constexpr Duration kFullLinkPoll = 2ms;
constexpr size_t kMaxCameras = 4096;  // a larger group would hold up the other clients' for over half a frame
constexpr size_t kMostCamerasKept = 2 * kMaxCameras;  // with dropped ones
static_assert(kMostCamerasKept + 2 * kMaxCameras <= kMaxCamerasPerOutput);

std::vector<std::string> names_of(const std::vector<const Camera*>& cameras) {
  std::vector<std::string> names;
  names.reserve(cameras.size());
  for (const Camera* camera : cameras) names.push_back(camera->name);
  return names;
}

// Repeats count toward no other limit, and each takes time from every client.
Result<> check_length(const std::vector<std::string>& cameras) {
  if (cameras.size() <= kMaxCamerasPerOutput) return {};
  return failure("a list of cameras has at most {} names", kMaxCamerasPerOutput);
}

bool is_wanted(const TrackState& track) {
  return !track.windows.empty() && track.windows.back().open() && !track.drop_wanted;
}

HoldId hold_of(ByteView cursor) { return decode_cursor(cursor).value_or(Cursor{}).hold; }

// A link that timed out may have been cut.
bool is_a_hang_up(std::string_view reason) {
  return std::ranges::any_of(std::array{"closed", "reset", "Broken pipe"},
                             [&](const char* word) { return reason.find(word) != std::string_view::npos; });
}

}  // namespace

// A client that never had a cursor cannot come back for its frames.
ClientSession::~ClientSession() {
  if (keeps_its_place_ && !client_has_cursor_) pass_hold_to({});
}

void ClientSession::on_closed(const std::string& reason) {
  if (client_has_cursor_ && is_a_hang_up(reason) && hold() != 0)
    releases_.vacate(hold(), options_.name, options_.client_place.session);
}

HoldId ClientSession::hold() const { return hold_of(output_ ? output_->cursor() : options_.cursor); }

Result<> ClientSession::on_message(Message& message) {
  return wire::dispatch<Ready, Heartbeat, Watch, ChangeCameras, Rank, Lookup, Goodbye>(
      message, [this]<class T>(const T& request) -> Result<> {
        if (!attempt_ && !std::is_same_v<T, Watch> && !std::is_same_v<T, Heartbeat>) {
          return failure("send a Watch first");
        }
        return handle(request);
      });
}

Result<> ClientSession::check() {
  started_since_check_ = false;
  if (deputy_) deputy_->maintain(host_.now());
  if (output_ && output_->is_refused()) return failure("{}", output_->problem());
  if (link_.queued_bytes() == 0) {
    wire::send(link_, Heartbeat{});
    const std::string trouble = output_ ? output_->problem() : trouble_;
    if (trouble != std::exchange(trouble_, trouble)) wire::send(link_, Trouble{trouble});
  }
  if (output_) {
    send_groups();
    rest_if_stalled();
  }
  end_if_asked();
  return start_if_wanted();
}

// A live group is sent when it is due, with little time to spare. The padding rides on heartbeats, which clients
// ignore.
void ClientSession::warm_up() {
  const MachineTime now = host_.now();
  const auto bytes = padding_to_warm_up(link_.facts(), now - began_);
  if (!bytes || sent_a_frame_ || options_.mode != OutputMode::live) return;
  if (*bytes > 0) wire::send(link_, Heartbeat{}, Bytes::copy_of(std::vector<std::byte>(*bytes)));
  warm_up_timer_->set(now + kWarmUpInterval);
}

bool ClientSession::can_send() const {
  return !ready_times_.empty() && !unsent_seal_ && link_.queued_bytes() < kMaxQueuedBytes;
}

// A live output goes on pulling frames whether or not its groups are taken, and would hold them all.
void ClientSession::rest_if_stalled() {
  const MachineTime now = host_.now();
  if (can_send()) last_needed_ = now;
  const Duration stall = now - std::max(last_needed_, last_sent_at_);
  // The deputy's links must be up by the time that the output's close.
  if (stall < kLongestClientStall / 2) return deputy_.reset();
  // So must the nodes' knowledge that its hold outlasts them.
  if (!std::exchange(keeps_its_place_, true)) output_->set_resumes(Resumes::unless_a_replay);
  if (const auto report = deputy_ ? std::nullopt : output_->report())
    deputy_.emplace(host_, options_.nodes, Hello{.name = report->name, .instance = report->instance}, [] {});
  if (stall < kLongestClientStall) return;
  std::vector<std::byte> cursor = output_->cursor();
  if (cursor.empty()) return;  // it has yet to reach the cluster, so it holds nothing
  host_.count("plain_client_stalled");
  options_.cursor = std::move(cursor);
  last_report_ = output_->report();
  output_.reset();
  resting_ = true;
}

// On purpose, so status must not miss it.
void ClientSession::end_output() {
  if (output_) output_->say_goodbye();
  output_.reset();
  resting_ = false;
  if (auto report = std::exchange(last_report_, std::nullopt)) {
    ++report->number;
    report->process.goodbye = true;
    if (deputy_) deputy_->report(*report);
  }
  deputy_.reset();
}

// The subscription ends on purpose, and so does its hold, unless that cursor goes on with it.
void ClientSession::pass_hold_to(ByteView cursor) {
  const HoldId former = hold();
  const HoldId next = hold_of(cursor);
  options_.client_place.session = releases_.cancel(next).value_or(options_.client_place.session);
  if (former != 0 && former != next) {
    if (output_) output_->set_resumes(Resumes::never);
    releases_.add(former, options_.name, options_.client, options_.client_place);
  }
  options_.cursor.assign(cursor.begin(), cursor.end());
  client_has_cursor_ = !cursor.empty();
  keeps_its_place_ = false;
}

// An output waits minutes for a dropped camera of which it has heard nothing, in case its machine is only cut off. Past
// a limit, the oldest of those get a gap for whatever may turn up.
void ClientSession::give_up_unseen_cameras(std::vector<TrackState>& tracks) {
  size_t excess = tracks.size() - std::min(tracks.size(), kMostCamerasKept);
  std::erase_if(tracks, [&](const TrackState& track) {
    if (excess == 0 || track.progress.run != 0 || track.windows.back().open()) return false;
    --excess;
    const bool may_say_missed = knows_all_reasons_ && options_.mode == OutputMode::live;
    given_up_.push_back(
        {track.camera, Gap::kLaterRuns, 0, Gap::kToEndOfRun, may_say_missed ? GapReason::missed : GapReason::late});
    return true;
  });
}

// An output remembers every camera that it has had, and each group's cursor would grow with them.
Result<> ClientSession::forget_dropped_cameras() {
  if (!output_ || started_since_check_ || output_->cursor().empty() || !given_up_.empty()) return {};
  return decode_cursor(output_->cursor()).and_then([this](Cursor cursor) {
    std::erase_if(cursor.tracks, [](const TrackState& track) { return track.windows.empty(); });
    give_up_unseen_cameras(cursor.tracks);
    admitted_ = wanted_;
    for (const TrackState& track : cursor.tracks) admitted_.insert(track.camera);
    const auto is_forgotten = [this](const auto& entry) { return !admitted_.contains(entry.first); };
    std::erase_if(changes_, is_forgotten);
    std::erase_if(importance_, is_forgotten);
    options_.cursor = encode_cursor(cursor);
    drops_ = 0;
    end_output();
    return start_if_wanted();
  });
}

Result<> ClientSession::start_if_wanted() {
  if (output_ || !attempt_ || (resting_ && !can_send()) || std::exchange(started_since_check_, true)) return {};
  auto output = relay_.open_output(options_, [this] { send_groups(); });
  if (!output) return tl::unexpected(output.error());
  end_output();
  output_ = std::move(*output);
  output_->set_resumes(client_has_cursor_ || keeps_its_place_ ? Resumes::unless_a_replay : Resumes::never);
  held_back_ = true;
  last_needed_ = host_.now();
  for (const auto& [camera, wanted] : changes_) {
    if (auto changed = change_camera(camera, wanted); !changed) return changed;
  }
  for (const auto& [camera, importance] : importance_) std::ignore = output_->set_importance(camera, importance);
  return {};
}

// The output reads with the gateway's key, so the client's own limits are checked here.
Result<> ClientSession::check_access(const std::string& camera) const {
  if (auto valid = check_name(camera); !valid) return failure("the camera's name: {}", valid.error());
  if (!link_.peer().may(Action::watch, camera)) return failure("this key may not watch the camera \"{}\"", camera);
  return {};
}

Result<> ClientSession::admit(const std::vector<std::string>& cameras) {
  if (auto fits = check_length(cameras); !fits) return fits;
  for (const std::string& camera : cameras) {
    if (auto allowed = check_access(camera); !allowed) return allowed;
    admitted_.insert(camera);
    wanted_.insert(camera);
    if (wanted_.size() > kMaxCameras) return failure("a gateway's client has at most {} cameras", kMaxCameras);
    if (admitted_.size() > kMaxCamerasPerOutput)
      return failure("a gateway's client has at most {} cameras, with those just dropped", kMaxCamerasPerOutput);
  }
  return {};
}

Result<> ClientSession::admit_cameras_of(const Watch& request) {
  if (request.cursor.empty()) return admit(request.cameras);
  return decode_cursor(bytes_of(request.cursor)).and_then([this](const Cursor& cursor) -> Result<> {
    std::vector<std::string> wanted;
    for (const TrackState& track : cursor.tracks) {
      if (auto allowed = check_access(track.camera); !allowed) return allowed;
      admitted_.insert(track.camera);
      if (is_wanted(track)) wanted.push_back(track.camera);
    }
    drops_ = cursor.tracks.size() - wanted.size();
    return admit(wanted);
  });
}

Result<> ClientSession::handle(const Watch& request) {
  pass_hold_to(bytes_of(request.cursor));
  options_.cameras = request.cursor.empty() ? request.cameras : std::vector<std::string>();
  options_.mode = request.complete ? OutputMode::complete : OutputMode::live;
  options_.delay = request.delay;
  options_.auto_delay = request.auto_delay;
  options_.rewind = request.rewind;
  options_.start = request.start == ClusterTime{} ? std::nullopt : std::optional(request.start);
  options_.patience = request.patience == Watch::kUsualPatience ? kDefaultPatience : request.patience;
  knows_all_reasons_ = request.knows_all_reasons;
  options_.decode_order = request.decode_order || request.late_references;
  options_.late_reach = request.late_references ? kUsualLateReach : 0ns;
  options_.instant_picture = request.instant_picture;
  options_.keep_unaligned = request.keep_unaligned;
  options_.priority = link_.peer().allowed_priority(0);
  importance_.clear();
  attempt_ = request.attempt;
  ending_ = Ending::not_asked;
  end_output();
  resting_ = crowded_ && !request.complete;
  admitted_.clear();
  wanted_.clear();
  drops_ = 0;
  given_up_.clear();
  changes_.clear();
  ready_times_.clear();
  warm_up_timer_->set(host_.now());
  return admit_cameras_of(request).and_then([this] { return start_if_wanted(); });
}

Result<> ClientSession::handle(const ChangeCameras& request) {
  if (auto fits = check_length(request.drop); !fits) return fits;
  Result<> result = admitted_.size() > kMaxCameras && drops_ > kMaxCameras / 2 ? forget_dropped_cameras() : Result<>();
  for (const std::string& camera : request.drop) drops_ += wanted_.erase(camera);
  if (result) result = admit(request.add);
  for (const auto& [cameras, wanted] : {std::pair(&request.drop, false), std::pair(&request.add, true)}) {
    for (const std::string& camera : *cameras) {
      if (!result) return result;
      if (!admitted_.contains(camera)) continue;
      changes_[camera] = wanted;
      if (output_) result = change_camera(camera, wanted);
    }
  }
  return result;
}

Result<> ClientSession::handle(const Rank& request) {
  options_.priority = link_.peer().allowed_priority(request.priority);
  if (output_) output_->set_priority(options_.priority);
  for (const auto& [camera, importance] : request.cameras) {
    if (!admitted_.contains(camera)) continue;
    importance_[camera] = importance;
    if (output_) std::ignore = output_->set_importance(camera, importance);
  }
  return {};
}

void ClientSession::end_subscription() {
  pass_hold_to({});
  end_output();
  attempt_.reset();
  ready_times_.clear();
}

Result<> ClientSession::handle(const Goodbye& /*goodbye*/) {
  ending_ = Ending::not_asked;
  end_subscription();
  return {};
}

// Only an output's last group names the frames that it has gone past and was still hoping for.
void ClientSession::end_if_asked() {
  if (ending_ != Ending::awaits_last_group || !output_ || !can_send()) return;
  ending_ = Ending::awaits_goodbye;
  const ClockReading now = output_->now().value_or(ClockReading{});
  if (const Group* last = output_->close()) send(*last, now);
  end_subscription();
  send_rest_of_group();
}

Result<> ClientSession::change_camera(const std::string& camera, bool wanted) {
  if (wanted) return output_->add_camera(camera);
  output_->drop_camera(camera);
  return {};
}

Result<> ClientSession::handle(const Ready& ready) {
  if (ready.is_last) ending_ = Ending::awaits_last_group;
  if (ready_times_.size() >= kMaxReady) return failure("a client may ask for at most {} groups ahead", kMaxReady);
  ready_times_.push_back(host_.now());
  if (!output_) return start_if_wanted();
  if (held_back_) send_groups();
  end_if_asked();
  return {};
}

Result<> ClientSession::handle(const Lookup& request) {
  if (auto allowed = check_access(request.camera); !allowed) return allowed;
  if (!finder_) {
    auto finder = relay_.open_output(
        {.name = options_.name, .nodes = options_.nodes, .listed = false, .clock = options_.clock}, [] {});
    if (!finder) return tl::unexpected(finder.error());
    finder_ = std::move(*finder);
  }
  return finder_->add_camera(request.camera).and_then([&] {
    finder_->drop_camera(request.camera);
    return lookups_.add(request);
  });
}

// A Found cannot say "unknown", so it asks until the nodes that matter have answered.
void ClientSession::look_up(const Lookup& request) {
  std::ignore = finder_->add_camera(request.camera);
  finder_->drop_camera(request.camera);
  finder_->fetch(request.camera, request.run, request.seq, [this, request](Result<Frame> frame) {
    if (!frame && frame.error() == FrameFinder::kTooFewAnswered) return look_up(request);
    wire::send(link_, Found{request.ticket, frame.has_value(), {frame ? frame->header : EntryHeader{}}},
               frame ? frame->payload : Bytes());
    lookups_.note_answered();
  });
}

Result<> ClientSession::handle(const Heartbeat& heartbeat) {
  if (link_.queued_bytes() == 0) wire::send(link_, heartbeat);
  return {};
}

void ClientSession::send_groups() {
  if (ending_ != Ending::not_asked) return;
  for (held_back_ = !can_send(); !held_back_; held_back_ = !can_send()) {
    if (worked_for_ > kLongestTurnOfHistory) return next_turn_timer_->set(host_.now());
    const MachineTime began = host_.now();
    const auto now = output_->now();
    const Group* group = now ? output_->next() : nullptr;
    if (!now || group == nullptr) return;
    if (output_->view().newer_than(passed_on_)) wire::send(link_, PublicView{passed_on_ = output_->view()});
    send(*group, output_->now().value_or(*now));
    if (options_.mode == OutputMode::complete) worked_for_ += host_.now() - began;
  }
}

void ClientSession::send(const Group& group, const ClockReading& now) {
  constexpr Duration kForever = 24h;
  for (const auto& [frames, use] :
       {std::pair(&group.to_decode, FrameUse::to_decode), std::pair(&group.unaligned, FrameUse::unaligned),
        std::pair(&group.frames, FrameUse::member)}) {
    for (const Frame& frame : *frames) unsent_.push_back({{frame.camera->name, use, {frame.header}}, frame.payload});
  }
  ClusterTime oldest = group.instant;
  for (const LateReference& frame : group.late_references) {
    unsent_.push_back({{frame.camera->name, FrameUse::late_reference, {frame.header}}, frame.payload});
    oldest = std::min(oldest, frame.header.instant);
  }
  sent_a_frame_ = sent_a_frame_ || !group.frames.empty();
  const MachineTime sent_at = host_.now();
  GroupSeal seal{.attempt = attempt_.value_or(0),
                 .number = group.number,
                 .instant = group.instant,
                 .due = group.due,
                 .era = group.era,
                 .waited = sent_at - ready_times_.front(),
                 .shelf_life = unsent_.empty() ? kForever : oldest - too_old_at(now),
                 .sent = now.estimate,
                 .gaps = std::exchange(given_up_, {}),
                 .late = names_of(group.late),
                 .blind = names_of(group.blind),
                 .added = names_of(group.added),
                 .dropped = names_of(group.dropped),
                 .cursor = std::string(text_of(output_->cursor())),
                 .since_last_ns = {static_cast<uint64_t>((sent_at - std::exchange(last_sent_at_, sent_at)).count())}};
  for (const Gap& gap : group.gaps) {
    seal.gaps.push_back({gap.camera->name, gap.run, gap.first_seq, gap.last_seq,
                         knows_all_reasons_ ? gap.reason : among_first_reasons(gap)});
  }
  if (!std::exchange(client_has_cursor_, true)) output_->set_resumes(Resumes::unless_a_replay);
  ready_times_.pop_front();
  unsent_seal_ = std::move(seal);
  send_rest_of_group();
}

void ClientSession::send_rest_of_group() {
  for (; !unsent_.empty(); unsent_.pop_front()) {
    if (link_.queued_bytes() >= 2 * kMaxQueuedBytes) return rest_of_group_timer_->set(host_.now() + kFullLinkPoll);
    wire::send(link_, unsent_.front().frame, std::move(unsent_.front().payload));
  }
  if (const auto seal = std::exchange(unsent_seal_, std::nullopt)) wire::send(link_, *seal);
  if (ending_ != Ending::awaits_goodbye) return;
  ending_ = Ending::not_asked;
  wire::send(link_, Goodbye{"that was the last group"});
}

}  // namespace framealign
