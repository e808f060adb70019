#include "playout/copier/survey.h"

#include <algorithm>
#include <set>

namespace framealign {
namespace {

constexpr uint64_t kNoEnd = Stretch::kToEndOfRun;

std::optional<Range> next_in_run(const RangeSet& set, Position from) {
  const std::optional<Range> range = set.first_from(from);
  return range && range->run == from.run ? range : std::nullopt;
}

class Surveyor {
 public:
  Surveyor(const std::string& log, const Listing& listing, Period period, const CameraRecord& record,
           const RangeSet& handed, const Stock& stock)
      : log_(log), listing_(listing), period_(period), record_(record), handed_(handed), stock_(stock) {}

  LogSurvey run() && {
    for (auto each = listing_.runs.lower_bound({log_}); each != listing_.runs.end() && each->first.camera == log_;
         ++each) {
      runs_[each->first.run] = &each->second;
    }
    for (const Range& range : stock_.entries().ranges()) runs_.try_emplace(range.run);
    for (const Lack& lack : record_.lacks) {
      if (lack.log == log_) runs_.try_emplace(lack.entries.run);
    }
    for (const auto& [run, listed] : runs_) {
      if (reaches_the_period(run, listed)) wake(run);
    }
    for (const auto& [run, listed] : runs_) {
      if (listed == nullptr) {
        walk(run, nullptr, remembered_stretches(run));
      } else if (was_passed(run, *listed)) {
        survey_.outside.add({run, 0, kNoEnd});
      } else {
        survey_.outside.add({run, 0, listed->first()});
        walk(run, listed, listed->stretches);
      }
    }
    return std::move(survey_);
  }

 private:
  // A camera whose last frame is from before the period has stopped, or shows a still. Only its next frame tells
  // which, so the frames back to its keyframe are left alone until then.
  bool reaches_the_period(RunId run, const ListedRun* listed) const {
    if (listed == nullptr || next_in_run(handed_, {run}) || next_in_run(stock_.entries(), {run})) return true;
    return std::ranges::any_of(listed->stretches, [this](const Stretch& stretch) {
      return stretch.standing == Standing::held && stretch.latest >= period_.since;
    });
  }

  void wake(RunId run) {
    for (auto found = runs_.find(run); found != runs_.end() && awake_.insert(found->first).second;) {
      found = found->second == nullptr ? runs_.end() : runs_.find(found->second->follows.run);
    }
  }

  bool was_passed(RunId run, const ListedRun& listed) const {
    return listed.on_air && std::ranges::any_of(record_.passed, [&](const PassedRuns& passed) {
             return passed.log == log_ && run < passed.before && listed.stretches.front().earliest <= passed.until;
           });
  }

  // The nodes forget a run in the end, and what the recording lacks of it must not be forgotten with it.
  std::vector<Stretch> remembered_stretches(RunId run) const {
    const bool all_answer = listing_.silent_members.empty();
    std::vector<Stretch> stretches;
    for (const Lack& lack : record_.lacks) {
      if (lack.log != log_ || lack.entries.run != run) continue;
      if (!is_gone(lack.standing) && !lack.has_known_end() && all_answer) continue;
      const Standing now = all_answer && lack.time <= listing_.horizon ? Standing::expired : Standing::unavailable;
      stretches.push_back(
          {lack.entries.first, lack.entries.end, is_gone(lack.standing) ? lack.standing : now, lack.time});
    }
    return stretches;
  }

  const Span* span_that_ends_at(Position position) const {
    for (const Reel& reel : record_.reels) {
      const auto found = std::find_if(reel.spans.rbegin(), reel.spans.rend(), [&](const Span& span) {
        return span.entries.limit() == position && span.log == log_;
      });
      if (found != reel.spans.rend()) return &*found;
    }
    return nullptr;
  }

  void walk(RunId run, const ListedRun* listed, std::span<const Stretch> stretches) {
    const bool is_awake = awake_.contains(run);
    Piece piece{.log = &log_, .time = is_awake ? ClusterTime{} : period_.since};
    if (listed != nullptr) {
      piece.usual_entry_bytes = listed->usual_entry_bytes;
      const auto source = listing_.sources.find(piece.source = listed->source);
      piece.is_heard = source != listing_.sources.end() && source->second.heard;
    }
    bool has_handed_any = false;
    for (Position at{run, 0}; at.index != kNoEnd;) {
      while (!stretches.empty() && stretches.front().end <= at.index) stretches = stretches.subspan(1);
      const Range none{run, kNoEnd, kNoEnd};
      const Range done = next_in_run(handed_, at).value_or(none);
      const Range here = next_in_run(stock_.entries(), at).value_or(none);
      const uint64_t next = std::min({done.first, here.first, stretches.empty() ? kNoEnd : stretches.front().first});
      if (done.first == at.index || next > at.index) {
        has_handed_any = has_handed_any || done.first == at.index;
        at.index = done.first == at.index ? done.end : next;
        continue;
      }
      const bool is_here = here.first == at.index;
      if (is_here) {
        piece.entries = here;
        piece.standing.reset();
        piece.time = stock_.time_of(at);
      } else {
        const Span* before = span_that_ends_at(at);
        piece.entries = {run, at.index, std::min({done.first, here.first, stretches.front().end})};
        piece.standing = stretches.front().standing;
        piece.time = std::max({piece.time, stretches.front().earliest, before ? before->last_time : ClusterTime{}});
      }
      piece.opens_run = listed != nullptr && at.index <= listed->first() && !has_handed_any;
      piece.follows = listed != nullptr && at.index == 0 ? listed->follows : Position{};
      if (piece.time > period_.until) return survey_.outside.add({run, at.index, kNoEnd});
      if (!is_here && stretches.front().latest < period_.since && (!is_awake || piece.is_gone())) {
        survey_.outside.add(piece.entries);
      } else {
        survey_.pieces.push_back(piece);
      }
      at = piece.entries.limit();
      if (is_here) piece.time = stock_.time_of({run, at.index - 1});
    }
  }

  const std::string& log_;
  const Listing& listing_;
  Period period_;
  const CameraRecord& record_;
  const RangeSet& handed_;
  const Stock& stock_;
  std::map<RunId, const ListedRun*> runs_;
  std::set<RunId> awake_;
  LogSurvey survey_;
};

}  // namespace

LogSurvey survey_log(const std::string& log, const Listing& listing, Period period, const CameraRecord& record,
                     const RangeSet& handed, const Stock& stock) {
  return Surveyor(log, listing, period, record, handed, stock).run();
}

}  // namespace framealign
