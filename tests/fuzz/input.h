#pragma once

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/wire/codec.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

namespace framealign::fuzz {

// The fuzzer's bytes, read as a script. Past their end everything is zero.
class Input {
 public:
  Input(const uint8_t* data, size_t size) : rest_(std::as_bytes(std::span(data, size))) {}

  bool empty() const { return rest_.empty(); }
  ByteView rest() { return bytes(rest_.size()); }

  ByteView bytes(size_t most) {
    const ByteView front = rest_.first(std::min(most, rest_.size()));
    rest_ = rest_.subspan(front.size());
    return front;
  }

  template <class T>
  T next() {
    T value{};
    std::ranges::copy(bytes(sizeof value), reinterpret_cast<std::byte*>(&value));
    return value;
  }

  size_t below(size_t count) { return (count > UINT8_MAX ? next<uint16_t>() : next<uint8_t>()) % count; }

  // A few edits of the kind that turn one valid message into another, nearly valid one.
  void edit(std::vector<std::byte>& bytes) {
    for (size_t edits = below(4); edits > 0 && !bytes.empty(); --edits) {
      const size_t at = below(bytes.size());
      const size_t width = std::min(size_t{1} << below(4), bytes.size() - at);
      uint64_t number = 0;
      std::memcpy(&number, &bytes[at], width);
      number = changed(number);
      std::memcpy(&bytes[at], &number, width);
    }
  }

  template <class T>
  T edited(const T& value) {
    std::vector<std::byte> encoded = wire::encode(value);
    edit(encoded);
    return wire::decode<T>(encoded).value_or(value);
  }

 private:
  uint64_t changed(uint64_t number) {
    switch (below(4)) {
      case 0:
        return number + static_cast<uint64_t>(next<int8_t>());
      case 1: {
        const auto step = static_cast<uint64_t>(next<int8_t>());  // NOLINT(bugprone-signed-char-misuse): a signed step
        return number + (step << below(64));
      }
      case 2: {
        const uint64_t power = uint64_t{1} << below(64);
        return power - below(3);
      }
      default:
        return next<uint64_t>();
    }
  }

  ByteView rest_;
};

}  // namespace framealign::fuzz
