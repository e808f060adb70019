#include "media/out/selection.h"

#include <algorithm>

#include "base/core/name_pattern.h"
#include "media/common/codec.h"

namespace framealign::media {

Result<std::map<std::string, Selection::Place>> Selection::places() const {
  std::map<std::string, Place> places;
  for (size_t index = 0; index < cameras.size(); ++index) {
    if (auto named = check_name(cameras[index]); !named) return failure("camera {}: {}", index + 1, named.error());
    if (!places.emplace(cameras[index], Place{index}).second) return failure("{} is named twice", cameras[index]);
  }
  const Identity key = identity();
  for (size_t index = 0; with_sound && index < cameras.size(); ++index) {
    for (size_t track = 1; track < kMaxTracks; ++track) {
      const std::string name = track_name(cameras[index], track);
      // A key that lists its cameras would otherwise be refused tracks that few of them have.
      if (check_name(name) && (track == 1 || key.may(Action::watch_the_past, name)))
        places.emplace(name, Place{index, track});
    }
  }
  return places;
}

Identity Selection::identity() const {
  const Result<Key> key = host.key ? *host.key : Key::load(host.key_file);
  return key ? key->grant.identity : Identity{};
}

bool Selection::selects(const std::string& camera) const {
  return std::ranges::any_of(cameras, [&](const std::string& each) { return framealign::selects(each, camera); });
}

bool Selection::has_with_its_picture(const std::string& sound) const {
  return with_sound && camera_of(sound) != sound && selects(camera_of(sound));
}

}  // namespace framealign::media
