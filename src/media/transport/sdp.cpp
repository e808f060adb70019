#include "media/transport/sdp.h"

#include <algorithm>
#include <sstream>

#include "media/common/codec.h"

namespace framealign::media {

SessionDescription SessionDescription::parse(std::string_view text) {
  constexpr std::string_view kControl = "a=control:";
  std::vector<Medium> media(1);  // the first holds what the session says of them all
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string first;
    words >> first;
    if (first.starts_with("m=")) {
      media.push_back({.address = media.front().address, .is_picture = first == "m=video"});
      words >> media.back().address.port;
    }
    Medium& medium = media.back();
    if (std::string& host = medium.address.host; first == "c=IN" && words >> first >> host) {
      host.resize(std::min(host.find('/'), host.size()));
    } else if (first.starts_with(kControl)) {
      medium.control = first.substr(kControl.size());
      if (medium.control.empty()) words >> medium.control;
    } else {
      medium.description += line + '\n';
    }
  }
  std::string control = media.front().control;
  media.erase(media.begin());
  std::erase_if(media,
                [](const Medium& medium) { return !medium.is_picture && !medium.description.starts_with("m=audio"); });
  const auto sounds = std::ranges::stable_partition(media, &Medium::is_picture);
  const bool has_picture = sounds.begin() != media.begin();
  if (has_picture) media.erase(media.begin() + 1, sounds.begin());
  media.resize(std::min(media.size(), has_picture ? kMaxTracks : kMaxSoundTracks));
  return {std::move(control), std::move(media)};
}

}  // namespace framealign::media
