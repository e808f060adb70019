#include "node/server/hold_port.h"

namespace framealign {
namespace {
constexpr unsigned kChecksForANewEstimate = 4;
constexpr unsigned kChecksForAProbe = 3;
constexpr unsigned kChecksInTouch = 8;         // no machine boots so soon
constexpr unsigned kChecksBetweenProbes = 20;  // of an author that is silent
constexpr unsigned kChecksUntilUnheard = 60;
}  // namespace

HoldPort::~HoldPort() {
  if (is_watching_) desk_.catalog().remove_watcher(*this);
  if (is_author_) desk_.note_author_went(receipt_.id, this);
}

bool HoldPort::handles(const Message& message) const {
  const auto type = static_cast<MessageType>(message.type);
  return type == AskHold::kType || type == PutHold::kType || (type == Goodbye::kType && is_watching_);
}

Result<> HoldPort::on_message(const Message& message) {
  if (!link_.peer().may(Action::watch_the_past)) return failure("this key may not hold frames for a recording");
  if (!std::exchange(is_watching_, true)) desk_.catalog().add_watcher(*this);
  return wire::dispatch<AskHold, PutHold, Goodbye>(message, [this](auto& request) { return handle(request); });
}

Result<> HoldPort::handle(const AskHold& request) {
  asked_ = request.id;
  is_asked_in_full_ = request.in_full;
  if (request.ended_session != 0) desk_.note_client_hung_up(request.id, request.ended_session, link_.peer());
  if (request.probes_author && !probes_until_ && desk_.answer(request.id, link_.peer()).author_is_connected) {
    probes_until_ = checks_ + kChecksForAProbe;
    std::ranges::for_each(rivals_for(request.id), &Author::probe);
  }
  flush();
  return {};
}

Result<> HoldPort::handle(PutHold& request) {
  if (receipt_.id != 0 && receipt_.id != request.hold.id) return failure("a link speaks for only one hold");
  receipt_.id = request.hold.id;
  version_spoken_ = request.hold.version;
  is_a_proxy_ = request.by_proxy;
  const Result<> taken = desk_.take(std::move(request.hold), link_.peer());
  receipt_.refusal = taken ? "" : taken.error();
  if (taken && !std::exchange(is_author_, true)) desk_.note_author_came(receipt_.id, this);
  send_receipt();
  return {};
}

Result<> HoldPort::handle(const Goodbye& /*goodbye*/) {
  will_return_ = true;
  return {};
}

// Silence is no such fact, since a machine that is cut off or paused will be back. After a silence, the link may have
// been reset by a clone that has taken that machine's address.
void HoldPort::on_hung_up() {
  const bool was_in_touch = silent_checks_ <= kChecksInTouch || is_paused_;
  if (is_author_ && !will_return_) desk_.note_author_died(receipt_.id, version_spoken_, was_in_touch);
}

void HoldPort::send_receipt() {
  const RecordKey key{RecordKind::hold, receipt_.id};
  receipt_.version = desk_.catalog().catalog().version_of(key);
  receipt_.version_on_disk = desk_.catalog().version_on_disk(key);
  receipt_.time_left = desk_.time_left_for(receipt_.id);
  receipt_.author = desk_.last_author_of(receipt_.id);
  receipt_.protocol = protocol_();
  wire::send(link_, receipt_);
}

std::vector<HoldDesk::Author*> HoldPort::rivals_for(HoldId id) const {
  std::vector<Author*> authors = desk_.authors_of(id);
  std::erase(authors, static_cast<const Author*>(this));
  return authors;
}

bool HoldPort::is_heard() const { return silent_checks_ <= kChecksUntilUnheard; }

// The kernel acknowledges for a paused process, and hangs up for a dead one.
void HoldPort::probe() {
  if (is_a_proxy_ || (delivered_before_probe_ && !has_passed_its_probe())) return;
  delivered_before_probe_ = link_.facts().delivered_bytes;
  send_receipt();
}

bool HoldPort::has_passed_its_probe() const {
  const LinkFacts path = link_.facts();
  return path.delivered_bytes > delivered_before_probe_.value_or(UINT64_MAX) &&
         path.unsent_bytes + path.in_flight_bytes == 0;
}

void HoldPort::answer() {
  if (!asked_) return;
  const std::vector<Author*> probed = probes_until_ ? rivals_for(*asked_) : std::vector<Author*>();
  const bool is_alive = std::ranges::any_of(probed, &Author::has_passed_its_probe);
  if (!is_alive && !probed.empty() && checks_ < probes_until_) return;
  HoldAnswer answer = desk_.answer(*asked_, link_.peer(), is_author_ && receipt_.id == *asked_);
  answer.author_is_alive = is_alive;
  if (is_asked_in_full_) desk_.add_what_it_lacks(answer);
  wire::send(link_, answer);
  asked_.reset();
  probes_until_.reset();
}

void HoldPort::flush() {
  const NodeCatalog& catalog = desk_.catalog();
  if (catalog.has_read_its_file()) answer();
  if (receipt_.id != 0 && receipt_.version_on_disk != catalog.version_on_disk({RecordKind::hold, receipt_.id}))
    send_receipt();
}

// An author that is stuck says nothing new, and needs the estimate most.
void HoldPort::check() {
  ++checks_;
  if (probes_until_) flush();
  if (is_author_ && ++silent_checks_ % kChecksBetweenProbes == 0) {
    is_paused_ = has_passed_its_probe();
    probe();
  }
  if (is_author_ && checks_ % kChecksForANewEstimate == 0 && receipt_.time_left != desk_.time_left_for(receipt_.id))
    send_receipt();
}

}  // namespace framealign
