#include "apps/show/braces.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <ranges>

#include "base/core/limits.h"

namespace framealign::show {
namespace {

constexpr size_t kNone = std::string_view::npos;

std::optional<int64_t> number_in(std::string_view text) {
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc() && end == text.data() + text.size() ? std::optional<int64_t>(number) : std::nullopt;
}

Result<std::vector<std::string>> count_out(std::string_view from, std::string_view to) {
  const std::optional<int64_t> first = number_in(from);
  const std::optional<int64_t> last = number_in(to);
  if (!first || !last || *first > *last) return failure("a range counts up, as {{1..8}} and {{01..60}} do");
  if (*last - *first >= static_cast<int64_t>(kMaxCamerasPerNode)) return failure("that range is too long");
  const size_t digits = from.size() > 1 && from.starts_with('0') ? std::max(from.size(), to.size()) : 1;
  std::vector<std::string> choices;
  for (int64_t number = *first; number <= *last; ++number) choices.push_back(fmt::format("{:0{}}", number, digits));
  return choices;
}

Result<std::vector<std::string>> choices_in(std::string_view inside) {
  if (inside.find(',') == kNone) {
    const size_t dots = inside.find("..");
    if (dots == kNone) return failure("braces hold a list or a range, such as {{left,right}} or {{01..60}}");
    return count_out(inside.substr(0, dots), inside.substr(dots + 2));
  }
  std::vector<std::string> choices;
  for (const auto piece : std::views::split(inside, ',')) {
    const std::string& choice = choices.emplace_back(piece.begin(), piece.end());
    if (choice.starts_with(' ') || choice.ends_with(' ')) return failure("leave out the spaces beside its commas");
    if (choice.find("..") != kNone) return failure("braces hold a list or a range, but not both");
  }
  return choices;
}

// Empty if `key` is not one of ours.
std::optional<Result<std::string>> filling_for(std::string_view key, const Fillings& fillings) {
  if (key == "name") return fillings.spelling.name;
  if (key == "machine" && fillings.machine) return *fillings.machine;
  if (key == "port" && !fillings.port) return failure("{{port}} needs a first_port");
  if (key == "port") return std::to_string(*fillings.port);
  const size_t plus = key.find('+');
  const std::optional<int64_t> place = number_in(key.substr(0, plus));
  const std::optional<int64_t> addend = plus == kNone ? 0 : number_in(key.substr(plus + 1));
  if (!place || !addend) return std::nullopt;
  const std::vector<std::string>& choices = fillings.spelling.choices;
  if (*place < 1 || *place > std::ssize(choices)) return failure("its name has no braces number {}", *place);
  const std::string& choice = choices[static_cast<size_t>(*place - 1)];
  if (plus == kNone) return choice;
  const std::optional<int64_t> number = number_in(choice);
  if (!number) return failure("\"{}\" is no number, so nothing can be added to it", choice);
  return std::to_string(*number + *addend);
}

bool is_plain_to_a_shell(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) {
    return byte > 0x7f || std::isalnum(byte) != 0 || byte == '.' || byte == '_' || byte == '-';
  });
}

enum class Text : uint8_t { value, pattern, command };

Result<std::string> fill(std::string_view text, const Fillings& fillings, Text kind) {
  const bool is_command = kind == Text::command;
  std::string filled;
  for (size_t open = text.find('{'); open != kNone; open = text.find('{')) {
    filled += text.substr(0, open);
    text.remove_prefix(open + 1);
    const size_t close = text.find('}');
    const bool is_its_own = close == kNone || (is_command && (filled.ends_with('$') || filled.ends_with('%')));
    const auto filling = is_its_own ? std::nullopt : filling_for(text.substr(0, close), fillings);
    if (!filling) {
      if (kind == Text::value)
        return failure("braces here hold name, machine, port, or the number of a pair in its name");
      filled += '{';
      continue;
    }
    if (!*filling) return *filling;
    if (is_command && !is_plain_to_a_shell(**filling)) {
      return failure("\"{}\" cannot be put in a command; use only letters, digits, dots, - and _", **filling);
    }
    filled += **filling;
    text.remove_prefix(close + 1);
  }
  return filled += text;
}

}  // namespace

Result<std::vector<Spelling>> spell_out(std::string_view pattern) {
  std::vector<Spelling> spellings(1);
  while (true) {
    const size_t open = pattern.find_first_of("{}");
    for (Spelling& spelling : spellings) spelling.name += pattern.substr(0, open);
    if (open == kNone) return spellings;
    const size_t close = pattern.find_first_of("{}", open + 1);
    if (pattern[open] != '{' || close == kNone || pattern[close] != '}') return failure("its braces are not in pairs");
    const auto choices = choices_in(pattern.substr(open + 1, close - open - 1));
    if (!choices) return tl::unexpected(choices.error());
    if (spellings.size() * choices->size() > kMaxCamerasPerNode) {
      return failure("it makes more than {} names", kMaxCamerasPerNode);
    }
    if (spellings.front().name.size() > kMaxNameBytes) return failure("a name has at most {} bytes", kMaxNameBytes);
    std::vector<Spelling> longer;
    for (const Spelling& spelling : spellings) {
      for (const std::string& choice : *choices) {
        Spelling& next = longer.emplace_back(spelling);
        next.name += next.choices.emplace_back(choice);
      }
    }
    spellings = std::move(longer);
    pattern.remove_prefix(close + 1);
  }
}

Result<std::string> fill_in(std::string_view text, const Fillings& fillings) {
  return fill(text, fillings, Text::value);
}

Result<std::string> fill_in_known(std::string_view text, const Fillings& fillings) {
  return fill(text, fillings, Text::pattern);
}

Result<std::string> fill_in_command(std::string_view text, const Fillings& fillings) {
  return fill(text, fillings, Text::command);
}

}  // namespace framealign::show
