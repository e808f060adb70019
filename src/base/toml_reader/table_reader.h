#pragma once

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/core/result.h"

namespace framealign {

// A number, or [low, high].
struct NumberRange {
  double low = 0;
  double high = 0;
  bool operator==(const NumberRange&) const = default;
};

// A value whose type somebody else knows, as a command line would spell it.
struct LooseValue {
  enum class Kind : uint8_t { flag, single, many };
  Kind kind = Kind::single;
  std::vector<std::string> words;  // none for false; KEY=VALUE for each entry of a table
  size_t line = 0;
};

// Reads one TOML table strictly. An absent key leaves its variable as it was. A wrong type, a value outside
// [least, most], or a key that nobody asked for fails the whole file, with "FILE:LINE: KEY ...".
class TableReader {
 public:
  using Visit = std::function<void(TableReader&)>;
  struct State;
  explicit TableReader(State& state) : state_(state) {}

  void read(std::string_view key, bool& value);
  void read(std::string_view key, std::string& value);
  void read(std::string_view key, std::vector<std::string>& value);
  void read(std::string_view key, double& value, double least, double most);
  void read(std::string_view key, NumberRange& value, double least, double most);
  template <std::integral T>
  void read(std::string_view key, T& value, int64_t least, int64_t most) {
    if (const auto number = whole_number(key, least, most)) value = static_cast<T>(*number);
  }
  template <class T, class... Limits>
  void read(std::string_view key, std::optional<T>& value, Limits... limits) {
    if (has(key)) read(key, value.emplace(), limits...);
  }
  // For an enum whose values are the places of their names in `names`. Says whether it read one.
  template <class Enum>
  bool read_choice(std::string_view key, Enum& value, std::span<const std::string_view> names) {
    const auto place = choice(key, names);
    if (place) value = static_cast<Enum>(*place);
    return place.has_value();
  }
  // For a string that `parse` turns into a Result<T>.
  template <class T, class Parse>
  void read_parsed(std::string_view key, T& value, const Parse& parse) {
    const auto written = text(key);
    if (!written) return;
    if (auto parsed = parse(*written)) {
      value = std::move(*parsed);
    } else {
      reject(key, parsed.error());
    }
  }

  std::map<std::string, LooseValue> read_others();  // every key that has not been asked for

  void table(std::string_view key, const Visit& visit);   // [key]
  void tables(std::string_view key, const Visit& visit);  // each [[key]]

  size_t line() const;
  bool has(std::string_view key) const;
  bool has_text(std::string_view key) const;
  void ignore_other_keys();  // after a mistake that leaves it unclear which keys there should be
  void require(std::string_view key);
  void retire(std::string_view key, std::string_view why);  // refuses the key, and never lists it as one to use
  void reject(std::string_view key, std::string_view why);  // at the key's line, or the table's if it is absent

 private:
  std::optional<int64_t> whole_number(std::string_view key, int64_t least, int64_t most);
  std::optional<size_t> choice(std::string_view key, std::span<const std::string_view> names);
  std::optional<std::string> text(std::string_view key);

  State& state_;
};

// Calls `visit` with the top table. `source` names the text in messages.
Result<> read_toml(std::string_view text, std::string_view source, const TableReader::Visit& visit);
Result<> read_toml_file(const std::filesystem::path& path, const TableReader::Visit& visit);

std::string toml_string(std::string_view text);  // with its quotes and escapes

}  // namespace framealign
