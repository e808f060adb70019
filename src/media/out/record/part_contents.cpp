#include "media/out/record/part_contents.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace framealign::media {

void PartContents::add(OfLog more) {
  Range& entries = more.entries;
  const auto touched = std::ranges::find_if(frames | std::views::reverse, [&](const OfLog& each) {
    return each.entries.start() <= entries.limit() && entries.start() <= each.entries.limit() && each.log == more.log;
  });
  if (touched != frames.rend()) {
    entries = {entries.run, std::min(entries.first, touched->entries.first),
               std::max(entries.end, touched->entries.end)};
    frames.erase(std::prev(touched.base()));
  }
  frames.push_back(std::move(more));
}

void PartContents::add(const PartContents& later) {
  for (const OfLog& each : later.frames) add(each);
  last_time = std::max(last_time, later.last_time);
  length = std::max(length, later.length);
  if (timecode.empty()) timecode = later.timecode;
  if (later.bytes < bytes) return;
  std::tie(part, reel, bytes) = std::tie(later.part, later.reel, later.bytes);
  if (later.last_keyframe.run != 0) last_keyframe = later.last_keyframe;
}

PartContents PartContents::latest(size_t count) const {
  const auto first = frames.end() - static_cast<ptrdiff_t>(std::min(count, frames.size()));
  return {part, reel, bytes, {first, frames.end()}, last_time, last_keyframe, is_full, length, timecode};
}

void PartContents::keep_only(const Reel& kept, Reel& written) {
  for (const auto& [log, entries] : std::exchange(frames, {})) {
    RangeSet had;
    had.add(entries);
    RangeSet lost = had;
    for (const Span& span : kept.spans) {
      if (span.log == log) lost.remove(span.entries);
    }
    for (const Range& range : lost.ranges()) written.forget(log, range, last_time);
    had.remove(lost);
    for (const Range& range : had.ranges()) frames.push_back({log, range});
  }
}

}  // namespace framealign::media
