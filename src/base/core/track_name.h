#pragma once

#include <string>
#include <string_view>

namespace framealign {

// A camera's sound travels as further cameras. This gives "a" for "a.audio2", and for "a" itself.
inline std::string camera_of(const std::string& track) {
  constexpr std::string_view kSound = ".audio";
  const std::string_view stem = std::string_view(track).substr(0, track.find_last_not_of("0123456789") + 1);
  return stem.ends_with(kSound) ? track.substr(0, stem.size() - kSound.size()) : track;
}

}  // namespace framealign
