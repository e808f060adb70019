#include "platform/io/send_queue.h"

#include <algorithm>
#include <utility>

#include "base/core/limits.h"
#include "platform/io/envelope.h"

namespace framealign::io {
namespace {

constexpr size_t kSparePackedBytes = size_t{128} << 10;

// Another core read this memory last, and a write that misses holds up all after it.
template <class Item>
[[gnu::always_inline]] inline void prefetch_ahead(const std::vector<Item>& items, size_t coming) {
  constexpr size_t kLineBytes = 64;
  const size_t next = items.size() + coming;
  if (next >= items.capacity() || (items.capacity() - next) * sizeof(Item) <= 2 * kLineBytes) return;
  const auto* const start = reinterpret_cast<const char*>(items.data() + next);
  __builtin_prefetch(start + kLineBytes, 1);
  __builtin_prefetch(start + (2 * kLineBytes), 1);
}

}  // namespace

void SendQueue::push(uint8_t type, ByteView body, Bytes payload) {
  invariant(body.size() <= kMaxBodyBytes);
  const Envelope envelope(type, body.size(), payload.view().size());
  const ByteView head = std::as_bytes(std::span(&envelope, 1));
  auto& [packed, pieces] = filling_;
  prefetch_ahead(packed, kEnvelopeBytes + body.size());
  prefetch_ahead(pieces, 1);
  packed.insert(packed.end(), head.begin(), head.end());
  packed.insert(packed.end(), body.begin(), body.end());
  filling_size_ += head.size() + body.size() + envelope.payload_size();
  if (!pieces.empty() && pieces.back().payload.empty()) pieces.pop_back();
  pieces.push_back({packed.size(), std::move(payload)});
}

void SendQueue::promote() {
  if (!leaving_.pieces.empty()) return;
  std::swap(leaving_, filling_);
  leaving_size_.store(std::exchange(filling_size_, 0), std::memory_order_relaxed);
}

void SendQueue::copy_old_payloads() {
  for (Batch* batch : {&leaving_, &filling_}) {
    for (Piece& piece : batch->pieces) {
      if (++piece.age == 2 && !piece.payload.empty()) piece.payload = Bytes::copy_of(piece.payload.view());
    }
  }
}

void SendQueue::clear() {
  filling_ = leaving_ = {};
  next_piece_ = packed_sent_ = payload_sent_ = filling_size_ = leaving_size_ = 0;
}

std::span<iovec> SendQueue::front(std::span<iovec> slots, size_t wanted) {
  size_t used = 0;
  size_t total = 0;
  auto add = [&](ByteView bytes) {
    if (!bytes.empty()) slots[used++] = {const_cast<std::byte*>(bytes.data()), bytes.size()};
    total += bytes.size();
  };
  size_t packed_from = packed_sent_;
  size_t payload_from = payload_sent_;
  for (const Piece& piece : std::span(leaving_.pieces).subspan(next_piece_)) {
    if (used + 2 > slots.size() || total >= wanted) break;
    add(ByteView(leaving_.packed).subspan(packed_from, piece.packed_end - packed_from));
    add(piece.payload.view().subspan(payload_from));
    packed_from = piece.packed_end;
    payload_from = 0;
  }
  return slots.first(used);
}

void SendQueue::consume(size_t bytes) {
  leaving_size_.store(leaving_size() - bytes, std::memory_order_relaxed);
  for (; next_piece_ < leaving_.pieces.size(); ++next_piece_) {
    Piece& piece = leaving_.pieces[next_piece_];
    const size_t of_packed = std::min(bytes, piece.packed_end - packed_sent_);
    packed_sent_ += of_packed;
    const size_t of_payload = std::min(bytes - of_packed, piece.payload.view().size() - payload_sent_);
    payload_sent_ += of_payload;
    bytes -= of_packed + of_payload;
    if (packed_sent_ < piece.packed_end || payload_sent_ < piece.payload.view().size()) return;
    piece.payload = {};
    payload_sent_ = 0;
  }
  start_next_batch();
}

void SendQueue::start_next_batch() {
  if (leaving_.packed.capacity() > kSparePackedBytes) leaving_ = {};
  leaving_.packed.clear();
  leaving_.pieces.clear();
  next_piece_ = packed_sent_ = 0;
}

}  // namespace framealign::io
