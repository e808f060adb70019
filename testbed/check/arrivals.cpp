#include "testbed/check/arrivals.h"

namespace framealign::checking {

void Arrivals::want_from(TrueTime from) {
  if (wanted_.empty() || wanted_.back().until != kNever) wanted_.push_back({from, kNever});
  wanted_.back().from = std::min(wanted_.back().from, from);
}

void Arrivals::want_until(TrueTime until) {
  if (!wanted_.empty()) wanted_.back().until = until;
}

void Arrivals::on_frame(uint64_t place) {
  for (next_ = std::max(next_, ledger_.begin()); next_ <= place; ++next_) pass(ledger_.at(next_), next_ == place);
}

void Arrivals::on_reference(FrameName name) {
  references_.add({name, name});
  ++figures_.late_references;
}

void Arrivals::on_gap(const FrameRanges::Range& gap) {
  early_gaps_.add(gap);
  std::deque<FrameRanges::Range> rest;
  for (const FrameRanges::Range& missed : unnamed_) {
    const FrameName first = std::max(missed.first, gap.first);
    const FrameName last = std::min(missed.last, gap.last);
    if (last < first) {
      rest.push_back(missed);
      continue;
    }
    count_gap_frames(gap.reason, last.seq - first.seq + 1);
    if (missed.first < first) rest.push_back({missed.first, {first.run, first.seq - 1}});
    if (last < missed.last) rest.push_back({{last.run, last.seq + 1}, missed.last});
  }
  unnamed_ = std::move(rest);
}

void Arrivals::settle(TrueTime until) {
  next_ = std::max(next_, ledger_.begin());
  for (; !wanted_.empty() && next_ < ledger_.end() && ledger_.at(next_).captured < until; ++next_) {
    pass(ledger_.at(next_), false);
  }
  if (next_ >= ledger_.end() || !ledger_.at(next_).taken()) return;
  early_gaps_.forget_before(ledger_.at(next_).name);
  references_.forget_before(ledger_.at(next_).name);
}

void Arrivals::pass(const Fact& fact, bool arrived) {
  if (!fact.taken()) return;
  if (!arrived && ledger_.air().is_spare(fact)) return first_missed_at_.reset();
  std::erase_if(wanted_, [&](const Span& span) { return span.until < fact.captured; });
  const auto span = std::ranges::find_if(wanted_, [&](const Span& wanted) { return wanted.from <= fact.captured; });
  const bool wanted = span != wanted_.end();
  // No decoder could use a frame whose references lie outside the subscription.
  const bool lacking = !arrived && wanted && fact.gop_start >= span->from && fact.needs_until <= span->until;
  if (arrived || wanted) tally(figures_.delivered, arrived);
  if (arrived || lacking) tally(live_ ? figures_.on_air : figures_.recorded, arrived);
  if (wanted && !arrived && references_.find(fact.name) == nullptr) note_missed(fact);
  if (!lacking) return first_missed_at_.reset();
  if (!first_missed_at_) first_missed_at_ = fact.captured;
  const Duration length = fact.captured + ledger_.period() - *first_missed_at_;
  if (length > figures_.longest_hole.length)
    figures_.longest_hole = {length, *first_missed_at_ - start_, output_, ledger_.camera()};
}

void Arrivals::note_missed(const Fact& fact) {
  if (const FrameRanges::Range* gap = early_gaps_.find(fact.name)) return count_gap_frames(gap->reason, 1);
  if (!unnamed_.empty() && unnamed_.back().last == FrameName{fact.name.run, fact.name.seq - 1}) {
    unnamed_.back().last = fact.name;
  } else {
    unnamed_.push_back({fact.name, fact.name});
  }
}

void Arrivals::count_gap_frames(GapReason reason, uint64_t frames) {
  figures_.gap_frames[std::string(name_of(reason))] += frames;
}

}  // namespace framealign::checking
