// Apart from the codecs, so that a program can use these and not load libav.
#include "media/common/codec.h"

namespace framealign::media {

std::string track_name(const std::string& camera, size_t track) {
  return track == 0 ? camera : camera + ".audio" + (track == 1 ? "" : std::to_string(track));
}

std::string camera_of(const std::string& name) {
  std::string camera = name.substr(0, name.rfind('.'));
  for (size_t track = 1; track < kMaxTracks && !camera.empty(); ++track) {
    if (track_name(camera, track) == name) return camera;
  }
  return name;
}

}  // namespace framealign::media
