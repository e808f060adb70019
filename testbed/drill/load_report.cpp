#include "testbed/drill/load_report.h"

#include <algorithm>

namespace framealign::drill {
namespace {

// A loop that waits this much of a second for a core misses deadlines through no fault of the show's design.
constexpr double kStarvedWait = 0.25;
constexpr double kFullLoop = 0.8;
constexpr double kHalf = 0.5;
constexpr double kNineTenths = 0.9;

std::string percent(double share) { return fmt::format("{:.0f}%", share * 100); }

double quantile(const std::vector<double>& rising, double share) {
  return rising.at(static_cast<size_t>(share * static_cast<double>(rising.size())));
}

std::string spread_of(const std::vector<double>& rising) {
  return fmt::format("{}, {} and {}", percent(quantile(rising, kHalf)), percent(quantile(rising, kNineTenths)),
                     percent(rising.back()));
}

}  // namespace

void LoadReport::add_sample(TrueTime at, std::map<PartId, Effort> efforts) {
  const TrueTime first = first_sampled_at_.value_or(at);
  first_sampled_at_ = first;
  const auto cores = [&](Duration spent) { return to_seconds(spent) / to_seconds(at - sampled_at_); };
  for (const auto& [part, now] : efforts) {
    const auto earlier = sample_.find(part);
    if (earlier == sample_.end() || earlier->second.process != now.process) continue;
    const Effort& before = earlier->second;
    spans_[part].push_back({cores(now.all - before.all), cores(now.kernel - before.kernel),
                            cores(now.loop - before.loop), cores(now.loop_wait - before.loop_wait),
                            sampled_at_ - first});
  }
  sampled_at_ = at;
  sample_ = std::move(efforts);
}

std::vector<uint32_t> LoadReport::full_seconds(PartId part) const {
  std::vector<uint32_t> seconds;
  if (!spans_.contains(part)) return seconds;
  for (const Span& span : spans_.at(part)) {
    if (span.loop + span.loop_wait >= kFullLoop) seconds.push_back(static_cast<uint32_t>(span.began / 1s));
  }
  return seconds;
}

std::vector<std::string> LoadReport::lines() const {
  std::vector<std::string> lines;
  for (const auto& [part, spans] : spans_) {
    if (part.kind == PartKind::node) lines.push_back(node_line(part));
  }
  for (size_t number = 0; number < kPartKindNames.size(); ++number) {
    const auto kind = static_cast<PartKind>(number);
    const std::string_view role = kPartKindNames.at(number);
    const std::vector<double> waits = peaks(kind, &Span::loop_wait);
    if (waits.empty()) continue;
    if (kind != PartKind::node) {
      lines.push_back(fmt::format("{}s' loops (half, nine tenths and all): at most {} busy, and {} waiting for a core",
                                  role, spread_of(peaks(kind, &Span::loop)), spread_of(waits)));
    }
    if (const double wait = quantile(waits, kNineTenths); wait >= kStarvedWait) {
      lines.push_back(fmt::format("STARVED: {}s waited for a core for {} of a second, so {}", role, percent(wait),
                                  kind == PartKind::node ? "they need more cores, or cores of their own"
                                                         : "this run may have measured them, and not the nodes"));
    }
  }
  return lines;
}

std::string LoadReport::node_line(PartId node) const {
  const std::vector<Span>& spans = spans_.at(node);
  double all = 0;
  double kernel = 0;
  for (const Span& span : spans) {
    all += span.all;
    kernel += span.kernel;
  }
  const auto peak = [&](double Span::* figure) { return std::ranges::max(spans, {}, figure).*figure; };
  return fmt::format(
      "{}: {:.2f} cores, {} in the kernel; at most {:.2f} in a second, with its loop {} busy and {} waiting for a core",
      node.text(), all / static_cast<double>(spans.size()), percent(all > 0 ? std::min(1.0, kernel / all) : 0),
      peak(&Span::all), percent(peak(&Span::loop)), percent(peak(&Span::loop_wait)));
}

std::vector<double> LoadReport::peaks(PartKind kind, double Span::* figure) const {
  std::vector<double> peaks;
  for (const auto& [part, spans] : spans_) {
    if (part.kind == kind) peaks.push_back(std::ranges::max(spans, {}, figure).*figure);
  }
  std::ranges::sort(peaks);
  return peaks;
}

}  // namespace framealign::drill
