#include "node/server/watch_session.h"

#include "playout/barrier/cursor.h"

namespace framealign {
namespace {

constexpr Duration kForever = 24h;
constexpr int kBlindChecks = 2;  // a barrier that has only just started is blind too
constexpr size_t kMaxQueuedBytes = size_t{32} << 20;
constexpr size_t kShortQueueBytes = size_t{64} << 10;
constexpr Duration kLongestStall = 1s;

std::vector<std::string> names_of(const std::vector<const Camera*>& cameras) {
  std::vector<std::string> names;
  names.reserve(cameras.size());
  for (const Camera* camera : cameras) names.push_back(camera->name);
  return names;
}

Result<std::vector<std::string>> cameras_of(const Watch& request) {
  if (request.cursor.empty()) return request.cameras;
  return decode_cursor(bytes_of(request.cursor)).map([](const Cursor& cursor) {
    std::vector<std::string> names;
    names.reserve(cursor.tracks.size());
    for (const TrackState& track : cursor.tracks) names.push_back(track.camera);
    return names;
  });
}

}  // namespace

WatchSession::WatchSession(Host& host, Link& link, const Hello& hello, Shared& node)
    : host_(host),
      link_(link),
      node_(node),
      instance_(hello.instance),
      options_{.name = hello.name},
      heartbeat_(host.make_timer([this] { send_heartbeat(); })) {}

Result<> WatchSession::on_message(Message& message) {
  return wire::dispatch<Ready, Heartbeat, Watch, Rest, ChangeCameras, Lookup>(
      message, [this]<class T>(const T& request) {
        if constexpr (std::is_same_v<T, Watch> || std::is_same_v<T, Heartbeat>) {
          return handle(request);
        } else {
          return take_up().and_then([&] { return handle(request); });
        }
      });
}

Result<> WatchSession::check() {
  if (put_down_ && can_send()) return take_up();
  if (!output_) return {};
  send_groups();
  if (options_.mode == OutputMode::live) {
    host_.hurry();
    put_down_if_stalled();
    return {};
  }
  // A live client reads this in its seals. A complete one gets none, and in the end would be told that frames are lost.
  blind_checks_ = output_->blind() ? blind_checks_ + 1 : 0;
  if (blind_checks_ >= kBlindChecks && node_.referrals.may_refer(instance_, host_.now())) {
    host_.count("plain_client_referred");
    return failure("this node cannot hear some camera's stores; try another");
  }
  return {};
}

bool WatchSession::can_send() const { return !ready_times_.empty() && link_.queued_bytes() < kMaxQueuedBytes; }

bool WatchSession::can_send_early() const { return early_ && link_.queued_bytes() < kShortQueueBytes; }

// A live barrier goes on pulling frames whether or not its groups are taken, and would hold them all.
void WatchSession::put_down_if_stalled() {
  const MachineTime now = host_.now();
  // Without the time, a camera that was added is not in the cursor yet.
  if (can_send() || !output_->now()) last_needed_ = now;
  if (now - std::max(last_needed_, last_sent_at_) < kLongestStall || !open_lookups_.empty()) return;
  host_.count("plain_client_stalled");
  options_.cursor = output_->cursor();
  output_.reset();
  if (early_) early_->drop_waiting();
  put_down_ = true;
}

Result<> WatchSession::take_up() {
  if (output_) return {};
  return put_down_ ? start_barrier() : failure("send a Watch first");
}

Result<> WatchSession::start_barrier() {
  if (options_.mode == OutputMode::live) host_.hurry();
  options_.nodes.clear();
  for (const Member& member : node_.view.members) options_.nodes.push_back(member.address);
  const OnComing offer = [this](const Camera& camera, const Entry& entry, MachineTime needed_at) {
    if (early_) early_->offer(camera, entry, needed_at, host_.now());
  };
  return start_barrier_in_node(
             node_.routes.host_for(options_.mode), options_, node_.view, node_.time, node_.routes,
             [this] { send_groups(); }, offer)
      .map([this](std::unique_ptr<Output> output) {
        output_ = std::move(output);
        put_down_ = false;
        last_needed_ = host_.now();
        for (auto open = open_lookups_.begin(); open != open_lookups_.end(); ++open) look_up(open);
        heartbeat_->set(host_.now() + kWatchHeartbeatInterval);
      });
}

// The barrier reads with this node's key, so the client's own limits are checked here.
Result<> WatchSession::check_access(const std::vector<std::string>& cameras) const {
  for (const std::string& camera : cameras) {
    if (!link_.peer().may(Action::watch, camera)) return failure("this key may not watch the camera \"{}\"", camera);
  }
  return {};
}

Result<> WatchSession::handle(const Watch& request) {
  const ByteView cursor = bytes_of(request.cursor);
  options_.cameras = request.cameras;
  options_.mode = request.complete ? OutputMode::complete : OutputMode::live;
  options_.delay = request.delay;
  options_.auto_delay = request.auto_delay;
  options_.rewind = request.rewind;
  options_.start = request.start == ClusterTime{} ? std::nullopt : std::optional(request.start);
  options_.patience = request.patience;
  options_.decode_order = request.decode_order;
  options_.instant_picture = request.instant_picture;
  options_.keep_unaligned = request.keep_unaligned;
  options_.cursor.assign(cursor.begin(), cursor.end());
  options_.lead = Duration(static_cast<int64_t>(request.lead_ns.value));
  attempt_ = request.attempt;
  blind_checks_ = 0;
  early_.reset();
  if (!request.complete && request.early_room.value > 0) early_.emplace(link_, request, host_.now());
  ready_times_.clear();
  return cameras_of(request)
      .and_then([this](const std::vector<std::string>& cameras) { return check_access(cameras); })
      .and_then([this] { return start_barrier(); });
}

Result<> WatchSession::handle(const Rest& /*request*/) {
  output_.reset();
  early_.reset();
  ready_times_.clear();
  open_lookups_.clear();
  heartbeat_->cancel();
  return {};
}

Result<> WatchSession::handle(const ChangeCameras& request) {
  last_needed_ = host_.now();
  Result<> result = check_access(request.add);
  for (const std::string& camera : request.drop) output_->drop_camera(camera);
  for (const std::string& camera : request.add) {
    if (result) result = output_->add_camera(camera);
  }
  return result;
}

Result<> WatchSession::handle(const Ready& /*ready*/) {
  if (ready_times_.size() >= kMaxReady) return failure("a client may ask for at most {} groups ahead", kMaxReady);
  ready_times_.push_back(host_.now());
  send_groups();
  return {};
}

Result<> WatchSession::handle(const Lookup& request) {
  if (open_lookups_.size() >= kMaxOpenLookups) return failure("a link has at most {} open lookups", kMaxOpenLookups);
  look_up(open_lookups_.insert(open_lookups_.end(), request));
  return {};
}

void WatchSession::look_up(std::list<Lookup>::iterator request) {
  output_->fetch(request->camera, request->run, request->seq, [this, request](Result<Frame> frame) {
    wire::send(link_, Found{request->ticket, frame.has_value(), frame ? frame->header : EntryHeader{}},
               frame ? frame->payload : Bytes());
    open_lookups_.erase(request);
  });
}

Result<> WatchSession::handle(const Heartbeat& heartbeat) {
  wire::send(link_, heartbeat);
  return {};
}

void WatchSession::pass_on_view() {
  if (!output_->view().newer_than(passed_on_)) return;
  passed_on_ = output_->view();
  wire::send(link_, passed_on_);
}

void WatchSession::send_heartbeat() {
  if (options_.mode != OutputMode::live) return;
  // With no Ready in hand, the client may be unable to get through. Silence tells it so.
  if (output_ && output_->now() && !ready_times_.empty() && link_.queued_bytes() == 0) {
    wire::send(link_, Heartbeat{});
    if (early_) early_->send_some(host_.now());
  }
  heartbeat_->set(host_.now() + kWatchHeartbeatInterval);
}

void WatchSession::send_groups() {
  const bool queue_was_short = can_send_early();
  bool sealed = false;
  while (can_send()) {
    const auto now = output_->now();
    const Group* group = now ? output_->next() : nullptr;
    if (!now || group == nullptr) break;
    pass_on_view();
    send(*group, *now);
    sealed = true;
  }
  if (sealed && queue_was_short) early_->send_some(host_.now());
}

void WatchSession::send(const Group& group, const ClockReading& now) {
  for (const auto& [frames, use] :
       {std::pair(&group.to_decode, FrameUse::to_decode), std::pair(&group.unaligned, FrameUse::unaligned),
        std::pair(&group.frames, FrameUse::member)}) {
    for (const Frame& frame : *frames) {
      const bool held = early_ && early_->client_holds(frame);
      wire::send(link_, GroupFrame{frame.camera->name, use, frame.header}, held ? Bytes() : frame.payload);
    }
  }
  if (early_) early_->on_sealed(group.instant);
  const MachineTime sent_at = host_.now();
  GroupSeal seal{
      .attempt = attempt_,
      .number = group.number,
      .instant = group.instant,
      .due = group.due,
      .era = group.era,
      .waited = sent_at - ready_times_.front(),
      .shelf_life = group.frames.empty() ? kForever : group.instant - too_old_at(output_->now().value_or(now)),
      .sent = now.estimate,
      .late = names_of(group.late),
      .blind = names_of(group.blind),
      .added = names_of(group.added),
      .dropped = names_of(group.dropped),
      .cursor = std::string(text_of(output_->cursor())),
      .since_last_ns = {static_cast<uint64_t>((sent_at - std::exchange(last_sent_at_, sent_at)).count())}};
  for (const Gap& gap : group.gaps)
    seal.gaps.push_back({gap.camera->name, gap.run, gap.first_seq, gap.last_seq, gap.reason});
  ready_times_.pop_front();
  wire::send(link_, seal);
  heartbeat_->set(host_.now() + kWatchHeartbeatInterval);
}

}  // namespace framealign
