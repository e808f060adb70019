#include "node/server/hold_port.h"

namespace framealign {
namespace {
constexpr unsigned kChecksForANewEstimate = 4;
}

HoldPort::~HoldPort() {
  if (is_watching_) desk_.catalog().remove_watcher(*this);
  if (is_author_) desk_.note_author_went(receipt_.id);
}

bool HoldPort::handles(const Message& message) const {
  const auto type = static_cast<MessageType>(message.type);
  return type == AskHold::kType || type == PutHold::kType || (type == Goodbye::kType && is_watching_);
}

Result<> HoldPort::on_message(const Message& message) {
  if (!link_.peer().may(Action::watch)) return failure("this key may not hold frames for a recording");
  if (!std::exchange(is_watching_, true)) desk_.catalog().add_watcher(*this);
  return wire::dispatch<AskHold, PutHold, Goodbye>(message, [this](auto& request) { return handle(request); });
}

Result<> HoldPort::handle(const AskHold& request) {
  asked_ = request.id;
  flush();
  return {};
}

Result<> HoldPort::handle(PutHold& request) {
  if (receipt_.id != 0 && receipt_.id != request.hold.id) return failure("a link speaks for only one hold");
  receipt_.id = request.hold.id;
  version_spoken_ = request.hold.version;
  const Result<> taken = desk_.take(std::move(request.hold), link_.peer());
  receipt_.refusal = taken ? "" : taken.error();
  if (taken && !std::exchange(is_author_, true)) desk_.note_author_came(receipt_.id);
  send_receipt();
  return {};
}

Result<> HoldPort::handle(const Goodbye& /*goodbye*/) {
  will_return_ = true;
  return {};
}

// Silence is no such fact, since a machine that is cut off or paused will be back.
void HoldPort::on_hung_up() {
  if (is_author_ && !will_return_) desk_.note_author_died(receipt_.id, version_spoken_);
}

void HoldPort::send_receipt() {
  const RecordKey key{RecordKind::hold, receipt_.id};
  receipt_.version = desk_.catalog().catalog().version_of(key);
  receipt_.version_on_disk = desk_.catalog().version_on_disk(key);
  receipt_.time_left = desk_.time_left_for(receipt_.id);
  wire::send(link_, receipt_);
}

void HoldPort::flush() {
  const NodeCatalog& catalog = desk_.catalog();
  if (asked_ && catalog.has_read_its_file()) {
    wire::send(link_, desk_.answer(*asked_, link_.peer(), is_author_ && receipt_.id == *asked_));
    asked_.reset();
  }
  if (receipt_.id != 0 && receipt_.version_on_disk != catalog.version_on_disk({RecordKind::hold, receipt_.id}))
    send_receipt();
}

// An author that is stuck says nothing new, and needs the estimate most.
void HoldPort::check() {
  if (is_author_ && ++checks_ % kChecksForANewEstimate == 0 && receipt_.time_left != desk_.time_left_for(receipt_.id))
    send_receipt();
}

}  // namespace framealign
