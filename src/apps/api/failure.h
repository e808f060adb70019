#pragma once

#include <framealign/framealign.h>

#include <exception>
#include <string>

#include "base/core/result.h"

// No exception or Result may cross into C.
namespace framealign::api {

void set_error(const std::string& text);  // for fa_error()

// Gives what `work` gave, or `failed` after keeping the error.
template <class T, class Work>
T guarded(T failed, const Work& work) noexcept {
  try {
    const Result<T> result = work();
    if (result) return *result;
    set_error(result.error());
  } catch (const std::exception& error) {
    set_error(error.what());
  }
  return failed;
}

inline fa_result yes() { return FA_YES; }
inline fa_result yes_if(bool holds) { return holds ? FA_YES : FA_NO; }
inline std::string text_of(const char* text) { return text != nullptr ? text : ""; }

}  // namespace framealign::api
