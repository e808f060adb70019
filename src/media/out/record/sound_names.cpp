#include "media/out/record/sound_names.h"

#include "media/common/codec.h"

namespace framealign::media {

SoundNames sound_names(bool is_wanted) {
  SoundNames names{.is_wanted = is_wanted};
  for (size_t track = 1; track < kMaxTracks; ++track) names.suffixes.push_back(track_name("", track));
  return names;
}

}  // namespace framealign::media
