#include "playout/copier/copier.h"

#include <algorithm>
#include <ranges>

#include "base/core/track_name.h"

namespace framealign {
namespace {

constexpr Duration kTick = 200ms;
// The tracks of a camera wait a little for each other, and should not cost a write for that.
constexpr Duration kLongestWaitInMemory = 10s;
constexpr Duration kRetryAfter = 10s;
constexpr Duration kLookPastTheEnd =
    2s;  // a camera's next picture shows sooner than any source can that it has no more
constexpr Duration kLongestBlindWait = 5s;  // for members that may only be slow
constexpr size_t kMostBytesAsked = size_t{64} << 20;
constexpr size_t kMostBytesHeld = size_t{256} << 20;
constexpr size_t kLeastFetchBytes = size_t{256} << 10;
constexpr size_t kMostFetchBytes = size_t{4} << 20;

// An end may have been read from an era that was about to end. Earlier frames that were still in their encoders then
// get times in the next one.
ClusterTime past_the_jumps(const View& view, ClusterTime end) {
  constexpr Duration kLongestInAnEncoder = 10s;
  for (const Skip& skip : view.skips) {
    const Duration length = skip.measured ? skip.length : std::max(skip.length, skip.longest);
    if (end < skip.to && end > skip.to - length - kLongestInAnEncoder) end = std::max(end + skip.length, skip.to);
  }
  return end;
}

// Only silence puts the rest of some run after the end, and its encoder has not said that it holds nothing.
bool may_have_stalled(const CameraCopy& copy, const Listing& listing) {
  return std::ranges::any_of(copy.progress(false), [&](const HeldCamera& log) {
    return std::ranges::any_of(log.presumed_later, [&](const Range& rest) {
      const auto run = listing.runs.find({log.name, rest.run});
      return run != listing.runs.end() && !run->second.is_still;
    });
  });
}

}  // namespace

Copier::Copier(Host& host, LedgerReader& reader, HoldKeeper* keeper, ChunkStore& store, Sink& sink,
               CopierOptions options)
    : reader_(reader),
      keeper_(keeper),
      scope_({}, std::move(options.sound), options.in_other_folders),
      context_{host, store, sink, options.patience, options.is_one_off},
      settled_through_(options.settled_through),
      passed_over_(std::move(options.passed_over)),
      seen_through_(options.seen_through),
      last_saw_(host.now()),
      ticker_(host, kTick, [this] { tick(); }) {
  set_terms(std::move(options.terms));
}

void Copier::set_terms(std::vector<Term> terms) {
  invariant(!terms.empty());
  scope_.set_terms(std::move(terms));
  for (auto& [name, camera] : cameras_) camera.period = scope_.period_of(name);
  starts_.clear();
  ask_query();
}

void Copier::end_at(ClusterTime end, uint32_t era) {
  asked_end_ = {era, end};
  is_pausing_ = false;
  move_end_to(carried_end_ = past_the_jumps(reader_.view(), end));
}

// Guessed and overlapping jumps can add up to far too much. An end that has passed cannot be later than now.
void Copier::carry_end_over_jumps() {
  if (const ClusterTime end = past_the_jumps(reader_.view(), asked_end_.time); end > carried_end_)
    move_end_to(carried_end_ = end);
  const std::optional<ClockReading> now = reader_.now();
  if (!now || has_missed_a_jump()) return;
  if (const ClusterTime latest = std::max(now->latest(), asked_end_.time); end_ > latest) move_end_to(latest);
}

void Copier::move_end_to(ClusterTime end) {
  scope_.end_at(end_ = end, end_occasion());
  for (auto& [name, camera] : cameras_) camera.period = scope_.period_of(name);
  outlook_ = Outlook::copying;
  if (query_end_ != ClusterTime::max()) ask_query();
}

void Copier::pause_at(ClusterTime end, uint32_t era) {
  end_at(end, era);
  is_pausing_ = true;
}

void Copier::ask_query() {
  LedgerQuery query = scope_.query();
  query.starts = starts_;
  query.places = places_;
  has_new_places_ = false;
  // A query with an end does not show that a run has been silent since before it.
  query_end_ = awaits_encoders_ ? ClusterTime::max() : latest_end_of_runs();
  query.to = query_end_ != ClusterTime::max() ? query_end_ + kLookPastTheEnd : query_end_;
  outlook_ = Outlook::copying;
  reader_.list(std::move(query));
}

ClusterTime Copier::latest_end_of_runs() const {
  ClusterTime end = scope_.end();
  for (const std::vector<RunEra>& eras : reader_.listing().eras_of_runs | std::views::values)
    end = reader_.listing().eras.later_end(eras, end_occasion(), end).value_or(end);
  return end;
}

// A log whose period is not the query's is asked for again.
bool Copier::is_listed() {
  if (!reader_.listing().ready) return false;
  const ClusterTime start = scope_.start();
  bool is_outdated = query_end_ != ClusterTime::max() && (awaits_encoders_ || latest_end_of_runs() > query_end_);
  const auto start_at = [&](const std::string& log, ClusterTime since) {
    is_outdated |= since != start && std::exchange(starts_[log], since) != since;
  };
  const bool has_more_machines = scope_.note_machines(reader_.listing());
  if (scope_.reach_back(reader_.listing()) || has_more_machines) {
    for (auto& [name, camera] : cameras_) camera.period = scope_.period_of(name);
  }
  for (const RunKey& key : reader_.listing().eras_of_runs | std::views::keys) {
    if (const std::optional<ClusterTime> earlier = scope_.earlier_start_of(key.camera)) start_at(key.camera, *earlier);
  }
  for (const RunKey& key : reader_.listing().runs | std::views::keys) {
    const std::optional<std::string>& camera = scope_.camera_of(key.camera);
    if (!camera) continue;
    take_up(*camera);
    start_at(key.camera, cameras_.at(*camera).period.since);
  }
  for (const Camera& camera : cameras_ | std::views::values) note_places(camera);
  is_outdated |= has_new_places_;
  if (is_outdated) ask_query();
  return !is_outdated;
}

void Copier::take_up(const std::string& camera) {
  const auto [entry, is_new] = cameras_.try_emplace(camera);
  if (is_new) entry->second.period = scope_.period_of(camera);
}

void Copier::restate_occasions(const ClockReading& now) {
  const EraMap& eras = reader_.listing().eras;
  scope_.restate_starts(eras, now.era);
  Occasion end = eras.for_others(end_occasion(), now.era);
  // If every clock that knew the end's era has restarted, only the time of day tells where it lies in this one.
  if (end.era != 0 && end.era != now.era && reader_.listing().ready && !eras.lead(end.era, now.era))
    end = {now.era, std::min(Calendar(reader_.view(), &eras).time_in(now.era, end.time, end.era), now.latest())};
  if (end.time > asked_end_.time) asked_end_ = end;
}

void Copier::tick() {
  if (keeper_ != nullptr) keeper_->maintain(reader_.view());
  if (const std::optional<ClockReading> now = reader_.now()) restate_occasions(*now);
  carry_end_over_jumps();
  if (!reader_.listing().ready || reader_.listing().heard_through != ClusterTime{}) last_saw_ = context_.host.now();
  if (!is_listed()) return;
  look();
  for (auto& camera : cameras_) enqueue(camera);
  fetch_more();
}

void Copier::look() {
  const auto is_due = [now = context_.host.now()](const Cameras::value_type& camera) {
    return !camera.second.copy && camera.second.retry_at <= now;
  };
  if (!knows_its_chunks_ || (!unread_chunks_.empty() && std::ranges::any_of(cameras_, is_due))) find_chunks();
  const std::map<RunKey, ListedRun>& runs = reader_.listing().runs;
  for (auto& camera : cameras_) {
    if (is_due(camera)) open(camera);
  }
  for (const RunKey& key : runs | std::views::keys) {
    const std::optional<std::string>& camera = scope_.camera_of(key.camera);
    if (camera && cameras_.at(*camera).copy) cameras_.at(*camera).copy->add_log(key.camera);
  }
  for (auto& camera : cameras_) advance(camera);
  scope_.note_untraced_takes(reader_.listing(), seen_through_);
  if (failures().empty()) seen_through_ = std::max(seen_through_, reader_.listing().heard_through);
  outlook_ = judge();
}

void Copier::find_chunks() {
  knows_its_chunks_ = true;
  unclaimed_chunks_.clear();
  unread_chunks_.clear();
  const Result<std::vector<std::string>> names = context_.store.names();
  if (!names) unread_chunks_[""] = names.error();
  for (const std::string& name : names.value_or(std::vector<std::string>())) find_chunk(name);
}

void Copier::find_chunk(const std::string& name) {
  const Result<std::vector<std::byte>> start = context_.store.read(name, kMostChunkHeadBytes);
  if (!start) {
    unread_chunks_[name] = start.error();
    return;
  }
  Result<ChunkHead> head = decode_chunk_head(*start);
  if (head && head->file_name() != name) head = failure("it has another chunk's frames");
  if (!head) {
    context_.store.set_aside(name);
    context_.host.log(Severity::error, damaged_chunk_text(name, head.error()));
  } else if (const std::optional<std::string>& camera = scope_.camera_of(head->log)) {
    take_up(*camera);
    if (!cameras_.at(*camera).copy) unclaimed_chunks_.emplace(*camera, std::move(*head));
  }
}

// The nodes may have let a chunk's frames go, so a camera that went on without it would call them expired.
Result<> Copier::check_chunks_of(const std::string& camera) const {
  for (const auto& [name, why] : unread_chunks_) {
    for (const std::string& log : scope_.logs_of(camera)) {
      if (name.empty() || name.starts_with(ChunkHead::prefix_of_files(log))) return tl::unexpected(why);
    }
  }
  return {};
}

void Copier::open(Cameras::value_type& camera) {
  auto& [name, state] = camera;
  Result<CameraRecord> record = check_chunks_of(name).and_then([&] { return context_.sink.open(camera.first); });
  if (!record) return fail(camera, record.error());
  state.copy = std::make_shared<CameraCopy>(name, std::move(*record), context_);
  while (const auto chunk = unclaimed_chunks_.extract(name)) state.copy->add_chunk(chunk.mapped());
}

void Copier::close(Camera& camera) {
  knows_its_chunks_ = knows_its_chunks_ && !camera.copy;
  camera.copy.reset();
}

// The nodes keep its frames meanwhile, since the hold lacks them.
void Copier::fail(Cameras::value_type& camera, const std::string& why) {
  Camera& state = camera.second;
  if (std::exchange(state.failure, why) != why)
    context_.host.log(Severity::error, fmt::format("{} cannot be written, and is tried again: {}", camera.first, why));
  close(state);
  state.retry_at = context_.host.now() + kRetryAfter;
}

void Copier::advance(Cameras::value_type& camera) {
  Camera& state = camera.second;
  if (!state.copy) return;
  note_places(state);
  if (!has_new_places_) state.copy->advance(reader_.listing(), state.period, kMostBytesHeld);
  if (const std::string why = state.copy->failure(); !why.empty()) fail(camera, why);
}

// A file that has begun must be given all that follows, though the listing has found a later start.
void Copier::note_places(const Camera& camera) {
  if (!camera.copy) return;
  for (const auto& place : camera.copy->places_passed_by(reader_.listing(), camera.period))
    has_new_places_ |= places_.insert(place).second;
}

void Copier::enqueue(Cameras::value_type& camera) {
  if (!std::exchange(camera.second.is_queued, true)) queue_.push_back(&camera);
}

void Copier::fetch_more() {
  while (!queue_.empty() && bytes_asked_ < kMostBytesAsked && !is_full()) {
    Cameras::value_type& camera = *queue_.front();
    queue_.pop_front();
    camera.second.is_queued = false;
    advance(camera);
    const size_t share = std::clamp(kMostBytesAsked / cameras_.size(), kLeastFetchBytes, kMostFetchBytes);
    const auto fetch = camera.second.copy ? camera.second.copy->next_fetch(share) : std::nullopt;
    if (!fetch) continue;
    enqueue(camera);
    bytes_asked_ += fetch->bytes;
    const auto on_fetched = [this, &camera, asked = *fetch,
                             copy = std::weak_ptr(camera.second.copy)](std::vector<Entry> entries) {
      bytes_asked_ -= asked.bytes;
      entries_fetched_ += entries.size();
      for (const Entry& entry : entries) bytes_since_checkpoint_ += entry.payload.size();
      // At the present, and after a failure, the next fetch waits for the tick.
      if (asked.leaves_more && entries.size() == asked.entries.size()) enqueue(camera);
      if (const auto same = copy.lock()) same->take(asked, std::move(entries));
      if (reader_.listing().ready) fetch_more();
    };
    reader_.fetch(fetch->log, fetch->entries, lifetime_.guard(on_fetched));
  }
}

bool Copier::is_full() const { return std::max(bytes_since_checkpoint_, context_.bytes_in_sink) >= kMostBytesHeld; }

Result<> Copier::checkpoint(bool last) {
  const bool can_look = is_listed();
  if (can_look) look();
  const ClusterTime now = reader_.now().value_or(ClockReading{}).estimate;
  const ClusterTime heard_through = std::min(reader_.listing().heard_through, now);
  std::vector<Sink::Cut> cuts;
  for (const Camera& camera : cameras_ | std::views::values) {
    if (camera.copy) cuts.push_back(camera.copy->cut(heard_through));
  }
  if (auto written = context_.sink.write(cuts, last); !written) return written;
  context_.bytes_in_sink = 0;
  ClusterTime through = std::min(heard_through, scope_.end());
  for (const Sink::Cut& cut : cuts) {
    note_outcome(cut);
    if (const auto& copy = cameras_.at(cut.camera).copy) through = std::min(through, copy->written_through());
  }
  if (auto written = write_chunks(last); !written) return written;
  for (Camera& camera : cameras_ | std::views::values) {
    if (!camera.copy) continue;
    camera.progress =
        camera.copy->progress(has_missed_a_jump() || (is_pausing_ && camera.period.until == scope_.end()));
    camera.written = camera.copy->last_written(settled_through_);
  }
  if (can_look) outlook_ = judge();
  if (can_look && failures().empty()) note_written_through(through, cuts);
  // Before its first listing it knows less than the nodes do, unless they know nothing.
  if (keeper_ != nullptr && (knows_its_chunks_ || can_look || !keeper_->earlier_word())) {
    Hold word = hold();
    if (last && outlook_ == Outlook::whole && !is_pausing_) word.state = HoldState::complete;
    keeper_->publish(std::move(word));
  }
  return {};
}

void Copier::note_outcome(const Sink::Cut& cut) {
  auto& camera = *cameras_.find(cut.camera);
  if (!cut.written) return cut.is_mended ? close(camera.second) : fail(camera, cut.written.error());
  if (camera.second.copy->note_written(cut)) camera.second.failure.clear();
  for (const RunKey& run : camera.second.copy->finished_runs(reader_.listing())) reader_.drop(run);
}

Result<> Copier::write_chunks(bool last) {
  const auto bytes_in_memory = [this] {
    size_t bytes = 0;
    for (const Camera& camera : cameras_ | std::views::values)
      bytes += camera.copy ? camera.copy->bytes_in_memory() : 0;
    return bytes;
  };
  if (last && context_.passes_holes) return {};
  const bool keeps_all = last || bytes_in_memory() > kMostBytesHeld / 2;
  const MachineTime came_by = keeps_all ? MachineTime::max() : context_.host.now() - kLongestWaitInMemory;
  std::vector<Chunk> chunks;
  std::vector<CameraCopy*> owners;
  for (const Camera& camera : cameras_ | std::views::values) {
    if (camera.copy) std::ranges::move(camera.copy->chunks_to_write(came_by), std::back_inserter(chunks));
    owners.resize(chunks.size(), camera.copy.get());
  }
  if (auto written = chunks.empty() ? Result<>() : context_.store.write(chunks); !written) return written;
  for (size_t each = 0; each < chunks.size(); ++each) owners[each]->add_chunk(chunks[each].head);
  bytes_since_checkpoint_ = std::min(bytes_in_memory(), kMostBytesHeld / 2);
  return {};
}

// Until its own clock has followed, it cannot tell which frames of the new era are from before its end.
bool Copier::has_missed_a_jump() const {
  const std::optional<ClockReading> now = reader_.now();
  return now && (reader_.view().era > now->era || reader_.listing().heard_through > now->latest());
}

Copier::Outlook Copier::judge() const {
  const Listing& listing = reader_.listing();
  const ClusterTime end = scope_.end();
  const std::optional<ClockReading> now = reader_.now();
  if (!now || now->estimate < end || has_missed_a_jump()) return Outlook::copying;
  // With many members silent, nothing is known of any source, however long it waits.
  const bool is_blind = listing.heard_through == ClusterTime{} && context_.host.now() - last_saw_ > kLongestBlindWait;
  bool is_whole = listing.through >= end && (!awaits_encoders_ || cameras_that_may_bring_more().empty());
  for (const Camera& camera : cameras_ | std::views::values) {
    if (camera.copy ? camera.copy->expects_more() : camera.failure.empty()) return Outlook::copying;
    is_whole = is_whole && camera.copy && camera.copy->is_whole();
  }
  const auto has_passed_the_end = [this](const std::string& name) {
    const auto camera = cameras_.find(name);
    return camera != cameras_.end() && camera->second.copy && camera->second.copy->has_passed_the_end();
  };
  // A clip is wanted at once, so it does not wait to hear of a track that has only just begun.
  const bool is_enough =
      context_.passes_holes && std::ranges::all_of(scope_.terms(), has_passed_the_end, &Term::cameras);
  if (listing.heard_through < end && !is_blind && !is_enough) return Outlook::copying;
  return is_whole ? Outlook::whole : Outlook::has_what_answers;
}

std::set<std::string> Copier::cameras_that_may_bring_more() const {
  std::set<std::string> cameras;
  for (const ExpectedFrames& frames : reader_.listing().expected) {
    for (const std::string& camera : {frames.camera, camera_of(frames.camera)}) {
      const Period period = scope_.period_of(camera);
      if (frames.from < period.until && frames.to >= period.since) cameras.insert(camera_of(camera));
    }
  }
  for (const auto& [name, camera] : cameras_) {
    if (awaits_encoders_ && camera.copy && may_have_stalled(*camera.copy, reader_.listing())) cameras.insert(name);
  }
  return cameras;
}

std::vector<std::string> Copier::failures() const {
  std::vector<std::string> all;
  for (const Camera& camera : cameras_ | std::views::values) {
    if (!camera.failure.empty()) all.push_back(camera.failure);
  }
  return all;
}

bool Copier::has_only_failures() const { return !cameras_.empty() && failures().size() == cameras_.size(); }

}  // namespace framealign
