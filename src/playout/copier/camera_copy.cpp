#include "playout/copier/camera_copy.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

constexpr size_t kMostOpenFetches = 4;
constexpr size_t kMostEntriesInFetch = 512;
constexpr Duration kSlice = 2s;  // that one log may be handed ahead of the camera's others
// A sink waits for a camera's other tracks before it begins a file. It is not left to hold more than this meanwhile.
constexpr Duration kLongestLookAhead = 2s;

Loss loss_of(Standing standing) {
  if (standing == Standing::dropped) return Loss::dropped;
  return standing == Standing::expired ? Loss::expired : Loss::lost;
}

// A loss that reaches an open end is one range, since all of it is owed again if its source comes back.
void add_missed(std::vector<MissedRange>& missed, const Lack& lack) {
  const Loss loss = loss_of(lack.standing);
  if (!lack.has_known_end() && !missed.empty() && missed.back().loss == loss &&
      missed.back().entries.limit() == lack.entries.start()) {
    missed.back().entries.end = lack.entries.end;
  } else {
    missed.push_back({lack.entries, loss});
  }
}

}  // namespace

CameraCopy::CameraCopy(std::string camera, CameraRecord record, Context& context)
    : camera_(std::move(camera)), record_(std::move(record)), context_(context) {
  for (const Reel& reel : record_.reels) {
    for (const Span& span : reel.spans) logs_[span.log].written.add(span.entries);
  }
  for (const Lack& lack : record_.lacks) add_log(lack.log);
  for (Log& log : logs_ | std::views::values) log.handed = log.written;
}

void CameraCopy::add_chunk(const ChunkHead& head) {
  Log& log = logs_[head.log];
  log.stock.add_chunk(head, log.handed);
}

void CameraCopy::advance(const Listing& listing, const Period& period, size_t most_bytes) {
  for (Log& log : logs_ | std::views::values) {
    if (log.period.since == period.since && log.period.until == period.until) continue;
    log.period = period;
    log.surely_later.clear();
  }
  if (period.until != ClusterTime::max() && !context_.passes_holes) note_doubts(listing);
  const bool has_begun = std::ranges::any_of(logs_, [](const auto& log) { return !log.second.written.empty(); });
  look_ahead_ = has_begun || context_.passes_holes || !has_listed_its_tracks(listing) ? kLongestLookAhead : 0ns;
  do {
    survey(listing);
  } while (failure_.empty() && context_.bytes_in_sink < most_bytes && hand_on_some());
}

// Any that began with its pictures, which were already running when the recording began.
bool CameraCopy::has_listed_its_tracks(const Listing& listing) const {
  const auto is_old = [&](const auto& run) {
    const auto eras = listing.eras_of_runs.find(run.first);
    return eras != listing.eras_of_runs.end() && !eras->second.empty() &&
           eras->second.front().first.instant + kLongestLookAhead <= listing.heard_through;
  };
  const auto first = listing.runs.lower_bound({camera_});
  const auto end = listing.runs.upper_bound({camera_, UINT64_MAX});
  return first != end && std::all_of(first, end, is_old);
}

// Whatever a source had captured by the end is among the entries that it lists when its `through` passes that.
void CameraCopy::note_doubts(const Listing& listing) {
  const std::set<uint64_t> before = std::exchange(sources_before_the_end_, {});
  for (auto& [name, log] : logs_) {
    for (auto each = listing.runs.lower_bound({name}); each != listing.runs.end() && each->first.camera == name;
         ++each) {
      const auto& [key, run] = *each;
      note_later_end(log, key, listing);
      const auto source = listing.sources.find(run.source);
      if (source == listing.sources.end()) continue;
      if (!source->second.closed && source->second.through < log.period.until)
        sources_before_the_end_.insert(run.source);
      if (before.contains(run.source) || sources_before_the_end_.contains(run.source))
        log.period.doubted[key.run] = run.entries;
    }
    for (const auto& [run, index] : log.surely_later)
      log.period.doubted[run] = std::min(log.period.doubted_in(run), index);
  }
}

void CameraCopy::note_later_end(Log& log, const RunKey& key, const Listing& listing) {
  const auto eras = listing.eras_of_runs.find(key);
  if (eras == listing.eras_of_runs.end()) return;
  if (const auto end = listing.eras.later_end(eras->second, log.period.end, log.period.until_in(key.run))) {
    log.period.later_ends[key.run] = *end;
    log.surely_later.erase(key.run);
  }
}

void CameraCopy::survey(const Listing& listing) {
  pieces_.clear();
  for (auto& [name, log] : logs_) {
    LogSurvey found = survey_log(name, listing, log.period, record_, log.handed, log.stock);
    time_holes(log, found.pieces);
    log.outside = std::move(found.outside);
    log.later = std::move(found.later);
    log.presumed_later = std::move(found.presumed_later);
    log.in_reserve = std::move(found.in_reserve);
    pieces_.insert(pieces_.end(), found.pieces.begin(), found.pieces.end());
  }
}

void CameraCopy::time_holes(Log& log, std::vector<Piece>& pieces) const {
  const MachineTime now = context_.host.now();
  const auto before = std::exchange(log.holes, {});
  for (Piece& piece : pieces) {
    if (piece.standing != Standing::pending && piece.standing != Standing::unavailable) continue;
    const Sighting sighting{piece.entries, piece.time, piece.is_heard};
    const auto known = before.find(piece.entries.start());
    const MachineTime since = known != before.end() && known->second.first == sighting ? known->second.second : now;
    log.holes[piece.entries.start()] = {sighting, since};
    piece.is_stalled = now - since >= context_.patience;
  }
}

std::optional<Position> CameraCopy::start_of(const Piece& piece, const ReelPlan& plan) const {
  if (!piece.is_here()) return std::nullopt;
  const Log& log = logs_.at(*piece.log);
  const Stock& stock = log.stock;
  const std::optional<Position> start = plan.is_picture(piece) && plan.is_behind_a_hole(piece)
                                            ? stock.first_that_may_begin(piece.entries)
                                            : piece.entries.start();
  return start && !log.period.is_over_at(*start, stock.time_of(*start)) ? start : std::nullopt;
}

// One slice of the piece that is furthest behind. Pictures lead, since their sound goes where they went.
bool CameraCopy::hand_on_some() {
  struct Choice {
    ClusterTime rank = ClusterTime::max();
    const Piece* piece = nullptr;
    Position from;
    ClusterTime through;
  } best;
  const ReelPlan plan = this->plan();
  for (const Piece& piece : pieces_) {
    const std::optional<Position> from = start_of(piece, plan);
    if (!from) continue;
    const ClusterTime first = logs_.at(*piece.log).stock.time_of(*from);
    const std::optional<ClusterTime> through = plan.may_go_through(piece, first);
    const ClusterTime rank = plan.is_picture(piece) ? first : first + kSlice;
    if (through && rank < best.rank) best = {rank, &piece, *from, std::min(*through, first + kSlice)};
  }
  if (best.piece != nullptr) hand_on(*best.piece, best.from, best.through, plan);
  return best.piece != nullptr;
}

void CameraCopy::note_bad_chunk(const Log& log, Position position, const std::string& why) {
  if (log.stock.entries().contains(Range::of(position))) {
    failure_ = why;
    return;
  }
  context_.host.count("damaged chunk");
  context_.host.log(Severity::error, why);
}

void CameraCopy::hand_on(const Piece& piece, Position from, ClusterTime through, const ReelPlan& plan) {
  Log& log = logs_.at(*piece.log);
  Handed handed{.log = *piece.log, .source = piece.source, .on_air = piece.on_air};
  handed.opens_run = piece.opens_run && from == piece.entries.start();
  size_t reel = 0;
  for (Position next = from; next != piece.entries.limit() && log.stock.time_of(next) <= through; ++next.index) {
    if (log.period.is_over_at(next, log.stock.time_of(next))) return;
    Result<Entry> entry = log.stock.take(next, context_.store);
    if (!entry) return note_bad_chunk(log, next, entry.error());
    const EntryHeader& header = entry->header;
    if (next == from) reel = plan.reel_for_picture(piece, header);
    if (header.kind == EntryKind::end) {
      if (next == from && (reel == ReelPlan::kNewReel || !plan.is_picture(piece))) reel = 0;
    } else if (!plan.is_picture(piece)) {
      reel = plan.reel_for_sound(piece, header, context_.sink);
    }
    if (reel >= record_.reels.size()) {
      reel = record_.reels.size();
      record_.reels.emplace_back();
    }
    handed.follows_on = plan.follows_on(piece, header, record_.reels[reel]);
    handed.entry = std::move(*entry);
    invariant(!log.handed.contains(Range::of(next)));
    log.handed.add({next.run, handed.opens_run ? 0 : next.index, next.index + 1});
    log.in_sink_since = std::min(log.in_sink_since, handed.entry.header.bundle_time);
    record_.reels[reel].note(handed);
    context_.bytes_in_sink += handed.entry.payload.size();
    context_.sink.take(camera_, reel, handed);
    handed.opens_run = false;
  }
}

std::optional<CameraCopy::Fetch> CameraCopy::next_fetch(size_t most_bytes) {
  if (open_fetches_ >= kMostOpenFetches) return std::nullopt;
  const Piece* earliest = nullptr;
  Range entries;
  for (const Piece& piece : pieces_) {
    if (piece.standing != Standing::held || (earliest != nullptr && earliest->time <= piece.time)) continue;
    RangeSet unasked;
    unasked.add(piece.entries);
    unasked.remove(logs_.at(*piece.log).asked);
    if (!unasked.empty()) std::tie(earliest, entries) = std::pair(&piece, unasked.ranges().front());
  }
  if (earliest == nullptr) return std::nullopt;
  const size_t entry_bytes = std::max<size_t>(earliest->usual_entry_bytes, 1);
  const uint64_t most = std::clamp<size_t>(most_bytes / entry_bytes, 1, kMostEntriesInFetch);
  const bool leaves_more = entries.size() > most;
  if (leaves_more) entries.end = entries.first + most;
  logs_.at(*earliest->log).asked.add(entries);
  ++open_fetches_;
  return Fetch{*earliest->log, entries, entries.size() * entry_bytes, leaves_more};
}

void CameraCopy::take(const Fetch& fetch, std::vector<Entry> entries) {
  Log& log = logs_.at(fetch.log);
  log.asked.remove(fetch.entries);
  --open_fetches_;
  for (Entry& entry : entries) {
    const EntryHeader& header = entry.header;
    if (header.is_placed() && header.bundle_time > log.period.until_in(header.run)) {
      uint64_t& first = log.surely_later.try_emplace(header.run, header.index).first->second;
      first = std::min(first, header.index);
    }
    if (!log.handed.contains(Range::of(entry.header.position()))) log.stock.add(std::move(entry), context_.host.now());
  }
}

std::vector<Chunk> CameraCopy::chunks_to_write(MachineTime came_by) const {
  std::vector<Chunk> all;
  for (const auto& [name, log] : logs_)
    std::ranges::move(log.stock.chunks_to_write(name, log.period, came_by), std::back_inserter(all));
  return all;
}

Sink::Cut CameraCopy::cut(ClusterTime heard_through) {
  Sink::Cut cut{camera_};
  const ReelPlan plan = this->plan();
  for (size_t reel = 0; reel < record_.reels.size(); ++reel) {
    const ClusterTime listed = std::max(heard_through, record_.reels[reel].last_time() - look_ahead_);
    cut.through.push_back(std::min(plan.awaits_nothing_before(reel), listed));
  }
  std::ranges::copy_if(record_.lacks, std::back_inserter(cut.lacks), [this](const Lack& lack) {
    const Log& log = logs_.at(lack.log);
    return is_gone(lack.standing) && lack.time < log.period.earlier_end && log.outside.contains(lack.entries);
  });
  for (const Piece& piece : pieces_) {
    if (piece.is_here() || piece.standing == Standing::held) continue;
    const Lack lack{*piece.log, piece.entries, piece.standing.value_or(Standing::held), piece.time, piece.era};
    // What a working camera has yet to capture is no lack.
    if (lack.has_known_end() || !ReelPlan::is_coming(piece)) cut.lacks.push_back(lack);
  }
  record_.lacks = cut.lacks;
  return cut;
}

bool CameraCopy::note_written(const Sink::Cut& cut) {
  for (const auto& [log, entries] : cut.unplayable) logs_[log].unplayable = entries;
  bool has_more = false;
  for (const Reel& reel : cut.written.value()) {
    for (const Span& span : reel.spans) {
      RangeSet& written = logs_.at(span.log).written;
      has_more = has_more || !written.contains(span.entries);
      written.add(span.entries);
    }
  }
  for (Log& log : logs_ | std::views::values) {
    invariant(log.written.without(log.handed).empty());
    log.stock.remove_chunks_within(log.written, context_.store);
    log.stock.free_memory();
    if (log.written.ranges() == log.handed.ranges()) log.in_sink_since = ClusterTime::max();
  }
  return has_more;
}

ClusterTime CameraCopy::written_through() const {
  ClusterTime time = ClusterTime::max();
  for (const Log& log : logs_ | std::views::values) time = std::min(time, log.in_sink_since);
  const ReelPlan plan = this->plan();
  for (const Piece& piece : pieces_) {
    if (ReelPlan::is_coming(piece) || start_of(piece, plan)) time = std::min(time, piece.time);
  }
  return time;
}

std::vector<Lack> CameraCopy::open_ends(const Listing& listing) const {
  std::vector<Lack> ends;
  for (const Piece* before = nullptr; const Piece& piece : pieces_) {
    const Piece* last = std::exchange(before, &piece);
    if (piece.standing != Standing::pending || piece.entries.end != Stretch::kToEndOfRun) continue;
    const auto run = listing.runs.find({*piece.log, piece.entries.run});
    if (run == listing.runs.end() || run->second.is_still || piece.entries.first == 0) continue;
    const Span* written = record_.span_that_ends_at(*piece.log, piece.entries.start());
    ClusterTime time = written != nullptr ? written->last_time : ClusterTime{};
    if (last != nullptr && last->log == piece.log && last->entries.limit() == piece.entries.start()) time = last->time;
    ends.push_back({*piece.log, piece.entries, Standing::pending, std::max(time, logs_.at(*piece.log).period.since)});
  }
  return ends;
}

bool CameraCopy::is_of_an_earlier_term(const std::string& log, Position limit, const Period& period) const {
  if (period.earlier_end == ClusterTime{}) return false;
  const Span* span = record_.span_that_ends_at(log, limit);
  return span != nullptr && span->last_time - period.earlier_end < period.since - span->last_time;
}

std::map<RunKey, uint64_t> CameraCopy::places_passed_by(const Listing& listing, const Period& period) const {
  std::map<RunKey, uint64_t> places;
  for (const auto& [name, log] : logs_) {
    for (auto each = listing.runs.lower_bound({name}); each != listing.runs.end() && each->first.camera == name;
         ++each) {
      const Position start{each->first.run, 0};
      const std::optional<Range> handed = log.handed.first_from(start);
      if (handed && handed->start() == start && handed->end < each->second.first() &&
          !is_of_an_earlier_term(name, handed->limit(), period))
        places[each->first] = handed->end;
    }
  }
  return places;
}

std::vector<RunKey> CameraCopy::finished_runs(const Listing& listing) const {
  constexpr size_t kRunsLeft = 4;
  std::vector<RunKey> finished;
  for (const auto& [name, log] : logs_) {
    const size_t others = finished.size();
    for (auto each = listing.runs.lower_bound({name}); each != listing.runs.end() && each->first.camera == name;
         ++each) {
      const auto& [key, run] = *each;
      if (log.written.contains({key.run, 0, std::max(run.entries, run.stretches.back().end)})) finished.push_back(key);
    }
    finished.resize(finished.size() - std::min(kRunsLeft, finished.size() - others));
  }
  return finished;
}

size_t CameraCopy::bytes_in_memory() const {
  size_t bytes = 0;
  for (const Log& log : logs_ | std::views::values) bytes += log.stock.bytes_in_memory();
  return bytes;
}

bool CameraCopy::expects_more() const {
  const ReelPlan plan = this->plan();
  return std::ranges::any_of(pieces_,
                             [&](const Piece& each) { return ReelPlan::is_coming(each) || start_of(each, plan); });
}

bool CameraCopy::has_passed_the_end() const {
  return logs_.contains(camera_) && (!logs_.at(camera_).later.empty() || !logs_.at(camera_).presumed_later.empty());
}

bool CameraCopy::is_whole() const { return std::ranges::all_of(pieces_, &Piece::is_gone); }

// Pictures between a hole and the next keyframe are worth waiting for only as long as the hole is.
RangeSet CameraCopy::chunks_for_files(const std::string& name, const ReelPlan& plan) const {
  const Log& log = logs_.at(name);
  RangeSet entries = log.stock.in_chunks();
  for (const RangeSet* others : {&log.written, &log.outside, &log.later}) entries.remove(*others);
  for (const Piece& piece : pieces_) {
    if (!piece.is_here() || *piece.log != name) continue;
    entries.remove(
        {piece.entries.run, piece.entries.first, start_of(piece, plan).value_or(piece.entries.limit()).index});
  }
  return entries;
}

std::vector<WrittenRange> CameraCopy::last_written(ClusterTime since) const {
  constexpr size_t kMostSpans = 4;  // of a log in a reel
  std::vector<WrittenRange> last;
  for (const auto& [name, log] : logs_) {
    if (log.period.since == ClusterTime::max()) continue;  // no term selects it any more, so it has no start to give
    RangeSet spans;
    for (const Reel& reel : record_.reels) {
      size_t count = 0;
      for (const Span& span : reel.spans | std::views::reverse) {
        if (span.log != name) continue;
        if (count == kMostSpans || (count > 0 && span.last_time < since)) break;
        ++count;
        spans.add(span.entries);
      }
    }
    const RangeSet durable = spans.shared_with(log.written);
    for (const Range& entries : durable.ranges()) last.push_back({name, entries, log.period.since});
  }
  return last;
}

std::vector<HeldCamera> CameraCopy::progress(bool wants_later) const {
  const ReelPlan plan = this->plan();
  std::vector<HeldCamera> all;
  for (const auto& [name, log] : logs_) {
    RangeSet kept = log.stock.in_chunks();
    kept.add(log.written);
    kept.add(log.outside);
    kept.add(log.in_reserve);
    if (!wants_later) kept.add(log.later);
    HeldCamera& progress = all.emplace_back(HeldCamera{name, kept.ranges()});
    if (!wants_later) progress.presumed_later = log.presumed_later.ranges();
    for (const Range& range : log.in_reserve.ranges()) progress.resumes_from.push_back(range.start());
    progress.in_chunks = chunks_for_files(name, plan).ranges();
    for (const Lack& lack : record_.lacks) {
      if (lack.log == name && is_gone(lack.standing)) add_missed(progress.missed, lack);
    }
    for (const Range& entries : log.unplayable.ranges()) progress.missed.push_back({entries, Loss::unwritten});
  }
  return all;
}

}  // namespace framealign
