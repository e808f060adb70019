#include "apps/status/model/shortfall_book.h"

#include <algorithm>
#include <set>

namespace framealign {
namespace {

constexpr size_t kMostRows = 24;
constexpr const char* kOthers = "(other cameras)";

// These two keep the worst rows and sum the rest, so that a logbook has room for many takes of a large show.
void condense(std::vector<GapTotal>& gaps) {
  if (gaps.size() <= kMostRows + kGapReasons) return;
  std::ranges::stable_sort(gaps, std::greater(), &GapTotal::frames);
  std::map<GapReason, GapTotal> others;
  for (const GapTotal& gap : std::span(gaps).subspan(kMostRows)) {
    GapTotal& sum = others.try_emplace(gap.reason, GapTotal{kOthers, gap.reason}).first->second;
    sum.frames += gap.frames;
    sum.kept += gap.kept;
    sum.open_ends += gap.open_ends;
  }
  gaps.resize(kMostRows);
  for (const auto& [reason, sum] : others) gaps.push_back(sum);
}

void condense(std::vector<HoleTotal>& holes) {
  if (holes.size() <= kMostRows + 1) return;
  std::ranges::stable_sort(holes, std::greater(), &HoleTotal::frames);
  HoleTotal others{kOthers};
  for (const HoleTotal& hole : std::span(holes).subspan(kMostRows)) others.frames += hole.frames;
  holes.resize(kMostRows);
  holes.push_back(others);
}

}  // namespace

void ShortfallBook::hear(const OutputReport& report, MachineTime at) {
  if (report.gaps.empty() && report.holes.empty()) return;
  known_[report.instance] = {
      {report.instance, report.number, report.name, report.complete, {}, report.gaps, report.holes}, at};
}

void ShortfallBook::hear(const Shortfall& shortfall, MachineTime at) {
  const auto known = known_.find(shortfall.instance);
  if (known == known_.end() || known->second.shortfall.number < shortfall.number)
    known_[shortfall.instance] = {shortfall, at};
}

void ShortfallBook::forget_old(MachineTime now) {
  std::erase_if(known_, [&](const auto& entry) {
    return now - entry.second.at > (entry.second.shortfall.complete ? kRememberAgents : kRememberOffline);
  });
}

void ShortfallBook::complete(OutputReport& outline) const {
  const auto known = known_.find(outline.instance);
  if (known == known_.end()) return;
  outline.gaps = known->second.shortfall.gaps;
  outline.holes = known->second.shortfall.holes;
}

void ShortfallBook::add_unlisted_to(Overview& overview, MachineTime now) const {
  std::set<uint64_t> listed;
  for (const OutputStatus& output : overview.outputs) listed.insert(output.report.instance);
  for (const auto& [instance, known] : known_) {
    if (listed.contains(instance)) continue;
    OutputStatus& output = overview.earlier_outputs.emplace_back();
    output.silence = now - known.at;
    output.label = fmt::format("{} ({} ago)", known.shortfall.name, describe(output.silence));
    output.report = {.name = known.shortfall.name, .instance = instance, .complete = known.shortfall.complete};
    complete(output.report);
  }
  std::ranges::sort(overview.earlier_outputs, {}, &OutputStatus::silence);
}

// Those that run are in it too, since they may end together with every node.
std::vector<Shortfall> ShortfallBook::for_logbook(MachineTime now) const {
  std::vector<Shortfall> shortfalls;
  for (const auto& [instance, known] : known_) {
    Shortfall& shortfall = shortfalls.emplace_back(known.shortfall);
    shortfall.silence = now - known.at;
    condense(shortfall.gaps);
    condense(shortfall.holes);
  }
  std::ranges::sort(shortfalls, {}, [](const Shortfall& each) { return std::pair(!each.complete, each.silence); });
  return shortfalls;
}

}  // namespace framealign
