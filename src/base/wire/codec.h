#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "base/core/host.h"

// Lists a struct's fields in wire order.
#define FRAMEALIGN_FIELDS(...)                    \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

// Fields follow each other with no padding. Numbers are little-endian, times and durations are 64-bit nanoseconds, and
// a string or list is a 32-bit count followed by its items.
namespace framealign::wire {

static_assert(std::endian::native == std::endian::little);

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration> ||
                 requires(T time) { time.time_since_epoch(); } || std::is_same_v<T, std::array<std::byte, sizeof(T)>>;
template <class T>
concept List = requires(T list) { list.emplace_back(); };

// A number at a message's end that earlier releases do not send. It is zero in their messages.
struct Appended {
  uint64_t value = 0;
  FRAMEALIGN_FIELDS(value)
  bool operator==(const Appended&) const = default;
};

// The same for a list, which is empty in their messages.
template <class T>
struct AppendedList {
  std::vector<T> items;
  FRAMEALIGN_FIELDS(items)
};

// Stands in a list of fields where a message may end. The fields after it then keep their defaults.
struct MayEnd {
  static std::tuple<> fields() { return {}; }
};
inline constexpr MayEnd kMayEnd;

template <class T>
auto fields_of(T& value) {
  if constexpr (std::is_same_v<std::remove_const_t<T>, FrameRate>) {
    return std::tie(value.frames, value.seconds);
  } else if constexpr (std::is_same_v<std::remove_const_t<T>, Address>) {
    return std::tie(value.host, value.port);
  } else {
    return value.fields();
  }
}

// Calls `emit(pointer, size)` for each piece of the encoding.
template <class T, class Emit>
[[gnu::always_inline]] inline void visit_encoding(const T& value, Emit& emit) {
  if constexpr (Scalar<T>) {
    emit(&value, sizeof value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    visit_encoding(static_cast<uint32_t>(value.size()), emit);
    emit(value.data(), value.size());
  } else if constexpr (List<T>) {
    visit_encoding(static_cast<uint32_t>(value.size()), emit);
    for (const auto& item : value) visit_encoding(item, emit);
  } else {
    std::apply([&](const auto&... field) { (visit_encoding(field, emit), ...); }, fields_of(value));
  }
}

template <class T>
size_t encoded_size(const T& value) {
  size_t total = 0;
  auto add = [&](const void* /*piece*/, size_t size) { total += size; };
  visit_encoding(value, add);
  return total;
}

template <class T>
void encode_into(const T& value, std::byte* out) {
  auto copy = [&](const void* piece, size_t size) {
    std::memcpy(out, piece, size);
    out += size;
  };
  visit_encoding(value, copy);
}

template <class T>
void append(std::vector<std::byte>& out, const T& value) {
  const size_t start = out.size();
  out.resize(start + encoded_size(value));
  encode_into(value, out.data() + start);
}

template <class T>
std::vector<std::byte> encode(const T& value) {
  std::vector<std::byte> out;
  append(out, value);
  return out;
}

template <class T>
[[nodiscard]] bool take_fields(ByteView& in, T& value);

// Takes one value off the front of `in`.
template <class T>
[[nodiscard]] inline bool take(ByteView& in, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!take(in, byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  } else if constexpr (std::is_same_v<T, Appended>) {
    return in.empty() || take(in, value.value);
  } else if constexpr (requires { []<class Item>(AppendedList<Item>&) {}(value); }) {
    return in.empty() || take(in, value.items);
  } else if constexpr (Scalar<T>) {
    if (in.size() < sizeof value) return false;
    std::memcpy(static_cast<void*>(&value), in.data(), sizeof value);
    in = in.subspan(sizeof value);
    return true;
  } else if constexpr (std::is_same_v<T, std::string>) {
    uint32_t size = 0;
    if (!take(in, size) || size > in.size()) return false;
    value.assign(reinterpret_cast<const char*>(in.data()), size);
    in = in.subspan(size);
    return true;
  } else if constexpr (List<T>) {
    uint32_t count = 0;
    if (!take(in, count) || count > in.size()) return false;
    value.clear();
    value.reserve(std::min<size_t>(count, 256));
    while (count-- > 0) {
      if (!take(in, value.emplace_back())) return false;
    }
    return true;
  } else {
    return take_fields(in, value);
  }
}

template <class T>
inline bool take_fields(ByteView& in, T& value) {
  bool ended = false;
  auto take_field = [&]<class Field>(Field& field) {
    if constexpr (std::is_same_v<Field, const MayEnd>) {
      ended = in.empty();
      return true;
    } else {
      return ended || take(in, field);
    }
  };
  return std::apply([&](auto&... field) { return (take_field(field) && ...); }, fields_of(value));
}

// Bytes left over are ignored, so that a later release can add fields at a message's end.
template <class T>
std::optional<T> decode(ByteView in) {
  T value{};
  if (!take(in, value)) return std::nullopt;
  return value;
}

template <class T>
void send(Link& link, const T& message, Bytes payload = {}) {
  constexpr size_t kSmall = 256;
  const size_t size = encoded_size(message);
  if (size <= kSmall) {
    std::byte body[kSmall];
    encode_into(message, body);
    link.send(static_cast<uint8_t>(T::kType), {body, size}, std::move(payload));
  } else {
    link.send(static_cast<uint8_t>(T::kType), encode(message), std::move(payload));
  }
}

// Decodes `message` as whichever of `Types` it is, and returns `handle(decoded)`, a Result<>.
template <class... Types, class Handle>
Result<> dispatch(const Message& message, Handle&& handle) {
  Result<> result;
  auto attempt = [&]<class T>(std::type_identity<T>) {
    if (message.type != static_cast<uint8_t>(T::kType)) return false;
    if (auto decoded = decode<T>(message.body)) {
      result = handle(*decoded);
    } else {
      result = failure("message of type {} is malformed", message.type);
    }
    return true;
  };
  if (!(attempt(std::type_identity<Types>()) || ...)) return failure("unexpected message of type {}", message.type);
  return result;
}

}  // namespace framealign::wire
