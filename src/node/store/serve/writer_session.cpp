#include "node/store/serve/writer_session.h"

#include <algorithm>
#include <bit>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr Duration kAgentSilence = 2s;
constexpr Duration kCommitAllowance = 20ms;  // for the commit that would send a receipt anyway
constexpr Duration kLongestStall = 2 * kMaxLiveAge;
constexpr size_t kMostBytesLeftWaiting = size_t{640} << 10;  // within a socket's first receive window
constexpr Duration kHurryTime = 200ms;
constexpr size_t kMaxDroppedRanges = 1024;
constexpr Duration kExpectFor = 3s;  // by then the agent has sent it directly
constexpr RunId kRunLimit = uint64_t{1} << 63;
constexpr size_t kMostExpected = 16384;
constexpr size_t kFramesAtOnce = 24;                        // all that they touch fits in the nearest cache
constexpr size_t kMaxAgentSlots = 4 * kMaxCamerasPerAgent;  // those that run and those in its spool, on and off air

bool may_publish(const Link& link, const std::string& log) {
  return link.peer().may(Action::publish, std::string(camera_of_log(log)));
}

[[gnu::flatten]] bool decode_into(Put& put, ByteView body) { return wire::take(body, put); }

}  // namespace

WriterSession::WriterSession(Host& host, Store& store, Relays& relays, NodeCatalog& catalog, Link& link,
                             const Hello& hello, AgeOf age_of)
    : host_(host),
      store_(store),
      relays_(relays),
      link_(link),
      catalog_(catalog, link),
      from_agent_(hello.purpose == Purpose::publish),
      age_of_(std::move(age_of)),
      claimant_{hello.instance, hello.name, store.add_writer(*this), hello.has(Feature::standbys)},
      last_heard_(host.now()) {
  set_silent(false);
}

WriterSession::~WriterSession() {
  set_silent(true);
  store_.remove_writer(claimant_.writer);
}

Result<> WriterSession::on_message(Message& message) {
  ++receipt_.received;
  if (silent_) set_silent(false);
  payload_hash_ = message.payload_hash;
  if (message.type == static_cast<uint8_t>(Put::kType)) {
    Result<> result = gather(message);
    if (!result || !message.another_follows || arrived_.size() == kFramesAtOnce) take_arrived();
    return result;
  }
  take_arrived();
  if (CatalogPort::handles(message)) return catalog_.on_message(message);
  return wire::dispatch<Relay, Expect, Heartbeat, Claim, Release, Dropped, Survey, Padding>(
      message, [&](const auto& body) { return handle(body, message.payload); });
}

Result<WriterSession::Slot*> WriterSession::find_slot(uint32_t number) {
  if (slot_hints_.size() <= 2 * slots_.size()) slot_hints_.resize(std::bit_ceil((2 * slots_.size()) + 1));
  uint32_t& hint = slot_hints_[number & (slot_hints_.size() - 1)];
  if (hint < slots_.size() && slots_[hint].number == number) return &slots_[hint];
  const auto found = std::ranges::lower_bound(slots_, number, {}, &Slot::number);
  if (found == slots_.end() || found->number != number) return failure("slot {} has no camera", number);
  hint = static_cast<uint32_t>(found - slots_.begin());
  return &*found;
}

void WriterSession::refuse(const Claim& claim, std::string reason) {
  wire::send(link_, ClaimAnswer{claim.slot, claim.run, ClaimVerdict::forbidden, 0, std::move(reason)});
}

Result<> WriterSession::handle(const Claim& claim, Bytes& /*payload*/) {
  if (from_agent_ && !may_publish(link_, claim.camera)) {
    refuse(claim, fmt::format("this key may not publish the camera \"{}\"", claim.camera));
    return {};
  }
  const Result<Slot*> bound = find_slot(claim.slot);
  const size_t limit = from_agent_ ? kMaxAgentSlots : kMaxCamerasPerNode;
  refused_slots_.erase(claim.slot);
  if (slots_.size() + refused_slots_.size() >= limit && !bound) return failure("a link has at most {} cameras", limit);
  if (claim.run >= kRunLimit) return failure("a run id must be below 2^63");
  if (auto valid = check_log_name(claim.camera); !valid) return valid;
  const auto opened =
      store_.open_camera(claim.camera, from_agent_ ? Store::Use::writing : Store::Use::copying, link_.peer());
  if (!opened && bound) return failure("slot {} already has another camera", claim.slot);
  if (!opened) {
    refused_slots_.insert(claim.slot);
    refuse(claim, opened.error());
    return {};
  }
  StoredCamera& camera = **opened;
  if (bound && (*bound)->camera->id != camera.id) return failure("slot {} already has another camera", claim.slot);
  if (!bound)
    slots_.insert(std::ranges::lower_bound(slots_, claim.slot, {}, &Slot::number), {claim.slot, PinnedCamera(camera)});
  if (from_agent_) {
    if (!bound) store_.note_sender(camera, claimant_.writer, claim.slot);
    answer(**find_slot(claim.slot), claim);
  }
  return {};
}

void WriterSession::answer(Slot& slot, const Claim& claim) {
  const ClaimAnswer answer =
      slot.camera->claim.decide(claim, claimant_, store_.listening_for() > kAgentSilence, host_.now());
  wire::send(link_, answer);
  slot.camera->tell_presence();
  // It also claims the older runs of its spool, which say nothing of the tenure that it has now.
  if (claim.run != 0 && tenure_of(claim.run) < tenure_of(slot.granted_run)) return;
  slot.granted_run = answer.verdict == ClaimVerdict::granted ? claim.run : 0;
  slot.stands_by = answer.verdict == ClaimVerdict::stand_by;
  slot.told.reset();
}

// A link can outlast the silence that cost its agent a name, and then that agent has no cause to claim it again.
void WriterSession::tell_who_has_the_name(Slot& slot, MachineTime now) {
  const NameClaim& claim = slot.camera->claim;
  if (slot.granted_run != 0 && claim.has_passed_from(slot.granted_run))
    answer(slot, {slot.number, slot.camera->name, slot.granted_run});
  if (!slot.stands_by) return;
  const AirNews news = claim.air_news(slot.number, now);
  // A store that has no frames of the other source says nothing until that has had time to find it.
  if (!slot.told && !(news.is_silent ? store_.listening_for() > kAgentSilence : claim.has_heard_a_source())) return;
  if (std::exchange(slot.told, news) != news) wire::send(link_, news);
}

bool WriterSession::call_on_air(const PutOnAir& request) {
  const auto slot = std::ranges::find_if(slots_, [&](const Slot& each) { return each.camera->name == request.camera; });
  if (claimant_.name != request.machine || slot == slots_.end() || !slot->stands_by) return false;
  AirNews news = slot->camera->claim.air_news(slot->number, host_.now());
  slot->told = news;
  news.is_called = true;
  wire::send(link_, news);
  return true;
}

Result<> WriterSession::handle(const Release& release, Bytes& /*payload*/) {
  if (const Result<Slot*> bound = find_slot(release.slot)) {
    set_state(*(*bound)->camera, AgentState::released);
    store_.forget_sender(*(*bound)->camera, claimant_.writer, release.slot);
  }
  if (from_agent_ && release.run != 0 && release.run < kRunLimit && may_publish(link_, release.camera)) {
    if (const auto camera = store_.open_camera(release.camera, Store::Use::writing, link_.peer())) {
      (*camera)->claim.note_release(claimant_, release.run);
      (*camera)->tell_presence();
    }
  }
  refused_slots_.erase(release.slot);
  std::erase_if(slots_, [&](const Slot& slot) { return slot.number == release.slot; });
  return {};
}

Result<> WriterSession::gather(Message& message) {
  Arrived& arrived = arrived_.emplace_back();
  const Result<StoredCamera*> camera = decode_into(arrived.put, message.body)
                                           ? admit(arrived.put, message.payload)
                                           : failure("message of type {} is malformed", message.type);
  if (!camera || *camera == nullptr) {
    arrived_.pop_back();
    return camera.map([](const StoredCamera* /*none*/) {});
  }
  arrived.payload = std::move(message.payload);
  arrived.camera = *camera;
  arrived.camera->prefetch_itself();
  return {};
}

Result<> WriterSession::handle(const Relay& relay, Bytes& payload) {
  return admit(relay.put, payload).map([&](StoredCamera* camera) {
    if (Arrived arrived{relay.put, std::move(payload), camera}; camera != nullptr) take(arrived, &relay, host_.now());
  });
}

Result<StoredCamera*> WriterSession::admit(const Put& put, const Bytes& payload) {
  if (refused_slots_.contains(put.slot)) {
    on_outcome(put.slot, put.header.position(), false);
    return nullptr;
  }
  const auto slot = find_slot(put.slot);
  if (!slot) return failure("{}", slot.error());
  (*slot)->flowing_until = last_heard_ + kLongestStall;
  bytes_since_tick_ += sizeof put + payload.size();
  if (!put.live || bytes_since_tick_ > kMostBytesLeftWaiting) hurry_until_ = last_heard_ + kHurryTime;
  if (!put.header.well_formed()) return failure("a frame's header is malformed");
  if ((payload_hash_ ? *payload_hash_ : hash_of(payload.view())) != put.header.hash)
    return failure("a frame's payload does not match its checksum");
  return &*(*slot)->camera;
}

// Each frame is of another camera, whose state is in no near cache. Taken one by one, they would wait for each miss.
void WriterSession::take_arrived() {
  if (arrived_.empty()) return;
  for (const Arrived& each : arrived_) each.camera->prefetch_ends();
  for (const Arrived& each : arrived_) each.camera->prefetch_for_arrival(each.put.header.position());
  const MachineTime now = host_.now();
  for (Arrived& each : arrived_) take(each, nullptr, now);
  arrived_.clear();
}

void WriterSession::take(Arrived& arrived, const Relay* relay, MachineTime now) {
  const Put& put = arrived.put;
  StoredCamera& camera = *arrived.camera;
  Entry entry{put.header, std::move(arrived.payload)};
  if (const std::optional<Duration> age = age_of_(put, now); !age) {
    host_.count("frame_from_the_future");
    receipt_.problem = "a frame is stamped in the future";
    on_outcome(put.slot, entry.header.position(), false);
  } else if (from_agent_ || relay != nullptr) {
    if (camera.claim.has_standby() && put.header.position() > camera.newest) camera.claim.note_frame(put.header, now);
    if (from_agent_ && relay != nullptr) relays_.pass_on(camera, entry, put.live, put.age, relay->to);
    if (put.put_off) return store_.hold(camera, std::move(entry), put.live, *age, now);
    store_.put(camera, std::move(entry), put.live, claimant_.writer, put.slot,
               put.live ? *age : std::max(*age, kMaxLiveAge), now);
  } else if (!put.live) {  // a node of protocol 2 sends live ones to its mirrors, and their readers go to the holders
    store_.put_copy(camera, std::move(entry), claimant_.writer, put.slot, put.age, now);
  }
}

Result<> WriterSession::handle(const Expect& expect, Bytes& /*payload*/) {
  if (refused_slots_.contains(expect.slot)) return {};
  if (expected_.size() == kMostExpected) expected_.pop_front();
  return find_slot(expect.slot).map([&](const Slot* /*slot*/) {
    expected_.push_back({expect, host_.now() + kExpectFor});
  });
}

void WriterSession::confirm_expected() {
  const MachineTime now = host_.now();
  std::erase_if(expected_, [&](const Expected& expected) {
    const auto [number, position] = expected.entry;
    const Result<Slot*> slot = find_slot(number);
    const Held* held = slot ? (*slot)->camera->index.find(position) : nullptr;
    const bool saved = held != nullptr && held->saved() && !held->recovered && !store_.ring_is_lost();
    if (saved) on_outcome(number, position, true);
    return saved || expected.until < now;
  });
}

Result<> WriterSession::handle(const Dropped& dropped, Bytes& /*payload*/) {
  if (refused_slots_.contains(dropped.frames.slot)) return {};
  return find_slot(dropped.frames.slot).map([&](const Slot* slot) {
    const PinnedCamera& camera = slot->camera;
    camera->dropped.add(dropped.frames.range);
    if (camera->dropped.ranges().size() > kMaxDroppedRanges) camera->dropped.remove(camera->dropped.ranges().front());
    for (StoredCamera::Watcher* watcher : camera->watchers) watcher->on_dropped(dropped.frames.range);
  });
}

Result<> WriterSession::handle(const Survey& survey, Bytes& /*payload*/) {
  if (from_agent_) return failure("only a node may survey a store");
  if (auto read = store_.require_history(); !read) return read;
  const Holdings holdings = store_.holdings(survey.cameras);
  if (wire::encoded_size(holdings) > kMaxBodyBytes) return failure("the survey's answer is too large");
  wire::send(link_, holdings);
  return {};
}

// A repairing store times this answer, so it must not wait for a commit.
Result<> WriterSession::handle(const Heartbeat& /*heartbeat*/, Bytes& /*payload*/) {
  if (!from_agent_) send_receipt();
  return {};
}

void WriterSession::set_state(StoredCamera& camera, AgentState state) const {
  camera.claim.set_state(claimant_.writer, state);
  camera.tell_presence();
}

void WriterSession::set_silent(bool silent) {
  silent_ = silent;
  if (!from_agent_) return;
  for (const Slot& slot : slots_) set_state(*slot.camera, silent ? AgentState::silent : AgentState::alive);
}

void WriterSession::on_outcome(uint32_t slot, Position position, bool saved) {
  append_range(saved ? receipt_.saved : receipt_.unsaved, slot, Range::of(position));
}

void WriterSession::on_forgotten(uint32_t slot, Range entries) { append_range(receipt_.forgotten, slot, entries); }

Duration WriterSession::answer_interval() const {
  const bool can_wait = from_agent_ && last_heard_ >= hurry_until_ && !receipt_.in_haste;
  return can_wait ? store_.intake_interval() : Store::kCommitInterval;
}

void WriterSession::on_commit() {
  if (!expected_.empty()) confirm_expected();
  if (receipt_.saved.empty()) return;
  const Duration interval = answer_interval();
  const bool may_be_too_soon = interval > Store::kCommitInterval && !is_read_in_turns_;
  if (!may_be_too_soon || host_.now() >= last_receipt_ + interval - Store::kCommitInterval / 2) send_receipt();
}

void WriterSession::on_tick(MachineTime now) {
  take_arrived();
  if (std::exchange(received_at_last_tick_, receipt_.received) != receipt_.received) last_heard_ = now;
  if (!silent_ && std::min(now - last_heard_, store_.listening_for()) > kAgentSilence) set_silent(true);
  if (const bool quiet = now - last_heard_ > kAgentSilence / 2; std::exchange(quiet_, quiet) != quiet) {
    for (const Slot& slot : slots_) slot.camera->claim.note_quiet(claimant_.writer, quiet);
  }
  if (!expected_.empty()) on_commit();
  for (Slot& slot : slots_) tell_who_has_the_name(slot, now);
  const bool has_news =
      receipt_.received > confirmed_ || !receipt_.saved.empty() || !receipt_.unsaved.empty() ||
      !receipt_.forgotten.empty() || receipt_.saving != wants_more() || receipt_.draining != store_.draining() ||
      (from_agent_ && (store_.gate().saves_until() || receipt_.saves_after != store_.gate().saves_after()));
  if (has_news && now - last_receipt_ > store_.intake_interval() + kCommitAllowance) send_receipt();
  bytes_since_tick_ = 0;
  is_read_in_turns_ = can_wait_for_commit(now);
  link_.read_every(is_read_in_turns_ ? store_.intake_interval() : 0ns);
}

// Frames usually arrive long before a live output asks for them. Reading them all at once, just before the commit,
// costs much less than reading each as it comes.
bool WriterSession::can_wait_for_commit(MachineTime now) const {
  if (!from_agent_ || now < hurry_until_ || receipt_.in_haste) return false;
  bool flowing = false;
  for (const Slot& slot : slots_) {
    if (slot.flowing_until < now) continue;
    if (slot.camera->awaited()) return false;
    flowing = true;
  }
  return flowing;
}

bool WriterSession::wants_more() const {
  return from_agent_ ? store_.gate().saving()
                     : store_.gate().has_room_for_repair() && !is_overload(store_.overload().relief());
}

void WriterSession::send_receipt() {
  receipt_.saving = wants_more();
  receipt_.cannot_relay = relays_.is_cut_off();
  receipt_.in_time_below = arrival_age(store_.wires().shortest_delay(host_.now()));
  receipt_.in_haste = store_.wires().has_reader_in_haste(host_.now());
  receipt_.draining = store_.draining();
  receipt_.room_to_spare = store_.gate().has_room_for_backlog() && store_.overload().takes_backlog_of(claimant_.writer);
  receipt_.relief = store_.overload().relief();
  receipt_.saves_until = store_.gate().saves_until().value_or(ClusterTime{});
  receipt_.saves_after = store_.gate().saves_after();
  receipt_.at_risk = store_.ring().at_risk();
  receipt_.knows_its_past = store_.ring().recovered();
  receipt_.former_clusters = store_.ring().former_clusters();
  if (receipt_.problem.empty()) receipt_.problem = store_.gate().problem();
  wire::send(link_, receipt_);
  confirmed_ = receipt_.received;
  last_receipt_ = host_.now();
  receipt_.saved.clear();
  receipt_.unsaved.clear();
  receipt_.forgotten.clear();
  receipt_.problem.clear();
}

}  // namespace framealign
