#include "cluster/lane/inbound_stream.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign::lane {
namespace {

constexpr size_t kBookkeeping = 128;  // bytes for each thing that waits, however small

size_t cost_of(const InboundStream::Whole& whole) { return kBookkeeping + whole.body.size() + whole.payload.size(); }

}  // namespace

Result<> InboundStream::take(Piece piece, ByteView bytes) {
  if (piece.end() > in_order_ + static_cast<int64_t>(kLongestSpan)) return failure("a packet is too far ahead");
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
      into_ = std::copy_n(&bytes[done], count, into_);
    }
    in_order_ += static_cast<int64_t>(count);
    for (lacking_ -= count; lacking_ == 0;) {
      if (Result<> ended = end_part(); !ended) return ended;
    }
  }
  return {};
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
      if (envelope_.absent_bytes > 0 && !port_.carries_stand_ins()) return failure("a message lacks its payload");
      body_.resize(envelope_.body_bytes);
      expect(Part::body, body_.data(), body_.size());
      break;
    }
    case Part::body:
      if (envelope_.payload_bytes > 0) payload_ = port_.allocate(envelope_.payload_bytes);
      expect(Part::payload, payload_.get(), envelope_.payload_bytes);
      break;
    case Part::payload:
      expect(Part::absent, nullptr, envelope_.absent_bytes);
      break;
    case Part::absent: {
      const ByteView view(payload_.get(), envelope_.payload_bytes);
      Bytes payload(std::exchange(payload_, nullptr), view);
      if (envelope_.absent_bytes > 0) payload = Bytes::stand_in(view, view.size() + envelope_.absent_bytes);
      whole_bytes_ += cost_of(whole_.emplace_back(Whole{envelope_.type, std::exchange(body_, {}), std::move(payload)}));
      expect(Part::envelope, envelope_bytes_.data(), Envelope::kBytes);
      break;
    }
  }
  return {};
}

void InboundStream::begin_again() {
  in_order_ = 0;
  early_.clear();
  early_bytes_ = 0;
  payload_.reset();
  expect(Part::envelope, envelope_bytes_.data(), Envelope::kBytes);
}

std::optional<InboundStream::Whole> InboundStream::pop() {
  if (whole_.empty()) return std::nullopt;
  whole_bytes_ -= cost_of(whole_.front());
  Whole first = std::move(whole_.front());
  whole_.pop_front();
  return first;
}

}  // namespace framealign::lane
