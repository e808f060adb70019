#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/core/result.h"

// The show file's two uses of braces: to make many names of one, and to put a name's parts in the other values.
namespace framealign::show {

struct Spelling {
  std::string name;
  std::vector<std::string> choices;  // what each pair of braces became
};

// As the shell does it, for {a,b} and {01..60}. The last braces change fastest.
Result<std::vector<Spelling>> spell_out(std::string_view pattern);

struct Fillings {
  Spelling spelling;
  std::optional<std::string> machine;
  std::optional<int64_t> port;
};

// Fills in {name}, {machine}, {port}, {1} to {9}, and sums such as {1+100}. Other braces are a mistake.
Result<std::string> fill_in(std::string_view text, const Fillings& fillings);
Result<std::string> fill_in_known(std::string_view text, const Fillings& fillings);  // and leaves other braces
// The same, but nothing is filled in that the shell could take for more than text.
Result<std::string> fill_in_command(std::string_view text, const Fillings& fillings);

}  // namespace framealign::show
