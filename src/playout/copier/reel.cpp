#include "playout/copier/reel.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace framealign {

void Reel::note(const Handed& handed) {
  const EntryHeader& header = handed.entry.header;
  const Range entries{header.run, handed.opens_run ? 0 : header.index, header.index + 1};
  const auto leads_here = [&](const Span& span) {
    return span.entries.limit() == header.position() && span.log == handed.log;
  };
  const auto before = std::ranges::find_if(spans | std::views::reverse, leads_here);
  // A run's end is no frame, so it may come at any time, and moves nothing on.
  const bool is_frame = header.kind != EntryKind::end;
  if (before != spans.rend() && (!is_frame || &*before == current(handed.log))) {
    before->entries.end = entries.end;
    if (!is_frame) return;
    before->last_time = header.bundle_time;
    std::rotate(std::prev(before.base()), before.base(), spans.end());
  } else if (is_frame) {
    spans.push_back({handed.log, entries, handed.source, header.bundle_time, header.bundle_time});
  } else {
    spans.insert(spans.begin(), {handed.log, entries, handed.source});
  }
}

Reel Reel::latest(size_t count) const {
  return {{spans.end() - static_cast<ptrdiff_t>(std::min(count, spans.size())), spans.end()}};
}

void Reel::catch_up_with(const Reel& latest) {
  for (const Span& newer : latest.spans) {
    std::erase_if(spans, [&](const Span& span) {
      return span.entries.start() == newer.entries.start() && span.log == newer.log;
    });
    spans.push_back(newer);
  }
}

void Reel::forget(const std::string& log, Range entries, ClusterTime last_time) {
  for (Span& span : std::exchange(spans, {})) {
    const Range had = span.entries;
    if (span.log != log || had.limit() <= entries.start() || entries.limit() <= had.start()) {
      spans.push_back(std::move(span));
      continue;
    }
    if (had.first < entries.first)
      spans.push_back({log, {had.run, had.first, entries.first}, span.source, span.first_time, span.first_time});
    const ClusterTime resumes = std::min(std::max(last_time, span.first_time), span.last_time);
    if (entries.end < had.end)
      spans.push_back({log, {had.run, entries.end, had.end}, span.source, resumes, span.last_time});
  }
}

const Span* Reel::current(const std::string& log) const { return last_begun_by(log, ClusterTime::max()); }

const Span* Reel::last_begun_by(const std::string& log, ClusterTime time) const {
  for (const Span& span : spans | std::views::reverse) {
    if (span.first_time <= time && span.log == log) return &span;
  }
  return nullptr;
}

ClusterTime Reel::last_time() const {
  return spans.empty() ? ClusterTime{} : std::ranges::max_element(spans, {}, &Span::last_time)->last_time;
}

}  // namespace framealign
