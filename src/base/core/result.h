#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>
#include <source_location>
#include <string>
#include <tl/expected.hpp>

namespace framealign {

// A value, or a sentence that tells the user what went wrong.
template <class T = void>
using Result = tl::expected<T, std::string>;

template <class... Args>
tl::unexpected<std::string> failure(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected<std::string>(fmt::format(format, std::forward<Args>(args)...));
}

// For our own mistakes, in every build. Bad input gets a Result instead.
inline void invariant(bool holds, std::source_location where = std::source_location::current()) {
  if (holds) [[likely]]
    return;
  fmt::print(stderr, "invariant broken at {}:{}\n", where.file_name(), where.line());
  std::abort();
}

}  // namespace framealign
