#include "cluster/lane/flight.h"

#include "base/core/result.h"

namespace framealign::lane {
namespace {

bool goes_on(const Flying& last, const Flying& next) {
  return next.piece.size > 0 && last.piece.size > 0 && next.piece.offset == last.piece.end() &&
         next.size == last.size && next.packet.sent == last.packet.sent && next.packet.pace == last.packet.pace &&
         next.departure.reported_at == last.departure.reported_at;
}

}  // namespace

void Flight::add(Flying packet) {
  ++end_;
  bytes_ += packet.size;
  stream_bytes_ += packet.piece.size;
  if (empty() || !goes_on(flying_.back(), packet)) return flying_.push_back(std::move(packet));
  Flying& last = flying_.back();
  ++last.count;
  last.piece.size += packet.piece.size;
  last.ours_step = packet.departure.ours - last.departure.ours;
  last.queue_step = packet.departure.reckoning.queue - last.departure.reckoning.queue;
  last.departure = packet.departure;
}

Flying Flight::take_first(size_t most) {
  Flying& rest = flying_.front();
  Flying taken = rest;
  if (most >= rest.count) {
    flying_.pop_front();
  } else {
    taken.count = most;
    taken.piece.size = rest.piece.size / rest.count * most;
    rest.count -= most;
    rest.piece = {taken.piece.end(), rest.piece.size - taken.piece.size};
  }
  first_ += static_cast<int64_t>(taken.count);
  bytes_ -= taken.count * taken.size;
  stream_bytes_ -= taken.piece.size;
  return taken;
}

void Flight::clear() {
  flying_.clear();
  first_ = end_;
  bytes_ = stream_bytes_ = 0;
}

std::pair<MachineTime, Departure> Flight::departure_of(int64_t number) const {
  invariant(first_ <= number && number < end_);
  auto flying = flying_.begin();
  int64_t last = first_ + static_cast<int64_t>(flying->count) - 1;
  while (last < number) last += static_cast<int64_t>((++flying)->count);
  Departure departure = flying->departure;
  departure.ours -= (last - number) * flying->ours_step;
  departure.reckoning.queue -= (last - number) * flying->queue_step;
  return {flying->packet.sent, departure};
}

}  // namespace framealign::lane
