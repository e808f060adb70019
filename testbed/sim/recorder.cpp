#include "testbed/sim/recorder.h"

#include <ranges>
#include <set>

#include "base/wire/manifest.h"
#include "testbed/scenario/text_number.h"
#include "time/clock/time_of_day.h"

namespace framealign::sim {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kCheckpointInterval = 1s;
constexpr Duration kEdgeDoubt = 100ms;  // a recorder's clock is coarse

uint32_t camera_number_of(const std::string& log) {
  return number_from<uint32_t>(split_at(camera_of_log(log), '-').second).value_or(UINT32_MAX);
}

}  // namespace

// A chunk may outlast a crash after its frames were written, and is then no second copy.
std::vector<PlainRule::Kept> RecordingState::frames() {
  std::vector<PlainRule::Kept> kept;
  std::map<std::string, RangeSet> seen;
  const auto add = [&](const std::string& log, const Entry& entry) {
    seen[log].add(Range::of(entry.header.position()));
    if (entry.header.kind != EntryKind::end) kept.push_back({camera_number_of(log), hash_of(entry.payload.view())});
  };
  for (const auto& [log, file] : folder.files()) {
    for (const MemoryFolder::Frame& frame : file) add(log, frame.handed.entry);
  }
  for (const std::vector<std::byte>& bytes : folder.chunks() | std::views::values) {
    const Chunk chunk = decode_chunk(bytes).value();
    for (const Entry& entry : chunk.entries) {
      if (!seen[chunk.head.log].contains(Range::of(entry.header.position()))) add(chunk.head.log, entry);
    }
  }
  return kept;
}

Recorder::Recorder(Host& host, const Plan& plan, const RecordingPlan& planned, RecordingState& state, Options options)
    : host_(host),
      plan_(plan),
      planned_(planned),
      state_(state),
      options_(std::move(options)),
      ticker_(host, kTick, [this] { tick(); }) {
  if (state.is_whole) return;
  if (state.hold == 0) state.hold = host.random() | 1;
  reader_ = LedgerReader::open(host, {.name = planned.name, .nodes = options_.nodes}, [] {}).value();
  keeper_.emplace(host, state.hold, planned.name);
}

void Recorder::tick() {
  if (has_ended()) return;
  if (!copier_) return begin();
  if (state_.period.from == checking::kNever && keeper_->is_stored()) {
    state_.held_since = options_.true_now();
    // Until the nodes have its hold, only the history keeps frames for it.
    const Duration history = from_seconds(plan_.scenario.cluster.history_s);
    state_.period.from = std::max(picked_start_ + kEdgeDoubt, options_.true_now() - history / 2);
  }
  if (last_word_) {
    if (!keeper_->is_stored()) return;
    state_.is_whole = last_word_ == Copier::Outlook::whole && copier_->hold().cameras_silent_at_the_end().empty();
    copier_.reset();
    keeper_.reset();
    return reader_.reset();
  }
  set_the_end();
  if (copier_->outlook() != Copier::Outlook::copying) return checkpoint(true);
  if (host_.now() >= next_checkpoint_ || copier_->is_full()) checkpoint(false);
}

void Recorder::begin() {
  if (planned_.start > 0s && options_.true_now() < options_.capture_start + planned_.start) return;
  if (state_.period.from == checking::kNever) {
    const std::optional<ClockReading> now = reader_->now();
    if (!now || reader_->view().era == 0) return;
    state_.since = rewound(reader_->view(), now->estimate, planned_.rewind);
    state_.start = occasion_before(reader_->view(), *now, planned_.rewind);
    picked_start_ = options_.true_now() - planned_.rewind;
  }
  std::vector<Term> terms;
  terms.reserve(planned_.cameras.size());
  for (const uint32_t camera : planned_.cameras) terms.push_back({plan_.cameras[camera].name, state_.since.value()});
  if (planned_.by_pattern) terms = {{"camera-*", state_.since.value()}};
  for (Term& term : terms) term.start = state_.start;
  copier_.emplace(host_, *reader_, &keeper_.value(), state_.folder, state_.folder,
                  CopierOptions{.terms = std::move(terms)});
  for (const std::string& camera : state_.folder.records() | std::views::keys) copier_->take_up(camera);
  if (state_.until) copier_->end_at(*state_.until, state_.era_of_end);
}

void Recorder::set_the_end() {
  const TrueTime true_now = options_.true_now();
  const bool is_due = is_told_to_stop_ || (planned_.stop && true_now >= options_.capture_start + *planned_.stop);
  const std::optional<ClockReading> now = reader_->now();
  if (state_.until || !is_due || !now || state_.period.from == checking::kNever) return;
  state_.until = now->estimate;
  state_.era_of_end = now->era;
  state_.period.until = true_now - kEdgeDoubt;
  copier_->end_at(*state_.until, state_.era_of_end);
}

void Recorder::checkpoint(bool last) {
  next_checkpoint_ = host_.now() + kCheckpointInterval;
  state_.start = copier_->terms().front().start;
  if (state_.until) std::tie(state_.until, state_.era_of_end) = std::tie(copier_->end().time, copier_->end().era);
  if (const Result<> written = copier_->checkpoint(last); !written) options_.fail(written.error());
  if (last && copier_->outlook() != Copier::Outlook::copying) last_word_ = copier_->outlook();
}

}  // namespace framealign::sim
