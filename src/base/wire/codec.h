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

// Lists a struct's fields in wire order. The empty pack puts off making the tuples, which is slow, until they are used.
#define FRAMEALIGN_FIELDS(...)                                                        \
  auto fields(auto&... none) { return std::tie(__VA_ARGS__ __VA_OPT__(, ) none...); } \
  auto fields(auto&... none) const { return std::tie(__VA_ARGS__ __VA_OPT__(, ) none...); }

// Fields follow each other with no padding. Numbers are little-endian, times and durations are 64-bit nanoseconds, and
// a string or list is a 32-bit count followed by its items.
namespace framealign::wire {

static_assert(std::endian::native == std::endian::little);

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration> ||
                 requires(T time) { time.time_since_epoch(); } || std::is_same_v<T, std::array<std::byte, sizeof(T)>>;
template <class T>
concept List = requires(T list) { list.emplace_back(); };

enum class Layout : uint8_t {
  packed,    // of files, and of messages that other programs speak: only the outermost struct can grow, at its end
  growable,  // between our own processes: each nested struct has a 32-bit length, so any of them can grow
};

// A struct is packed unless it has a `kLayout`, or a `kType` whose `layout_for` says otherwise.
template <class T>
constexpr Layout layout_of() {
  if constexpr (requires { T::kLayout; }) {
    return T::kLayout;
  } else if constexpr (requires { layout_for(T::kType); }) {
    return layout_for(T::kType);
  } else {
    return Layout::packed;
  }
}

// A number at the end of a file's struct or a public message, which earlier releases did not write. It is then zero.
struct Appended {
  static constexpr bool kNeverGrows = true;
  uint64_t value = 0;
  FRAMEALIGN_FIELDS(value)
  bool operator==(const Appended&) const = default;
};

// The same for a list, which is then empty.
template <class T>
struct AppendedList {
  static constexpr bool kNeverGrows = true;
  std::vector<T> items;
  FRAMEALIGN_FIELDS(items)
};

// Stands in a list of fields where a struct may end. The fields after it then keep their defaults.
struct MayEnd {
  static std::tuple<> fields() { return {}; }
};
inline constexpr MayEnd kMayEnd;

// Stands where a struct's packed layout ends. So one that files or other programs hold can still grow between peers.
struct PeersOnly {
  static std::tuple<> fields() { return {}; }
};
inline constexpr PeersOnly kPeersOnly;

template <class T>
concept Marker = std::is_same_v<T, const MayEnd> || std::is_same_v<T, const PeersOnly>;

// Stands in a list of fields for two enums that share a byte.
template <class Low, class High>
struct Nibbles {
  static constexpr bool kNeverGrows = true;
  Low* low;
  High* high;
  static std::tuple<> fields() { return {}; }
};
template <class Low, class High>
std::tuple<const Nibbles<Low, High>> in_one_byte(Low& low, High& high) {
  return Nibbles<Low, High>{&low, &high};
}
template <class T>
concept SharedByte = requires(T value) { []<class Low, class High>(Nibbles<Low, High>) {}(value); };

// Small values go without a length in either layout.
template <class T>
concept NeverGrows = std::is_same_v<T, FrameRate> || std::is_same_v<T, Address> || T::kNeverGrows;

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

template <class T>
concept Struct = !Scalar<T> && !List<T> && !std::is_same_v<T, std::string>;

template <Layout kLayout, class T, class Emit>
inline void visit_nested(const T& value, Emit& emit);

// Calls `emit(pointer, size)` for each piece of the encoding.
template <Layout kLayout, class T, class Emit>
[[gnu::always_inline]] inline void visit_encoding(const T& value, Emit& emit) {
  if constexpr (Scalar<T>) {
    emit(&value, sizeof value);
  } else if constexpr (SharedByte<T>) {
    const auto byte = static_cast<uint8_t>(static_cast<uint8_t>(*value.low) | static_cast<uint8_t>(*value.high) << 4U);
    emit(&byte, sizeof byte);
  } else if constexpr (std::is_same_v<T, std::string>) {
    visit_encoding<kLayout>(static_cast<uint32_t>(value.size()), emit);
    emit(value.data(), value.size());
  } else if constexpr (List<T>) {
    visit_encoding<kLayout>(static_cast<uint32_t>(value.size()), emit);
    for (const auto& item : value) visit_nested<kLayout>(item, emit);
  } else {
    bool ended = false;
    auto visit_field = [&]<class Field>(const Field& field) {
      if constexpr (Marker<const Field>) {
        ended = ended || (kLayout == Layout::packed && std::is_same_v<Field, PeersOnly>);
      } else if (!ended) {
        visit_nested<kLayout>(field, emit);
      }
    };
    std::apply([&](const auto&... field) { (visit_field(field), ...); }, fields_of(value));
  }
}

struct ByteCounter {
  size_t total = 0;
  void operator()(const void* /*piece*/, size_t size) { total += size; }
  template <class Contents>
  void with_length(const Contents& contents) {
    total += sizeof(uint32_t);
    contents();
  }
};

struct ByteCopier {
  std::byte* out = nullptr;
  void operator()(const void* piece, size_t size) {
    std::memcpy(out, piece, size);
    out += size;
  }
  template <class Contents>
  void with_length(const Contents& contents) {
    std::byte* const start = out += sizeof(uint32_t);
    contents();
    const auto length = static_cast<uint32_t>(out - start);
    std::memcpy(start - sizeof length, &length, sizeof length);
  }
};

template <Layout kLayout, class T>
inline constexpr bool kHasLength = kLayout == Layout::growable && Struct<T> && !NeverGrows<T>;

template <Layout kLayout, class T, class Emit>
inline void visit_nested(const T& value, Emit& emit) {
  if constexpr (kHasLength<kLayout, T>) {
    emit.with_length([&] { visit_encoding<kLayout>(value, emit); });
  } else {
    visit_encoding<kLayout>(value, emit);
  }
}

template <class T>
size_t encoded_size(const T& value) {
  ByteCounter counter;
  visit_encoding<layout_of<T>()>(value, counter);
  return counter.total;
}

// What `value` adds to the size of a message between our own processes.
template <class T>
size_t nested_size(const T& value) {
  ByteCounter counter;
  visit_nested<Layout::growable>(value, counter);
  return counter.total;
}

template <class T>
void encode_into(const T& value, std::byte* out) {
  ByteCopier copier{out};
  visit_encoding<layout_of<T>()>(value, copier);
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

template <Layout kLayout, class T>
[[nodiscard]] bool take_nested(ByteView& in, T& value);

template <Layout kLayout, class T>
[[nodiscard]] inline bool take_fields(ByteView& in, T& value) {
  bool ended = false;
  auto take_field = [&]<class Field>(Field& field) {
    if constexpr (Marker<Field>) {
      ended = ended || (std::is_same_v<Field, const MayEnd> ? in.empty() : kLayout == Layout::packed);
      return true;
    } else {
      return ended || take_nested<kLayout>(in, field);
    }
  };
  return std::apply([&](auto&... field) { return (take_field(field) && ...); }, fields_of(value));
}

template <Layout kLayout, class T>
[[nodiscard]] inline bool take_list(ByteView& in, T& value) {
  uint32_t count = 0;
  if (!take_nested<kLayout>(in, count) || count > in.size()) return false;
  value.clear();
  value.reserve(std::min<size_t>(count, 256));
  while (count-- > 0) {
    if (!take_nested<kLayout>(in, value.emplace_back())) return false;
  }
  return true;
}

template <Layout kLayout, class T>
[[nodiscard]] inline bool take_as(ByteView& in, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!take_as<kLayout>(in, byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  } else if constexpr (SharedByte<T>) {
    uint8_t byte = 0;
    if (!take_as<kLayout>(in, byte)) return false;
    *value.low = static_cast<std::remove_pointer_t<decltype(value.low)>>(byte & 0xfU);
    *value.high = static_cast<std::remove_pointer_t<decltype(value.high)>>(byte >> 4U);
    return true;
  } else if constexpr (std::is_same_v<T, Appended> || requires { []<class Item>(AppendedList<Item>&) {}(value); }) {
    static_assert(kLayout == Layout::packed, "messages between peers grow with kMayEnd");
    return in.empty() || take_fields<kLayout>(in, value);
  } else if constexpr (Scalar<T>) {
    if (in.size() < sizeof value) return false;
    std::memcpy(static_cast<void*>(&value), in.data(), sizeof value);
    in = in.subspan(sizeof value);
    return true;
  } else if constexpr (std::is_same_v<T, std::string>) {
    uint32_t size = 0;
    if (!take_as<kLayout>(in, size) || size > in.size()) return false;
    value.assign(reinterpret_cast<const char*>(in.data()), size);
    in = in.subspan(size);
    return true;
  } else if constexpr (List<T>) {
    return take_list<kLayout>(in, value);
  } else {
    return take_fields<kLayout>(in, value);
  }
}

template <Layout kLayout, class T>
inline bool take_nested(ByteView& in, T& value) {
  if constexpr (kHasLength<kLayout, T>) {
    uint32_t length = 0;
    if (!take_as<kLayout>(in, length) || length > in.size()) return false;
    ByteView contents = in.first(length);
    in = in.subspan(length);
    return take_as<kLayout>(contents, value);
  } else {
    return take_as<kLayout>(in, value);
  }
}

// Takes one value off the front of `in`.
template <class T>
[[nodiscard]] inline bool take(ByteView& in, T& value) {
  return take_as<layout_of<T>()>(in, value);
}

// Bytes left over are ignored, so that a later release can add fields at a struct's end.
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

// A process that does not know a message of these types skips it. So a later release can send them to any peer.
constexpr bool may_be_ignored(uint8_t type) { return type >= 192 && type < 240; }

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
  if ((attempt(std::type_identity<Types>()) || ...) || may_be_ignored(message.type)) return result;
  return failure("unexpected message of type {}", message.type);
}

}  // namespace framealign::wire
