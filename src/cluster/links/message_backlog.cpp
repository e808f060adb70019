#include "cluster/links/message_backlog.h"

#include <span>
#include <utility>

#include "base/core/limits.h"

namespace framealign {

void MessageBacklog::push(uint8_t type, ByteView body, Bytes payload) {
  const size_t wire_bytes = kEnvelopeBytes + body.size() + payload.size();
  bytes_ += wire_bytes;
  bodies_.insert(bodies_.end(), body.begin(), body.end());
  kept_.push_back({type, static_cast<uint32_t>(body.size()), wire_bytes, std::move(payload)});
}

MessageBacklog::Taken MessageBacklog::pop() {
  Kept& first = kept_[first_];
  const auto body = std::span(bodies_).subspan(first_body_, first.body_bytes);
  Taken taken{first.type, {body.begin(), body.end()}, std::move(first.payload)};
  drop_first();
  return taken;
}

void MessageBacklog::keep_last(size_t bytes) {
  while (!empty() && bytes_ >= bytes + kept_[first_].wire_bytes) drop_first();
}

void MessageBacklog::send_all(Link& link) const {
  size_t offset = first_body_;
  for (const Kept& kept : std::span(kept_).subspan(first_)) {
    link.send(kept.type, std::span(bodies_).subspan(offset, kept.body_bytes), kept.payload);
    offset += kept.body_bytes;
  }
}

// The rest move up once they are the smaller half.
void MessageBacklog::drop_first() {
  Kept& first = kept_[first_++];
  first.payload = {};
  first_body_ += first.body_bytes;
  bytes_ -= first.wire_bytes;
  if (first_ < count()) return;
  kept_.erase(kept_.begin(), kept_.begin() + static_cast<ptrdiff_t>(std::exchange(first_, 0)));
  bodies_.erase(bodies_.begin(), bodies_.begin() + static_cast<ptrdiff_t>(std::exchange(first_body_, 0)));
}

}  // namespace framealign
