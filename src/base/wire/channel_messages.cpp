#include "base/wire/channel_messages.h"

#include "base/wire/marks.h"

namespace framealign {
namespace {

Result<> check_excerpt(const Excerpt& excerpt) {
  if (!plausible_time(excerpt.in) || (excerpt.out != ClusterTime::max() && !plausible_time(excerpt.out)))
    return failure("at: that is no time of this show");
  if (excerpt.out < excerpt.in) return failure("out: it is before the start");
  if (excerpt.speed < 0 && excerpt.out != ClusterTime::max())
    return failure("speed: a mark or a span plays only forward; to play backward, cue its end as `at`, with no `out`");
  return check_replay_speed(excerpt.speed);
}

}  // namespace

Result<> ChannelOrder::check() const {
  if (verb > Verb::live || ending > Ending::loop) return failure("this router does not know that order");
  for (const std::string& name : cameras()) {
    if (auto valid = check_name(name); !valid) return failure("camera: {}", valid.error());
  }
  if (verb == Verb::cue && (excerpts.empty() || excerpts.size() > Playlist::kMostItems))
    return failure("a cue has 1 to {} items", Playlist::kMostItems);
  for (const Excerpt& excerpt : excerpts) {
    if (auto valid = check_excerpt(excerpt); !valid) return valid;
  }
  if (verb == Verb::step && (frames == 0 || frames < -kLongestStep || frames > kLongestStep))
    return failure("frames: a step is 1 to {} frames, forward or back", kLongestStep);
  return verb == Verb::speed || speed != 0 ? check_replay_speed(speed) : Result<>();
}

std::vector<std::string> ChannelOrder::cameras() const {
  std::vector<std::string> names;
  if (verb == Verb::route || verb == Verb::angle) names.push_back(camera);
  for (const Excerpt& excerpt : excerpts) names.push_back(excerpt.camera);
  return names;
}

}  // namespace framealign
