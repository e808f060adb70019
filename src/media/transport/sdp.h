#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/core/address.h"

namespace framealign::media {

// What a session's description (RFC 8866) says of one track.
struct Medium {
  Address address;          // that it is sent to
  std::string description;  // its own lines, for libavformat
  std::string control;      // its address in RTSP
  bool is_picture = true;
};

struct SessionDescription {
  std::string control;
  std::vector<Medium> media;  // those that can be carried: the first picture, and then the sound

  static SessionDescription parse(std::string_view text);
};

}  // namespace framealign::media
