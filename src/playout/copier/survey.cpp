#include "playout/copier/survey.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace framealign {
namespace {

constexpr uint64_t kNoEnd = Stretch::kToEndOfRun;
constexpr Duration kLongestPeriod = 50ms;

std::optional<Range> next_in_run(const RangeSet& set, Position from) {
  const std::optional<Range> range = set.first_from(from);
  return range && range->run == from.run ? range : std::nullopt;
}

// No node lists it and no source promises it, but not every member has just said so.
bool is_only_unproven(const Stretch& stretch) {
  return stretch.hindrance != Hindrance::none && stretch.hindrance != Hindrance::refusal;
}

class Surveyor {
 public:
  Surveyor(const std::string& log, const Listing& listing, const Period& period, const CameraRecord& record,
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
    return listed->reaches_the_start || std::ranges::any_of(listed->stretches, [this](const Stretch& stretch) {
             return stretch.standing == Standing::held && stretch.latest >= period_.since;
           });
  }

  void wake(RunId run) {
    bool leads_to_a_hole = false;
    for (auto found = runs_.find(run); found != runs_.end() && awake_.insert(found->first).second;) {
      const ListedRun* listed = found->second;
      if (listed == nullptr) return;
      if (const std::optional<uint64_t> hole = leads_to_a_hole ? kNoEnd : last_hole_before_the_period(*listed)) {
        holes_before_the_period_[found->first] = *hole;
        leads_to_a_hole = true;
      }
      found = listed->first() == 0 ? runs_.find(listed->follows.run) : runs_.end();
    }
  }

  // Where it begins. It may yet be filled, and may reach into the period.
  std::optional<uint64_t> last_hole_before_the_period(const ListedRun& listed) const {
    for (const Stretch& stretch : listed.stretches | std::views::reverse) {
      if (stretch.standing != Standing::held && !is_gone(stretch.standing) && stretch.earliest < period_.since)
        return stretch.first;
    }
    return std::nullopt;
  }

  // A hole between these frames and the period may have a later keyframe to begin at. They stay on the nodes until
  // that shows, since a file that began with them would never be given the frames up to that keyframe.
  bool may_prove_needless(const Piece& piece, const ListedRun* listed) const {
    const RunId run = piece.entries.run;
    const auto hole = holes_before_the_period_.find(run);
    if (listed == nullptr || piece.standing != Standing::held || hole == holes_before_the_period_.end()) return false;
    const Stretch* held = listed->stretch_at(piece.entries.first);
    return held != nullptr && held->latest < period_.since &&
           held->end <= std::min(hole->second, listed->first_within) && !handed_.contains(Range::of({run, 0}));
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

  // The next piece from `at` on, unless there is none. It gives only its entries, its standing and its own time.
  std::optional<Piece> next_piece(Position at, std::span<const Stretch>& stretches) const {
    const Range none{at.run, kNoEnd, kNoEnd};
    while (at.index != kNoEnd) {
      while (!stretches.empty() && stretches.front().end <= at.index) stretches = stretches.subspan(1);
      const Range done = next_in_run(handed_, at).value_or(none);
      const Range here = next_in_run(stock_.entries(), at).value_or(none);
      const uint64_t next = std::min({done.first, here.first, stretches.empty() ? kNoEnd : stretches.front().first});
      if (done.first == at.index || next > at.index) {
        at.index = done.first == at.index ? done.end : next;
        continue;
      }
      if (here.first == at.index) return Piece{&log_, here, std::nullopt, stock_.time_of(at)};
      const Span* before = record_.span_that_ends_at(log_, at);
      Piece piece{&log_,
                  {at.run, at.index, std::min({done.first, here.first, stretches.front().end})},
                  stretches.front().standing,
                  std::max(stretches.front().earliest, before != nullptr ? before->last_time : ClusterTime{})};
      if (is_only_unproven(stretches.front())) recall_loss(piece);
      if (is_a_crashed_runs_known_end(piece)) piece.standing = Standing::lost;
      return piece;
    }
    return std::nullopt;
  }

  // A member that falls silent, or has yet to be asked again, is no sign that what it lacked has come back.
  void recall_loss(Piece& piece) const {
    for (const Lack& lack : record_.lacks) {
      const Range& gone = lack.entries;
      if (!is_gone(lack.standing) || lack.log != log_ || gone.run != piece.entries.run ||
          gone.end <= piece.entries.first)
        continue;
      const bool covers_its_start = gone.first <= piece.entries.first;
      piece.entries.end = std::min(piece.entries.end, covers_its_start ? gone.end : gone.first);
      if (covers_its_start) piece.standing = lack.standing;
    }
  }

  // The nodes had nothing more of it before their rings came round, so they have overwritten nothing since.
  bool is_a_crashed_runs_known_end(const Piece& piece) const {
    return piece.standing == Standing::expired && piece.entries.end == kNoEnd &&
           std::ranges::any_of(record_.lacks, [&](const Lack& lack) {
             return lack.standing == Standing::lost && lack.entries == piece.entries && lack.log == log_;
           });
  }

  void describe(Piece& piece, const ListedRun& listed) const {
    const std::optional<Range> done = next_in_run(handed_, {piece.entries.run, 0});
    piece.opens_run = piece.entries.first <= listed.first() && (!done || done->first > piece.entries.first);
    piece.follows = piece.entries.first == 0 ? listed.follows : Position{};
    piece.awaits_its_manifest = listed.awaits_its_manifest;
    piece.on_air = listed.on_air;
    piece.usual_entry_bytes = listed.usual_entry_bytes;
    const auto source = listing_.sources.find(piece.source = listed.source);
    piece.is_heard = source != listing_.sources.end() && source->second.heard;
  }

  uint32_t era_of(const Piece& piece) const {
    if (piece.is_here()) return 0;
    const auto listed = listing_.eras_of_runs.find({log_, piece.entries.run});
    if (listed == listing_.eras_of_runs.end()) {
      const auto known = std::ranges::find(record_.lacks, piece.entries, &Lack::entries);
      return known == record_.lacks.end() ? 0 : known->era;
    }
    uint32_t era = 0;
    for (const RunEra& each : listed->second) {
      if (era == 0 || each.first.instant <= piece.time) era = each.era;
    }
    return era;
  }

  // Frames that are known to be lost must not pass for those that may never have existed.
  static void end_loss_at_known_end(Piece& piece, const ListedRun* listed) {
    if (piece.standing == Standing::lost && listed != nullptr && piece.entries.first < listed->entries)
      piece.entries.end = std::min(piece.entries.end, listed->entries);
  }

  // Says whether what is left of the piece is beyond reach, and in the folder that this one goes on from.
  bool part_where_another_folder_ends(Piece& piece) const {
    const auto others = period_.in_other_folders.find(log_);
    if (others == period_.in_other_folders.end() || !(piece.is_gone() || piece.standing == Standing::unavailable))
      return false;
    const std::optional<Range> written = next_in_run(others->second, piece.entries.start());
    if (!written) return false;
    const bool has_its_start = written->first == piece.entries.first;
    piece.entries.end = std::min(piece.entries.end, has_its_start ? written->end : written->first);
    return has_its_start;
  }

  void walk(RunId run, const ListedRun* listed, std::span<const Stretch> stretches) {
    const bool is_awake = awake_.contains(run);
    ClusterTime reached = is_awake ? ClusterTime{} : period_.since;
    Position at{run, 0};
    while (std::optional<Piece> piece = next_piece(at, stretches)) {
      if (!piece->is_here()) piece->time = std::max(piece->time, reached);
      if (piece->time > period_.until_in(run) && piece->standing == Standing::held)
        piece->entries.end = std::clamp(period_.doubted_in(run), piece->entries.first, piece->entries.end);
      if (period_.is_over_at(piece->entries.start(), piece->time)) {
        RangeSet& later = is_only_presumed(*piece, listed, reached) ? survey_.presumed_later : survey_.later;
        return later.add({run, piece->entries.first, kNoEnd});
      }
      end_loss_at_known_end(*piece, listed);
      const bool is_in_another_folder = part_where_another_folder_ends(*piece);
      at = piece->entries.limit();
      reached = piece->is_here() ? stock_.time_of({run, at.index - 1}) : piece->time;
      if (may_prove_needless(*piece, listed)) {
        survey_.in_reserve.add(piece->entries);
        continue;
      }
      if (listed != nullptr) describe(*piece, *listed);
      piece->era = era_of(*piece);
      if (is_in_another_folder || is_outside(*piece, stretches, is_awake)) {
        survey_.outside.add(piece->entries);
      } else {
        survey_.pieces.push_back(*piece);
      }
    }
    // Frames of doubtful time may have been taken beyond the listing's end, so that no piece shows where that is.
    if (listed != nullptr && listed->stretches.back().end < listed->entries)
      survey_.later.add({run, std::max(at.index, listed->stretches.back().end), kNoEnd});
  }

  // `stretches` begin with the piece's own.
  bool is_outside(const Piece& piece, std::span<const Stretch> stretches, bool is_awake) const {
    if (piece.is_here()) return false;
    if (stretches.front().latest < period_.since && (!is_awake || piece.is_gone())) return true;
    // What is gone is dated by the frame before it.
    return piece.is_gone() ? period_.has_break_over(piece.time + kLongestPeriod, stretches.front().latest, piece.era)
                           : period_.has_break_over(piece.time, stretches.back().latest, piece.era);
  }

  bool is_only_presumed(const Piece& later, const ListedRun* listed, ClusterTime reached) const {
    const Span* before = record_.span_that_ends_at(log_, later.entries.start());
    return later.standing == Standing::pending && listed != nullptr && later.entries.first >= listed->entries &&
           std::max(reached, before != nullptr ? before->last_time : reached) <= period_.until_in(later.entries.run);
  }

  const std::string& log_;
  const Listing& listing_;
  const Period& period_;
  const CameraRecord& record_;
  const RangeSet& handed_;
  const Stock& stock_;
  std::map<RunId, const ListedRun*> runs_;
  std::set<RunId> awake_;
  std::map<RunId, uint64_t> holes_before_the_period_;  // of those runs; kNoEnd if it is in a run that follows
  LogSurvey survey_;
};

}  // namespace

LogSurvey survey_log(const std::string& log, const Listing& listing, const Period& period, const CameraRecord& record,
                     const RangeSet& handed, const Stock& stock) {
  return Surveyor(log, listing, period, record, handed, stock).run();
}

}  // namespace framealign
