#include "agent/uplink/inheritance.h"

#include <algorithm>

#include "agent/uplink/timing.h"

namespace framealign {
namespace {

constexpr Duration kWatermarkArrivesWithin = 500ms;
// Each restart of all nodes puts their time 10 s ahead. A greater lead is a clock that was wrong, and must not return.
constexpr Duration kLongestLead = 1h;
constexpr Duration kDayGrain = 100ms;  // so that the jitter of reading two clocks is no news

}  // namespace

Duration Inheritance::day_at_boot() const {
  const Duration day = host_.wall_now().time_since_epoch() - host_.now().time_since_epoch() - host_.time_suspended();
  return day / kDayGrain * kDayGrain;
}

std::optional<WallTime> Inheritance::clusters_day_at(MachineTime time) const {
  if (clusters_day_at_boot_ == 0ns) return std::nullopt;
  return WallTime(clusters_day_at_boot_ + time.time_since_epoch() + host_.time_suspended());
}

void Inheritance::note_clusters_day(WallTime now) {
  const Duration at_boot = now.time_since_epoch() - host_.now().time_since_epoch() - host_.time_suspended();
  if (std::chrono::abs(at_boot - clusters_day_at_boot_) > kDayGrain) clusters_day_at_boot_ = at_boot;
}

void Inheritance::wait_for_rivals(Duration until_they_are_past_us) {
  const MachineTime heard_by = began_ + until_they_are_past_us + Watermark::kInterval + kWatermarkArrivesWithin;
  rivals_speak_by_ = std::max(rivals_speak_by_, heard_by);
}

void Inheritance::add_without_note(SourceId writer, ProofOfEnd proof) {
  if (proof == ProofOfEnd::lock || std::ranges::count(last_words_, writer, &LastWord::source) > 0) return;
  last_words_.push_back({writer, proof == ProofOfEnd::ending ? LastWord::kUnknown : LastWord::kNoProof});
  wait_for_rivals(uplink::kUnannouncedFrames);
}

void Inheritance::add_unknown(const std::vector<LastWord>& last_words) {
  for (const LastWord& word : last_words) {
    if (std::ranges::count(last_words_, word.source, &LastWord::source) == 0) last_words_.push_back(word);
  }
}

void Inheritance::add(AgentNote note, ProofOfEnd proof) {
  if (proof != ProofOfEnd::lock) wait_for_rivals(AgentNote::kHoldsFor);
  if (!note.last_words.empty()) {
    if (proof == ProofOfEnd::none) note.last_words.back().watermark = LastWord::kNoProof;
    if (proof == ProofOfEnd::lock) note.last_words.pop_back();
  }
  for (const LastWord& word : note.last_words) {
    auto known = std::ranges::find(last_words_, word.source, &LastWord::source);
    if (known == last_words_.end()) known = last_words_.insert(known, word);
    known->watermark = std::max(known->watermark, word.watermark);
  }
  if (note.boot != 0 && note.boot == host_.boot_id()) {
    day_at_boot_ = note.day_at_boot;
    if (clusters_day_at_boot_ == 0ns) clusters_day_at_boot_ = note.clusters_day_at_boot;
  }
  const Duration lead = note.reached.time.time_since_epoch() - host_.wall_now().time_since_epoch();
  if (note.destination == destination_ && lead > 0ns && lead < kLongestLead) time_ahead_ = note.reached;
  untaken_.push_back(std::move(note));
}

std::vector<AgentNote> Inheritance::take_notes(uint64_t cluster, const std::vector<uint64_t>& former) {
  std::erase_if(untaken_, [&](const AgentNote& note) {
    return note.cluster != cluster && std::ranges::count(former, note.cluster) == 0;
  });
  return std::exchange(untaken_, {});
}

AgentNote Inheritance::begin_note() const {
  AgentNote note = untaken_.empty() ? AgentNote{.destination = destination_} : untaken_.front();
  note.has_stopped = false;
  note.boot = host_.boot_id();
  note.day_at_boot = day_at_boot();
  note.clusters_day_at_boot = clusters_day_at_boot_;
  note.last_words = last_words_;
  return note;
}

}  // namespace framealign
