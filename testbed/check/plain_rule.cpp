#include "testbed/check/plain_rule.h"

#include <ranges>
#include <set>
#include <unordered_set>

#include "agent/uplink/agent_note.h"
#include "base/wire/manifest.h"
#include "cluster/links/placement.h"

namespace framealign {

// Counts every breach, and describes the first of each kind in each camera of each recording.
class PlainRule::Report {
 public:
  Report(Verdict& into, TrueTime start) : verdict(into), start_(start) {}

  void add(Breach breach, uint32_t recording, uint32_t camera, const Frame& frame, std::string_view what) {
    ++verdict.counts.at(static_cast<size_t>(breach));
    auto& described = described_[breach];
    if (described.size() == checking::Findings::kDetailsPerBreach || !described.emplace(recording, camera).second)
      return;
    const auto [run, index] = frame.position;
    const std::string name = run == 0 ? "a frame" : fmt::format("run {} index {}", run, index);
    verdict.violations.push_back(
        {breach, frame.captured - start_, fmt::format("recording {} camera {}: {} {}", recording, camera, name, what)});
  }

  Verdict& verdict;

 private:
  TrueTime start_;
  std::map<Breach, std::set<std::pair<uint32_t, uint32_t>>> described_;
};

void PlainRule::take(const CaptureBatch& batch) {
  for (const TakenRow& row : batch.taken) {
    Camera& camera = cameras_.at(row.camera);
    camera.hashes[{row.run, row.index}] = row.hash;
    camera.frames[row.hash] = {{row.run, row.index}, row.captured, row.handed};
  }
  for (const TakenRow& row : batch.unanswered)
    cameras_.at(row.camera).frames[row.hash] = {{}, row.captured, row.handed};
  for (const SavedRow& row : batch.saved) {
    Camera& camera = cameras_.at(row.camera);
    const auto end = camera.hashes.lower_bound({row.run, row.end});
    for (auto each = camera.hashes.lower_bound({row.run, row.first}); each != end; ++each)
      camera.frames.at(each->second).acknowledged = row.heard;
  }
}

void PlainRule::note_called_safe(uint32_t recording, TrueTime asked, TrueTime told, const std::vector<Kept>& frames) {
  Claims& claims = claims_.at(recording);
  claims.told.emplace(asked, told);
  for (const Kept& kept : frames) claims.first_had.emplace(kept.hash, told);
}

void PlainRule::judge(const std::vector<Recording>& recordings, const IsOnADisk& is_on_a_disk, Verdict& verdict) const {
  Report report(verdict, start_);
  verdict.figures.recordings = recordings.size();
  for (uint32_t number = 0; number < recordings.size(); ++number) {
    const Recording& recording = recordings[number];
    std::unordered_set<uint64_t> had;
    for (auto [camera, hash] : recording.frames) {
      if (camera < cameras_.size() && !cameras_[camera].frames.contains(hash))
        camera = cameras_[camera].standby.value_or(camera);
      if (camera >= cameras_.size() || !cameras_[camera].frames.contains(hash)) {
        report.add(Breach::altered, number, camera, {.captured = start_}, "was never captured");
      } else if (!had.insert(hash).second) {
        report.add(Breach::repeated, number, camera, cameras_[camera].frames.at(hash), "is in it more than once");
      }
    }
    std::vector<uint32_t> sources = recording.cameras;
    for (const uint32_t camera : recording.cameras) {
      if (const std::optional<uint32_t> standby = cameras_[camera].standby) sources.push_back(*standby);
    }
    for (const uint32_t camera : sources) {
      for (const uint64_t hash : cameras_[camera].hashes | std::views::values)
        judge_frame(number, recording, camera, hash, had.contains(hash), is_on_a_disk, report);
    }
  }
  std::ranges::stable_sort(verdict.violations, {}, &Violation::at);
}

void PlainRule::judge_frame(uint32_t number, const Recording& recording, uint32_t camera, uint64_t hash, bool is_in_it,
                            const IsOnADisk& is_on_a_disk, Report& report) const {
  const Frame& frame = cameras_[camera].frames.at(hash);
  const bool is_owed = recording.periods.empty()
                           ? frame.captured >= recording.period.from && frame.captured <= recording.period.until
                           : recording.periods[camera].overlaps({frame.captured, frame.captured});
  if (!frame.acknowledged || !is_owed) return;
  checking::tally(report.verdict.figures.kept, is_in_it);
  const auto& [told, first_had] = claims_[number];
  const auto safe = told.upper_bound(frame.handed);
  const bool left_no_trace = !is_in_it && has_left_no_trace(camera, frame, is_on_a_disk);
  if (safe != told.end() && !left_no_trace && (!first_had.contains(hash) || first_had.at(hash) > safe->second)) {
    report.add(Breach::unsafe, number, camera, frame,
               fmt::format("was not in it when it was called safe, at {:.3f} s", to_seconds(safe->second - start_)));
  }
  if (!is_in_it && recording.has_healed && !is_excused(camera, frame, is_on_a_disk))
    report.add(Breach::unrecorded, number, camera, frame, "was acknowledged, but is not in it");
}

bool PlainRule::has_lost_its_disks(const Frame& frame) const {
  const auto is_later = [&](TrueTime loss) { return loss >= frame.handed; };
  return std::cmp_greater_equal(std::ranges::count_if(last_loss_ | std::views::values, is_later), kCopies);
}

// A frame is counted in its agent's next note, and by every node from the next watermark.
bool PlainRule::has_left_no_trace(uint32_t camera, const Frame& frame, const IsOnADisk& is_on_a_disk) const {
  const Camera& source = cameras_[camera];
  const auto death = source.agent_deaths.lower_bound(frame.handed);
  const TrueTime died = death == source.agent_deaths.end() ? checking::kNever : *death;
  const bool is_in_no_note = source.machine_is_gone || died <= *frame.acknowledged + AgentNote::kInterval;
  const bool is_on_no_node =
      frame.handed <= all_lost_ || (died <= frame.handed + Watermark::kInterval && has_lost_its_disks(frame) &&
                                    !is_on_a_disk(camera, frame.position));
  return is_in_no_note && is_on_no_node;
}

bool PlainRule::is_excused(uint32_t camera, const Frame& frame, const IsOnADisk& is_on_a_disk) const {
  const bool may_be_overwritten = last_full_ >= frame.captured + history_;
  return (has_lost_its_disks(frame) || may_be_overwritten) && !is_on_a_disk(camera, frame.position);
}

}  // namespace framealign
