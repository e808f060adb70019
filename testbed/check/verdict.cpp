#include "testbed/check/verdict.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>

namespace framealign {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kFreezeGoal = 16700us;

struct PromiseLine {
  std::string_view name;
  std::vector<Breach> breaches;
  std::string figures;
  bool untested = false;
};

struct RoleUse {
  size_t processes = 0;
  double cores = 0;
  double busiest_cores = 0;
  double peak_rss_mb = 0;
};

// Rounds down, so that only a whole share reads 100%.
std::string percent(const Share& share) {
  if (share.whole == 0) return "none";
  return fmt::format("{:g}%", share.part == share.whole ? 100 : std::floor(share.fraction() * 1e5) / 1e3);
}

std::string share_of(const Share& share, std::string_view what, std::string_view fate) {
  if (share.whole == 0) return fmt::format("no {}", what);
  return fmt::format("{} of {} {} {}", percent(share), share.whole, what, fate);
}

std::vector<PromiseLine> promise_lines(const Verdict& verdict) {
  const Figures& figures = verdict.figures;
  using enum Breach;
  std::vector<PromiseLine> lines{
      {"aligned", {misaligned, altered}, fmt::format("worst spread {:.2f} ms of 8.3", to_ms(figures.worst_spread))},
      {"saved",
       {repeated, missing, unsaved},
       fmt::format("{}, ack p99 {:.1f} ms", share_of(figures.saved, "frames", "saved"), to_ms(figures.ack_p99))},
      {"ordered",
       {disordered, unheeded},
       fmt::format("{} groups with {} frames", figures.groups, figures.frames_released)},
      {"on time",
       {overdue, mismarked},
       fmt::format("worst age {:.1f} ms of 1500, hand-over late by {:.2f} ms at p99.9 and {:.2f} at worst",
                   to_ms(figures.worst_age), to_ms(figures.lateness_p999), to_ms(figures.worst_lateness))},
      {"failover",
       {frozen, shifted, undecodable},
       verdict.judged_nothing()
           ? "picture freeze was not measured"
           : fmt::format("picture freeze {:.1f} ms, {} the goal of {:.1f}", to_ms(figures.picture_freeze),
                         figures.picture_freeze <= kFreezeGoal ? "within" : "OVER", to_ms(kFreezeGoal)),
       verdict.judged_nothing()},
      {"timely", {withheld}, share_of(figures.timely, "timely frames", "released"), verdict.judged_nothing()},
      {"together", {split, scattered}, share_of(figures.together, "genlocked exposures", "in one group")},
      {"recorded", {incomplete}, share_of(figures.recorded, "frames", "given to recorders")},
  };
  if (figures.recordings > 0) {
    lines.push_back(
        {"kept", {unrecorded, unsafe, unfinished}, share_of(figures.kept, "acknowledged frames", "in recordings")});
  }
  return lines;
}

std::string breaches_in(const Verdict& verdict, const PromiseLine& line) {
  std::vector<std::string> found;
  for (const Breach breach : line.breaches) {
    if (verdict.count(breach) > 0) found.push_back(fmt::format("{} {}", verdict.count(breach), name_of(breach)));
  }
  return fmt::format("{}", fmt::join(found, ", "));
}

std::string headline_of(const Verdict& verdict) {
  if (!verdict.failures.empty() || verdict.breaches() > 0) return "FAILED";
  const Figures& figures = verdict.figures;
  std::string text = "every promise held";
  if (verdict.judged_nothing())
    text = verdict.held() ? "no live frame was judged" : "FAILED, as no live frame was judged";
  const uint64_t owed = figures.on_air.whole + figures.recorded.whole + figures.kept.whole;
  const uint64_t lacking = owed - figures.on_air.part - figures.recorded.part - figures.kept.part;
  if (lacking == 0) return text;
  return fmt::format("{}, {} {} of {} subscribed frames DID NOT ARRIVE", text, verdict.judged_nothing() ? "and" : "but",
                     lacking, owed);
}

// How much the promise of timeliness was put to the test.
std::string judged_lines(const Verdict& verdict) {
  const Share judged{verdict.figures.timely.whole, verdict.figures.on_air.whole};
  const std::vector<uint32_t>& others = verdict.live_outputs_not_judged;
  if (judged.whole == 0 && others.empty()) return {};
  std::string text = fmt::format("  judged: {} of {} live frames ({}) were timely, with timely_ms = {:g}\n",
                                 judged.part, judged.whole, percent(judged), to_ms(verdict.timely_margin));
  if (others.empty()) return text;
  constexpr size_t kMostNamed = 8;
  return text + fmt::format("  not judged: no frame was timely at output {}{}; lower timely_ms, or raise delay_ms\n",
                            fmt::join(others | std::views::take(kMostNamed), ", "),
                            others.size() > kMostNamed ? " and others" : "");
}

struct WaitSummary {
  Duration median{};
  OutputWait worst;
};

WaitSummary summary_of(std::vector<OutputWait> waits) {
  if (waits.empty()) return {};
  std::ranges::stable_sort(waits, {}, &OutputWait::length);
  return {waits[waits.size() / 2].length, waits.back()};
}

std::string wait_line(std::string_view what, const std::vector<OutputWait>& waits) {
  if (waits.empty()) return {};
  const auto [median, worst] = summary_of(waits);
  return fmt::format("  {}: typically {:.0f} ms, and at worst {:.0f} (output {}, from {:.3f} s)\n", what, to_ms(median),
                     to_ms(worst.length), worst.output, to_seconds(worst.at));
}

std::string wait_lines(const Figures& figures) {
  return wait_line("longest pause of a complete output", figures.complete_pauses) +
         wait_line("longest pause of a replay", figures.replay_pauses) +
         wait_line("first picture of a replay", figures.replay_starts);
}

std::string arrival_lines(const Figures& figures) {
  std::vector<std::string> gaps;
  gaps.reserve(figures.gap_frames.size());
  for (const auto& [reason, frames] : figures.gap_frames) gaps.push_back(fmt::format("{} {}", frames, reason));
  if (gaps.empty()) gaps.emplace_back("none");
  std::string text = fmt::format("  with no excuses: {}; on air: {}; frames in gaps: {}\n",
                                 share_of(figures.delivered, "subscribed frames", "arrived"), percent(figures.on_air),
                                 fmt::join(gaps, ", "));
  if (figures.late_references > 0)
    text += fmt::format("  {} frames came late, and only for decoding\n", figures.late_references);
  const PictureHole& hole = figures.longest_hole;
  if (hole.length == 0s) return text;
  return text + fmt::format("  longest hole: output {} lacked camera {} for {:.3f} s, from {:.3f} s\n", hole.output,
                            hole.camera, to_seconds(hole.length), to_seconds(hole.at));
}

std::map<std::string, RoleUse> use_by_role(const Verdict& verdict) {
  std::map<std::string, RoleUse> roles;
  for (const ProcessUse& process : verdict.processes) {
    RoleUse& role = roles[process.role];
    const double cores = process.cpu_s / to_seconds(verdict.duration);
    ++role.processes;
    role.cores += cores;
    role.busiest_cores = std::max(role.busiest_cores, cores);
    role.peak_rss_mb = std::max(role.peak_rss_mb, process.peak_rss_mb);
  }
  return roles;
}

Json json_of(const Share& share) { return {{"share", share.fraction()}, {"part", share.part}, {"whole", share.whole}}; }

Json json_of(const std::vector<OutputWait>& waits) {
  const auto [median, worst] = summary_of(waits);
  return {{"outputs", waits.size()}, {"typical_ms", to_ms(median)}, {"worst_ms", to_ms(worst.length)}};
}

Json json_of(const Figures& figures) {
  return {{"groups", figures.groups},
          {"frames_released", figures.frames_released},
          {"late_marks", figures.late_marks},
          {"worst_spread_ms", to_ms(figures.worst_spread)},
          {"worst_age_ms", to_ms(figures.worst_age)},
          {"picture_freeze_ms", to_ms(figures.picture_freeze)},
          {"lateness_p999_ms", to_ms(figures.lateness_p999)},
          {"worst_lateness_ms", to_ms(figures.worst_lateness)},
          {"ack_p99_ms", to_ms(figures.ack_p99)},
          {"recorder_pause_ms", to_ms(figures.recorder_pause)},
          {"complete_pause", json_of(figures.complete_pauses)},
          {"replay_pause", json_of(figures.replay_pauses)},
          {"replay_start", json_of(figures.replay_starts)},
          {"saved", json_of(figures.saved)},
          {"delivered", json_of(figures.delivered)},
          {"timely", json_of(figures.timely)},
          {"recorded", json_of(figures.recorded)},
          {"kept", json_of(figures.kept)},
          {"together", json_of(figures.together)},
          {"on_air", json_of(figures.on_air)},
          {"judged", json_of(Share{figures.timely.whole, figures.on_air.whole})},
          {"longest_hole_ms", to_ms(figures.longest_hole.length)},
          {"late_references", figures.late_references},
          {"gap_frames", figures.gap_frames}};
}

}  // namespace

bool Verdict::held() const { return failures.empty() && breaches() == 0 && !(needs_timely_frames && judged_nothing()); }

uint64_t Verdict::breaches() const { return std::accumulate(counts.begin(), counts.end(), uint64_t{0}); }

std::string Verdict::text() const {
  std::string text = fmt::format("{}, seed {}, {:g} s: {}\n", name, seed, to_seconds(duration), headline_of(*this));
  for (const PromiseLine& line : promise_lines(*this)) {
    const std::string broken = breaches_in(*this, line);
    text += broken.empty() ? fmt::format("  {:7} {:9} {}\n", line.untested ? "UNKNOWN" : "ok", line.name, line.figures)
                           : fmt::format("  BROKEN  {:9} {} ({})\n", line.name, line.figures, broken);
  }
  text += judged_lines(*this) + arrival_lines(figures) + wait_lines(figures);
  for (const auto& [role, use] : use_by_role(*this)) {
    text += fmt::format("  {} {}s: {:.2f} cores in all; at most {:.2f} cores and {:.0f} MB each\n", use.processes, role,
                        use.cores, use.busiest_cores, use.peak_rss_mb);
  }
  for (const std::string& failure : failures) text += fmt::format("  failure: {}\n", failure);
  for (const Violation& violation : violations) {
    text +=
        fmt::format("  at {:.3f} s, {}: {}\n", to_seconds(violation.at), name_of(violation.breach), violation.detail);
  }
  return text;
}

std::string Verdict::json() const {
  Json json{{"name", name},
            {"seed", seed},
            {"duration_s", to_seconds(duration)},
            {"held", held()},
            {"timely_ms", to_ms(timely_margin)},
            {"live_outputs_not_judged", live_outputs_not_judged},
            {"promises", Json::object()},
            {"figures", json_of(figures)},
            {"roles", Json::object()},
            {"breaches", Json::object()},
            {"violations", Json::array()},
            {"failures", failures}};
  for (const PromiseLine& line : promise_lines(*this))
    json["promises"][line.name] = breaches_in(*this, line).empty() && !line.untested;
  for (const auto& [role, use] : use_by_role(*this)) {
    json["roles"][role] = {{"processes", use.processes},
                           {"cores", use.cores},
                           {"busiest_cores", use.busiest_cores},
                           {"peak_rss_mb", use.peak_rss_mb}};
  }
  for (size_t breach = 0; breach < counts.size(); ++breach)
    json["breaches"][kBreachNames.at(breach)] = counts.at(breach);
  for (const Violation& violation : violations) {
    json["violations"].push_back(
        {{"breach", name_of(violation.breach)}, {"at_s", to_seconds(violation.at)}, {"detail", violation.detail}});
  }
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace framealign
