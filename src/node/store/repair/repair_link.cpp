#include "node/store/repair/repair_link.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kAbsenceGrace = 5s;  // a restart is over sooner than a repair would be
constexpr size_t kChunkBytes = size_t{512} << 10;
constexpr size_t kMaxWindow = size_t{8} << 20;
// Each byte costs the other store as much again, and it may have several such links.
constexpr double kMostCpuShare = 0.3;
constexpr Duration kPaceBurst = 5ms;
// Agents' frames share the queue that we make at the other store, which our own scheduler cannot see.
constexpr Duration kQueueingLag = 12ms;

}  // namespace

RepairLink::RepairLink(Host& host, Store& store, PeerMemory& memory, const Address& address, const Hello& hello)
    : WriterLink(host, address, hello),
      store_(store),
      memory_(memory),
      last_answer_(host.now()),
      lacked_(store.ring()),
      others_(store.ring()),
      pace_timer_(host.make_timer([this] { send_more(); })) {
  join_its_wire();
}

void RepairLink::join_its_wire() {
  SendScheduler& scheduler = store_.wires().toward(address());
  if (flow_ && flow_->is_scheduled_by(scheduler)) return;
  flow_ = std::make_unique<SendScheduler::Flow>(scheduler, [this] { return facts(); }, [this] { send_more(); });
}

void RepairLink::on_up() {
  join_its_wire();
  start_afresh();
  window_ = kLeastWindow;
  has_lost_its_ring_ = has_disk_problem_ = false;
  if (std::exchange(instance_, instance()) != instance()) holdings_.clear();
}

void RepairLink::forget_any_process_but(uint64_t instance) {
  if (instance_ == instance) return;
  holdings_.clear();
  last_answer_ = host().now();  // it is back, so its frames are not to be copied elsewhere
  time_out();
}

void RepairLink::on_down() {
  confirmed_as_of_.reset();
  open_surveys_.clear();
  for (const Sent& sent : unconfirmed_) open_bytes_ -= sent.bytes;
  unconfirmed_.clear();
  bound_.clear();
  copying_.clear();
  clear_jobs();
}

void RepairLink::survey(std::vector<std::string> cameras) {
  if (up()) open_surveys_.push_back(host().now());
  bound_.release_spent(*this);
  send(Survey{std::move(cameras)});
}

bool RepairLink::answering(MachineTime now) const { return up() && now - last_answer_ < kAbsenceGrace; }

bool RepairLink::takes_copies(MachineTime now) const {
  return answering(now) && !draining() && !has_lost_its_ring_ && !has_disk_problem_ &&
         (saving() || now - had_room_at_ < kAbsenceGrace);
}

bool RepairLink::may_soon_take_copies(MachineTime now) const {
  return now - last_answer_ < kAbsenceGrace && !has_disk_problem_;
}

const RangeSet* RepairLink::holdings(const StoredCamera& camera, MachineTime now) const {
  static const RangeSet kNothing;
  if (now - last_answer_ > kAbsenceGrace) return &kNothing;
  const auto found = holdings_.find(camera.id);
  return found == holdings_.end() ? nullptr : &found->second;
}

Result<> RepairLink::handle(Message& message) {
  return wire::dispatch<Receipt, Holdings>(message, [this](const auto& answer) -> Result<> {
    take(answer);
    return {};
  });
}

void RepairLink::take(const Holdings& holdings) {
  if (open_surveys_.empty()) return;
  confirmed_as_of_ = open_surveys_.front() - std::clamp<Duration>(holdings.read_ago, 0ns, kAbsenceGrace);
  open_surveys_.pop_front();
  if (holdings.ring != RingState::checked) confirmed_as_of_.reset();
  memory_.note(member(), instance(), disk(), holdings);
  can_grow_ = holdings.can_grow;
  has_room_for_held_ = holdings.can_grow || holdings.has_room_for_held;
  has_lost_its_ring_ = holdings.ring >= RingState::unreadable;
  // A disk that fails gets the same time to come back as a node does.
  if (holdings.ring == RingState::unreadable) return;
  last_answer_ = host().now();
  holdings_.clear();
  for (const CameraHoldings& item : holdings.cameras) {
    const StoredCamera* camera = store_.find_camera(item.camera);
    if (camera == nullptr) continue;
    RangeSet& held = holdings_[camera->id];
    for (const Range& range : item.saved) held.add(range);
  }
}

void RepairLink::take(const Receipt& receipt) {
  if (confirmed_as_of_) last_answer_ = host().now();  // surveys alone would take up to a second off its grace
  if (saving()) had_room_at_ = host().now();
  note_receipt(receipt);
  has_disk_problem_ = !receipt.problem.empty();
  for (const auto& [slot, range] : receipt.saved) {
    copying_[slot].remove(range);
    copied_ += range.size();
    if (const auto found = holdings_.find(slot); found != holdings_.end()) found->second.add(range);
  }
  for (const auto& [slot, range] : receipt.unsaved) copying_[slot].remove(range);
  size_t arrived = 0;
  for (; !unconfirmed_.empty() && unconfirmed_.front().message <= receipt.received; unconfirmed_.pop_front()) {
    arrived += unconfirmed_.front().bytes;
  }
  open_bytes_ -= arrived;
  // A store that is only slow to answer has no queue: its machine has all that was sent.
  flow_->measure(host().now());
  const bool in_the_way = extra_lag(host().now()) > kQueueingLag && flow_->meter().whole_wait() > 0ns;
  // Each round trip, the window halves or grows by an eighth.
  window_ = std::clamp(in_the_way ? window_ - std::min(window_, arrived / 2) : window_ + arrived / 8, kLeastWindow,
                       kMaxWindow);
  send_more();
}

void RepairLink::clear_jobs() {
  lacked_.clear();
  others_.clear();
}

void RepairLink::copy(StoredCamera& camera, RangeSet entries, const RangeSet& lacked) {
  if (const auto found = copying_.find(camera.id); found != copying_.end()) entries.remove(found->second);
  lacked_.add(camera, entries.shared_with(lacked));
  others_.add(camera, entries.without(lacked));
}

void RepairLink::send_more() {
  while (up() && saving() && open_bytes_ < window_ && !(lacked_.done() && others_.done())) {
    const MachineTime now = host().now();
    if (paced_until_ > now + kPaceBurst) return pace_timer_->set(paced_until_);
    if (store_.overload().puts_off(Precedence::repair)) return pace_timer_->set(now + Governor::kSampleInterval / 2);
    if (!flow_->may_send(Precedence::repair, now)) return;
    Sweep& jobs = lacked_.done() ? others_ : lacked_;
    std::vector<Store::Wanted> wanted = jobs.take(std::min(kChunkBytes, window_ / 2));
    for (const auto& [camera, position] : wanted) copying_[camera->id].add(Range::of(position));
    const size_t bytes = size_on_disk(wanted);
    open_bytes_ += bytes;
    const double cpu_seconds = static_cast<double>(bytes) * host().strain().seconds_per_byte;
    paced_until_ = std::max(paced_until_, now) + from_seconds(cpu_seconds / kMostCpuShare);
    auto done = [this, bytes, connection = connection(), wanted](const auto& entries) {
      if (!up() || connection != this->connection()) {
        open_bytes_ -= bytes;
        return;
      }
      send_read(wanted, entries);
      flow_->note_sent(bytes, host().now());
      send(Heartbeat{});
      unconfirmed_.push_back({sent(), bytes});
    };
    store_.read(std::move(wanted), lifetime_.guard(std::move(done)));
  }
}

void RepairLink::send_read(const std::vector<Store::Wanted>& wanted, const std::vector<std::optional<Entry>>& entries) {
  const MachineTime now = host().now();
  for (size_t i = 0; i < wanted.size(); ++i) {
    StoredCamera& camera = *wanted[i].camera;
    const std::optional<Entry>& entry = entries[i];
    if (!entry) {
      copying_[camera.id].remove(Range::of(wanted[i].position));
      continue;
    }
    bound_.bind(*this, camera);
    const Held* held = camera.index.find(wanted[i].position);
    put(camera.id, *entry, false, now, held != nullptr ? held->age : kNoAge);
    store_.note_sent(entry->payload.size());
    host().count("frame_repaired");
  }
}

}  // namespace framealign
