#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/core/time.h"

namespace framealign::checking {

inline constexpr TrueTime kNever = TrueTime::max();

inline TrueTime later_by(TrueTime time, Duration by) { return time == kNever ? kNever : time + by; }

struct Span {
  TrueTime from{};
  TrueTime until{};

  bool longer_than(Duration length) const { return until == kNever || until - from > length; }
};

// A set of moments, as sorted spans that do not touch.
class Spans {
 public:
  void add(Span span) {
    const auto first = std::ranges::lower_bound(spans_, span.from, {}, &Span::until);
    auto last = first;
    for (; last != spans_.end() && last->from <= span.until; ++last) {
      span = {std::min(span.from, last->from), std::max(span.until, last->until)};
    }
    spans_.insert(spans_.erase(first, last), span);
  }

  std::optional<Span> first_overlap(Span span) const {
    if (spans_.empty() || spans_.back().until < span.from) return std::nullopt;
    const Span& found = *std::ranges::lower_bound(spans_, span.from, {}, &Span::until);
    return found.from <= span.until ? std::optional(found) : std::nullopt;
  }

  std::optional<Span> last_overlap(Span span) const {
    const auto after = std::ranges::upper_bound(spans_, span.until, {}, &Span::from);
    if (after == spans_.begin() || std::prev(after)->until < span.from) return std::nullopt;
    return *std::prev(after);
  }

  bool overlaps(Span span) const { return first_overlap(span).has_value(); }
  void forget_before(TrueTime time) {
    spans_.erase(spans_.begin(), std::ranges::lower_bound(spans_, time, {}, &Span::until));
  }
  const std::vector<Span>& all() const { return spans_; }

 private:
  std::vector<Span> spans_;
};

}  // namespace framealign::checking
