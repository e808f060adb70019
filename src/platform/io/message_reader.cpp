#include "platform/io/message_reader.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/core/limits.h"
#include "platform/io/envelope.h"
#include "platform/io/payload_pool.h"

namespace framealign::io {
namespace {

// A declared length earns this much memory. More is earned by sending bytes, in this message or an earlier one.
constexpr size_t kFirstPayloadBytes = size_t{512} << 10;
constexpr size_t kPayloadGrowth = 8;
// What a link may keep between turns.
constexpr size_t kSpareBodyBytes = size_t{64} << 10;
constexpr size_t kSpareMessages = 1024;

ByteView take_up_to(ByteView& bytes, size_t most) {
  const ByteView front = bytes.first(std::min(most, bytes.size()));
  bytes = bytes.subspan(front.size());
  return front;
}

}  // namespace

Result<> MessageReader::feed(ByteView bytes, const std::shared_ptr<std::byte[]>& owner) {
  while (!bytes.empty()) {
    if (envelope_filled_ < kEnvelopeBytes) {
      const ByteView part = take_up_to(bytes, kEnvelopeBytes - envelope_filled_);
      std::memcpy(&envelope_[envelope_filled_], part.data(), part.size());
      envelope_filled_ += part.size();
      if (envelope_filled_ < kEnvelopeBytes) break;
      if (auto opened = open_envelope(); !opened) return opened;
    } else if (body_filled_ < body_size_) {
      const ByteView part = take_up_to(bytes, body_size_ - body_filled_);
      bodies_.insert(bodies_.end(), part.begin(), part.end());
      body_filled_ += part.size();
    } else if (owner && payload_capacity_ == 0 && bytes.size() >= payload_size_) {
      finish(Bytes(owner, take_up_to(bytes, payload_size_)));
      continue;
    } else {
      const std::span<std::byte> space = payload_space();
      const ByteView part = take_up_to(bytes, space.size());
      std::memcpy(space.data(), part.data(), part.size());
      payload_filled_ += part.size();
    }
    finish_if_complete();
  }
  return {};
}

Result<> MessageReader::open_envelope() {
  const auto envelope = std::bit_cast<Envelope>(envelope_);
  if (envelope.payload_size() > kMaxFrameBytes) {
    return failure("a message's payload of {} bytes is over the limit of {}", envelope.payload_size(), kMaxFrameBytes);
  }
  body_size_ = envelope.body_size();
  payload_size_ = envelope.payload_size();
  return {};
}

std::span<std::byte> MessageReader::payload_space() {
  if (body_filled_ < body_size_ || payload_size_ == 0) return {};
  if (payload_filled_ == payload_capacity_) {
    payload_capacity_ =
        std::min(payload_size_, std::max({kFirstPayloadBytes, payload_filled_ * kPayloadGrowth, 2 * largest_payload_}));
    auto larger = allocate_payload(payload_capacity_);
    std::copy_n(payload_.get(), payload_filled_, larger.get());
    payload_ = std::move(larger);
  }
  return {payload_.get() + payload_filled_, payload_capacity_ - payload_filled_};
}

void MessageReader::payload_written(size_t bytes) {
  if (bytes == 0) return;
  payload_filled_ += bytes;
  finish_if_complete();
}

void MessageReader::finish_if_complete() {
  if (body_filled_ < body_size_ || payload_filled_ < payload_size_) return;
  const ByteView payload(payload_.get(), payload_size_);
  finish(Bytes(std::move(payload_), payload));
}

void MessageReader::finish(Bytes payload) {
  const auto hash = hashes_ && !payload.empty() ? std::optional(hash_of(payload.view())) : std::nullopt;
  largest_payload_ = std::max(largest_payload_, payload_size_);
  complete_.push_back({std::bit_cast<Envelope>(envelope_).type(), body_size_, std::move(payload), hash});
  envelope_filled_ = body_filled_ = payload_filled_ = payload_capacity_ = payload_size_ = body_size_ = 0;
}

void MessageReader::forget_delivered(size_t body_bytes) {
  complete_.clear();
  if (complete_.capacity() > kSpareMessages) complete_.shrink_to_fit();
  bodies_.erase(bodies_.begin(), bodies_.begin() + static_cast<ptrdiff_t>(body_bytes));
  if (bodies_.empty() && bodies_.capacity() > kSpareBodyBytes) bodies_.shrink_to_fit();
}

}  // namespace framealign::io
