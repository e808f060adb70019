#pragma once

// Include this first. It has every struct that follows keep the names of its fields too.
#include <fmt/ranges.h>

#include <functional>
#include <ranges>
#include <span>

#include "base/wire/codec.h"

#undef FRAMEALIGN_FIELDS
#define FRAMEALIGN_FIELDS(...)                                                        \
  static std::string_view field_names() { return #__VA_ARGS__; }                      \
  auto fields(auto&... none) { return std::tie(__VA_ARGS__ __VA_OPT__(, ) none...); } \
  auto fields(auto&... none) const { return std::tie(__VA_ARGS__ __VA_OPT__(, ) none...); }

namespace framealign::released {

// One thing that a decoder reads. A struct that is sent with its length begins with `{` and ends with `}`.
struct Step {
  std::string field;
  std::string bytes;  // in hex
  bool operator==(const Step&) const = default;
};

inline std::string hex_of(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

// Goes through a value in the order of its encoding, and gives a value of its own to each field that it is told to.
class FieldWalk {
 public:
  using Chooser = std::function<bool(const std::string& field)>;

  template <class T>
  static std::vector<Step> fill(T& value, Chooser fills) {
    FieldWalk walk(std::move(fills));
    walk.visit<wire::layout_of<T>()>(value, "");
    return std::move(walk.steps_);
  }

  template <class T>
  static std::vector<Step> steps_of(T value) {
    return fill(value, [](const std::string& /*field*/) { return false; });
  }

 private:
  explicit FieldWalk(Chooser fills) : fills_(std::move(fills)) {}

  template <wire::Layout kLayout, class T>
  void visit(T& value, const std::string& field) {
    using Plain = std::remove_const_t<T>;
    if constexpr (wire::List<Plain> && !std::is_same_v<Plain, std::string>) {
      // A second item shows that the first has not grown, and one is enough within those.
      if (fills_(field)) value.resize(field.find('[') == std::string::npos ? 2 : 1);
      steps_.push_back({field, hex_of(wire::encode(static_cast<uint32_t>(value.size())))});
      for (size_t index = 0; auto& item : value) visit_nested<kLayout>(item, fmt::format("{}[{}]", field, index++));
    } else if constexpr (wire::Struct<Plain> && !wire::SharedByte<Plain>) {
      visit_fields<kLayout>(value, field);
    } else {
      if (fills_(field)) make_up(value, hash_of(bytes_of(field)));
      steps_.push_back({field, hex_of(wire::encode(value))});
    }
  }

  template <wire::Layout kLayout, class T>
  void visit_nested(T& value, const std::string& field) {
    constexpr bool kHasLength = wire::kHasLength<kLayout, std::remove_const_t<T>>;
    if (kHasLength) steps_.push_back({field, "{"});
    visit<kLayout>(value, field);
    if (kHasLength) steps_.push_back({field, "}"});
  }

  template <wire::Layout kLayout, class T>
  void visit_fields(T& value, const std::string& path) {
    size_t index = 0;
    bool ended = false;
    auto visit_field = [&]<class Field>(Field& field) {
      const std::string name = name_of<T>(index++);
      if constexpr (wire::Marker<Field>) {
        ended = ended || (kLayout == wire::Layout::packed && std::is_same_v<Field, const wire::PeersOnly>);
      } else if (!ended) {
        visit_nested<kLayout>(field, path + '.' + name);
      }
    };
    auto fields = wire::fields_of(value);
    std::apply([&](auto&... field) { (visit_field(field), ...); }, fields);
  }

  template <class T>
  static std::string name_of(size_t index) {
    if constexpr (requires { T::field_names(); }) {
      auto names = std::views::split(T::field_names(), std::string_view(", "));
      const auto name = *std::ranges::next(names.begin(), static_cast<ptrdiff_t>(index));
      return {name.begin(), name.end()};
    } else {
      return std::to_string(index);
    }
  }

  template <class T>
  static void make_up(T& value, uint64_t seed) {
    if constexpr (std::is_same_v<T, bool>) {
      value = !value;
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = std::to_string(seed % 1000);
    } else if constexpr (wire::SharedByte<std::remove_const_t<T>>) {
      *value.low = static_cast<std::remove_pointer_t<decltype(value.low)>>(1);
      *value.high = static_cast<std::remove_pointer_t<decltype(value.high)>>(2);
    } else {
      for (std::byte& byte : std::as_writable_bytes(std::span(&value, 1))) {
        byte = static_cast<std::byte>(1 + seed % 255);
        seed = hash_of(wire::encode(seed));
      }
    }
  }

  Chooser fills_;
  std::vector<Step> steps_;
};

}  // namespace framealign::released
