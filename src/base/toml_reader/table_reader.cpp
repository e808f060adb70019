#include "base/toml_reader/table_reader.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <fstream>
#include <set>
#include <sstream>
#include <system_error>

#include "base/toml_reader/key_depth.h"

namespace framealign {
namespace {

constexpr size_t kMaxFileBytes = size_t{4} << 20;

// A misspelt key often causes other complaints, so it is the one to report.
struct Complaints {
  std::string_view source;
  std::string unknown_key;
  std::string bad_value;
};

std::optional<double> number_in(const toml::node& node, double least, double most) {
  const std::optional<double> number = node.is_number() ? node.value<double>() : std::nullopt;
  return number && *number >= least && *number <= most ? number : std::nullopt;
}

std::optional<NumberRange> range_in(const toml::node& node, double least, double most) {
  const toml::array* pair = node.as_array();
  if (pair != nullptr && pair->size() != 2) return std::nullopt;
  const auto low = number_in(pair != nullptr ? pair->front() : node, least, most);
  const auto high = number_in(pair != nullptr ? pair->back() : node, least, most);
  if (!low || !high || *low > *high) return std::nullopt;
  return NumberRange{*low, *high};
}

std::optional<std::string> word_for(const toml::node& node) {
  if (const auto* whole = node.as_integer()) return std::to_string(whole->get());
  const auto* number = node.as_floating_point();
  if (number != nullptr && std::isfinite(number->get())) return fmt::format("{}", number->get());
  return node.value_exact<std::string>();
}

std::optional<LooseValue> loosely(const toml::node& node) {
  LooseValue value{node.is_value() ? LooseValue::Kind::single : LooseValue::Kind::many};
  bool is_plain = true;
  const auto add = [&](const std::string& before, const toml::node& item) {
    const std::optional<std::string> word = word_for(item);
    is_plain = is_plain && word;
    value.words.push_back(before + word.value_or(""));
  };
  if (const auto* flag = node.as_boolean()) {
    value = {LooseValue::Kind::flag, std::vector<std::string>(flag->get() ? 1 : 0)};
  } else if (const toml::array* list = node.as_array()) {
    for (const toml::node& item : *list) add("", item);
  } else if (const toml::table* table = node.as_table()) {
    for (const auto& [key, item] : *table) add(fmt::format("{}=", key.str()), item);
  } else {
    add("", node);
  }
  return is_plain ? std::optional(value) : std::nullopt;
}

}  // namespace

struct TableReader::State {
  const toml::table& table;
  std::string path;  // empty, or ends with a dot
  Complaints& complaints;
  std::set<std::string, std::less<>> known;

  const toml::node* find(std::string_view key) {
    known.emplace(key);
    return table.get(key);
  }

  std::string complaint(std::string_view key, std::string_view why) const {
    const auto found = table.find(key);
    const auto line = (found != table.end() ? found->first.source() : table.source()).begin.line;
    return fmt::format("{}:{}: {}{}: {}", complaints.source, line, path, key, why);
  }

  void read_with(const Visit& visit) {
    TableReader reader(*this);
    visit(reader);
    for (const auto& [key, value] : table) {
      if (known.contains(key.str()) || !complaints.unknown_key.empty()) continue;
      complaints.unknown_key =
          complaint(key.str(), fmt::format("unknown key; the keys here are {}", fmt::join(known, ", ")));
    }
  }

  void read_child(std::string_view key, const toml::table& child, const Visit& visit) const {
    State{child, fmt::format("{}{}.", path, key), complaints}.read_with(visit);
  }
};

size_t TableReader::line() const { return state_.table.source().begin.line; }

bool TableReader::has(std::string_view key) const { return state_.find(key) != nullptr; }

bool TableReader::has_text(std::string_view key) const {
  const toml::node* node = state_.find(key);
  return node != nullptr && node->is_string();
}

void TableReader::ignore_other_keys() {
  for (const auto& [key, value] : state_.table) state_.known.emplace(key.str());
}

void TableReader::require(std::string_view key) {
  if (!has(key)) reject(key, "is missing");
}

void TableReader::retire(std::string_view key, std::string_view why) {
  if (state_.table.contains(key)) reject(key, why);
}

void TableReader::reject(std::string_view key, std::string_view why) {
  state_.known.emplace(key);
  if (state_.complaints.bad_value.empty()) state_.complaints.bad_value = state_.complaint(key, why);
}

void TableReader::read(std::string_view key, bool& value) {
  const toml::node* node = state_.find(key);
  if (node == nullptr) return;
  if (const auto* flag = node->as_boolean()) {
    value = flag->get();
  } else {
    reject(key, "must be true or false");
  }
}

void TableReader::read(std::string_view key, std::string& value) {
  if (auto written = text(key)) value = std::move(*written);
}

void TableReader::read(std::string_view key, std::vector<std::string>& value) {
  const toml::node* node = state_.find(key);
  if (node == nullptr) return;
  const toml::array* list = node->as_array();
  if (list == nullptr || !(list->empty() || list->is_homogeneous<std::string>())) {
    reject(key, R"(must be a list of strings, such as ["a", "b"])");
    return;
  }
  value.clear();
  for (const toml::node& item : *list) value.push_back(item.ref<std::string>());
}

void TableReader::read(std::string_view key, double& value, double least, double most) {
  const toml::node* node = state_.find(key);
  if (node == nullptr) return;
  if (const auto number = number_in(*node, least, most)) {
    value = *number;
  } else {
    reject(key, fmt::format("must be a number from {} to {}", least, most));
  }
}

void TableReader::read(std::string_view key, NumberRange& value, double least, double most) {
  const toml::node* node = state_.find(key);
  if (node == nullptr) return;
  if (const auto range = range_in(*node, least, most)) {
    value = *range;
  } else {
    reject(key, fmt::format("must be a number from {} to {}, or [low, high] of such numbers", least, most));
  }
}

std::optional<int64_t> TableReader::whole_number(std::string_view key, int64_t least, int64_t most) {
  const toml::node* node = state_.find(key);
  if (node == nullptr) return std::nullopt;
  const auto* number = node->as_integer();
  if (number != nullptr && number->get() >= least && number->get() <= most) return number->get();
  reject(key, fmt::format("must be a whole number from {} to {}", least, most));
  return std::nullopt;
}

std::optional<std::string> TableReader::text(std::string_view key) {
  const toml::node* node = state_.find(key);
  if (node == nullptr) return std::nullopt;
  if (!node->is_string()) reject(key, "must be a string, in quotes");
  return node->value_exact<std::string>();
}

std::optional<size_t> TableReader::choice(std::string_view key, std::span<const std::string_view> names) {
  const auto written = text(key);
  if (!written) return std::nullopt;
  const auto found = std::ranges::find(names, *written);
  if (found != names.end()) return found - names.begin();
  reject(key, fmt::format(R"({} is not one of "{}")", toml_string(*written), fmt::join(names, R"(", ")")));
  return std::nullopt;
}

std::map<std::string, LooseValue> TableReader::read_others() {
  std::map<std::string, LooseValue> values;
  for (const auto& [key, node] : state_.table) {
    if (!state_.known.emplace(key.str()).second) continue;
    if (std::optional<LooseValue> value = loosely(node)) {
      value->line = key.source().begin.line;
      values.emplace(key.str(), std::move(*value));
    } else {
      reject(key.str(), "must be true, false, a number or a string, or a list or table of numbers or strings");
    }
  }
  return values;
}

void TableReader::table(std::string_view key, const Visit& visit) {
  const toml::node* node = state_.find(key);
  if (node == nullptr) return;
  if (const toml::table* child = node->as_table()) {
    state_.read_child(key, *child, visit);
  } else {
    reject(key, fmt::format("must be a table, written [{}]", key));
  }
}

void TableReader::tables(std::string_view key, const Visit& visit) {
  const toml::node* node = state_.find(key);
  if (node == nullptr) return;
  const toml::array* list = node->as_array();
  if (list == nullptr || !(list->empty() || list->is_array_of_tables())) {
    reject(key, fmt::format("must be a list of tables, each written [[{}]]", key));
    return;
  }
  for (const toml::node& item : *list) state_.read_child(key, *item.as_table(), visit);
}

Result<> read_toml(std::string_view text, std::string_view source, const TableReader::Visit& visit) {
  if (text.find('\0') != std::string_view::npos) {
    return failure("{}:1: this is not UTF-8 text; if it is UTF-16, save it again as UTF-8", source);
  }
  if (const auto line = line_of_too_deep_a_key(text)) {
    return failure("{}:{}: a key has at most {} dotted parts", source, *line, kMaxKeyParts);
  }
  toml::table top;
  try {
    top = toml::parse(text, source);
  } catch (const toml::parse_error& error) {
    return failure("{}:{}: {}", source, error.source().begin.line, error.description());
  }
  Complaints complaints{source};
  TableReader::State{top, "", complaints}.read_with(visit);
  if (!complaints.unknown_key.empty()) return failure("{}", complaints.unknown_key);
  if (!complaints.bad_value.empty()) return failure("{}", complaints.bad_value);
  return {};
}

Result<> read_toml_file(const std::filesystem::path& path, const TableReader::Visit& visit) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxFileBytes + 1, '\0');
  file.read(text.data(), std::ssize(text));
  if (!file.is_open() || file.bad()) {
    return failure("cannot read {}: {}", path.string(), std::generic_category().message(errno));
  }
  text.resize(static_cast<size_t>(file.gcount()));
  if (text.size() > kMaxFileBytes) return failure("{} is larger than {} MiB", path.string(), kMaxFileBytes >> 20);
  return read_toml(text, path.string(), visit);
}

std::string toml_string(std::string_view text) {
  std::ostringstream out;
  const toml::value<std::string> value{std::string(text)};
  out << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace framealign
