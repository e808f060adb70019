#include "fuzz/small_show.h"
#include "playout/output/cursor.h"

// Cursors with valid checksums and nearly real contents, and options to go with them, as a Watch can bring.
namespace framealign::fuzz {
namespace {

ClusterTime near(ClusterTime time, Input& input) {
  return time + input.next<int8_t>() * 10ms + input.next<int8_t>() * 1ns;
}

void change(TrackState& track, ClusterTime time, Input& input) {
  const RunId run = track.progress.run + input.below(5) - 2;
  if (track.places && input.below(2) == 0) return void(track.places = input.edited(*track.places));
  if (input.below(2) == 0) track.places.reset();
  switch (input.below(10)) {
    case 0:
      return track.strays.push_back(input.below(4) == 0 ? input.edited(run) : run);
    case 1:
      return track.runs.push_back(input.edited(run));
    case 2:
      track.windows.insert(track.windows.begin() + std::ssize(track.windows) * static_cast<int>(input.below(2)),
                           {near(time, input), input.below(2) == 0 ? near(time, input) : ClusterTime::max()});
      return;
    case 3:
      return track.windows.resize(std::min(track.windows.size(), input.below(2)));
    case 4:
      return void(track.lapse = {near(time, input), input.below(2) == 0 ? near(time, input) : ClusterTime::max()});
    case 5:
      return void(track.wound_back_from = input.edited(track.progress.next()));
    case 6:
      return void(std::tie(track.announced, track.drop_wanted) = std::pair(input.below(2) == 0, input.below(2) == 0));
    case 7:
      track.progress.bundle += input.below(21) - 10;
      return void(track.progress.seq = track.progress.bundle + input.below(4));
    case 8:
      return void(track.progress.last_time = near(time, input));
    default:
      track.progress = input.edited(track.progress);
  }
}

void resume_changed(SmallShow& show, Input& input) {
  Result<Cursor> cursor = decode_cursor(show.output(input.below(2)).cursor());
  if (!cursor || cursor->tracks.empty()) return;
  for (size_t changes = input.below(5); changes > 0; --changes) change(cursor->tracks[0], cursor->last_instant, input);
  if (input.below(4) == 0) cursor->last_instant = near(cursor->last_instant, input);
  if (input.below(8) == 0) cursor->released_era = input.edited(cursor->released_era);
  if (input.below(8) == 0) cursor->released = input.edited(cursor->released);
  const size_t flags = input.below(32);
  std::ignore = show.add_output({.mode = static_cast<OutputMode>(flags & 1),
                                 .auto_delay = (flags & 2) != 0,
                                 .decode_order = (flags & 4) != 0,
                                 .instant_picture = (flags & 8) != 0,
                                 .keep_unaligned = (flags & 16) != 0,
                                 .cursor = encode_cursor(*cursor)});
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  framealign::fuzz::Input input(data, size);
  framealign::fuzz::SmallShow show;
  show.play(input, [&] { framealign::fuzz::resume_changed(show, input); });
  return 0;
}
