#include "cluster/lane/inbound_stream.h"

#include <algorithm>

#include "base/core/limits.h"
#include "base/core/prefetch.h"

namespace framealign::lane {
namespace {

constexpr size_t kBookkeeping = 128;  // bytes for each thing that waits, however small

// What an idle stream may keep.
constexpr size_t kSpareBodyBytes = size_t{64} << 10;
constexpr size_t kSpareMessages = 1024;

}  // namespace

Result<> InboundStream::take(Piece piece, ByteView bytes) {
  if (piece.end() > in_order_ + static_cast<int64_t>(kLongestSpan)) return failure("a packet is too far ahead");
  if (popped_ > 0) drop_popped();
  if (piece.offset > in_order_) {
    early_.emplace_hint(early_.end(), piece.offset, Early{{bytes.begin(), bytes.end()}, piece.size});
    early_bytes_ += kBookkeeping + piece.size;
    return {};
  }
  Result<> result = take_in_order(piece, bytes);
  for (; result && !early_.empty() && early_.begin()->first <= in_order_; early_.erase(early_.begin())) {
    const auto& [offset, early] = *early_.begin();
    early_bytes_ -= kBookkeeping + early.size;
    result = take_in_order({offset, early.size}, early.bytes);
  }
  return result;
}

Result<> InboundStream::take_in_order(Piece piece, ByteView bytes) {
  while (in_order_ < piece.end()) {
    const auto done = static_cast<size_t>(in_order_ - piece.offset);
    const size_t count = std::min(lacking_, piece.size - done);
    if (part_ != Part::absent) {
      if (done + count > bytes.size()) return failure("a packet lacks some of its bytes");
      keep(bytes.subspan(done, count));
    }
    in_order_ += static_cast<int64_t>(count);
    for (lacking_ -= count; lacking_ == 0;) {
      if (Result<> ended = end_part(); !ended) return ended;
    }
  }
  return {};
}

void InboundStream::keep(ByteView bytes) {
  if (part_ == Part::body) {
    bodies_.insert(bodies_.end(), bytes.begin(), bytes.end());
    return;
  }
  into_ = std::copy_n(bytes.data(), bytes.size(), into_);
  // A payload's memory is cold. The next packet's place can load while that packet is decrypted.
  prefetch({into_, std::min(lacking_ - bytes.size(), kLargestShard)});
}

void InboundStream::expect(Part part, std::byte* into, size_t bytes) {
  part_ = part;
  into_ = into;
  lacking_ = bytes;
}

Result<> InboundStream::end_part() {
  switch (part_) {
    case Part::envelope: {
      envelope_ = wire::decode<Envelope>(envelope_bytes_).value_or(Envelope{});
      const size_t payload = size_t{envelope_.payload_bytes} + envelope_.absent_bytes;
      if (envelope_.body_bytes > kMaxBodyBytes || payload > kMaxFrameBytes ||
          envelope_.body_bytes + payload > message_limit_)
        return failure("a message is too large");
      if (envelope_.absent_bytes > 0 && !takes_stand_ins_) return failure("a message lacks its payload");
      expect(Part::body, nullptr, envelope_.body_bytes);
      break;
    }
    case Part::body:
      if (envelope_.payload_bytes > 0) payload_ = allocate_(envelope_.payload_bytes);
      expect(Part::payload, payload_.get(), envelope_.payload_bytes);
      break;
    case Part::payload:
      expect(Part::absent, nullptr, envelope_.absent_bytes);
      break;
    case Part::absent:
      finish_message();
      expect(Part::envelope, envelope_bytes_.data(), Envelope::kBytes);
      break;
  }
  return {};
}

void InboundStream::finish_message() {
  const ByteView view(payload_.get(), envelope_.payload_bytes);
  Bytes payload(std::exchange(payload_, nullptr), view);
  if (envelope_.absent_bytes > 0) payload = Bytes::stand_in(view, view.size() + envelope_.absent_bytes);
  const auto hash = hashes_ && !view.empty() ? std::optional(hash_of(payload.view())) : std::nullopt;
  whole_bytes_ += kBookkeeping + envelope_.body_bytes + payload.size();
  whole_body_bytes_ = bodies_.size();
  whole_.push_back({envelope_.type, envelope_.body_bytes, std::move(payload), hash});
}

void InboundStream::drop_popped() {
  if (2 * popped_ < whole_.size()) return;
  whole_.erase(whole_.begin(), whole_.begin() + static_cast<ptrdiff_t>(std::exchange(popped_, 0)));
  bodies_.erase(bodies_.begin(), bodies_.begin() + static_cast<ptrdiff_t>(popped_body_bytes_));
  whole_body_bytes_ -= std::exchange(popped_body_bytes_, 0);
  if (whole_.empty() && whole_.capacity() > kSpareMessages) whole_.shrink_to_fit();
  if (bodies_.empty() && bodies_.capacity() > kSpareBodyBytes) bodies_.shrink_to_fit();
}

void InboundStream::begin_again() {
  in_order_ = 0;
  early_.clear();
  early_bytes_ = 0;
  payload_.reset();
  bodies_.resize(whole_body_bytes_);
  expect(Part::envelope, envelope_bytes_.data(), Envelope::kBytes);
}

std::optional<Message> InboundStream::pop() {
  if (!has_whole()) return std::nullopt;
  Whole& first = whole_[popped_++];
  const ByteView body = ByteView(bodies_).subspan(popped_body_bytes_, first.body_bytes);
  popped_body_bytes_ += body.size();
  whole_bytes_ -= kBookkeeping + body.size() + first.payload.size();
  const bool another_follows = has_whole() && whole_[popped_].type == first.type;
  return Message{first.type, body, std::move(first.payload), first.payload_hash, another_follows};
}

}  // namespace framealign::lane
