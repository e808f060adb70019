#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "apps/status/diagnose/diagnosis.h"
#include "apps/status/diagnose/paths.h"
#include "time/clock/cluster_clock.h"

namespace framealign {
namespace {

constexpr Duration kLongQueue = 100ms;
constexpr Duration kAges = 24h * 3650;  // and yet safe to add to

// Outputs ask for a camera's sound in case it has any.
bool is_sound_of_another(const std::string& name, const OutputReport& report) {
  const std::string camera = camera_of(name);
  return camera != name && std::ranges::count(report.watched, camera, &WatchedCamera::name) > 0;
}

size_t edits_between(std::string_view one, std::string_view other) {
  std::vector<size_t> row(other.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : one) {
    size_t diagonal = row[0]++;
    for (size_t place = 1; place < row.size(); ++place) {
      const size_t changed = diagonal + (letter == other[place - 1] ? 0 : 1);
      diagonal = std::exchange(row[place], std::min({changed, row[place] + 1, row[place - 1] + 1}));
    }
  }
  return row.back();
}

std::string worst_link_of(const OutputStatus& output) {
  const auto worst = std::ranges::max_element(output.links, {}, time_to_cross);
  return worst != output.links.end() ? fmt::format(" ({})", describe(*worst)) : "";
}

void date_by(Problem& problem, const RecentGap& gap) {
  problem.began_ago = gap.first_ago + 1s;  // a report covers the second before it
  problem.ended_ago = gap.last_ago;
}

class OutputDiagnosis {
 public:
  OutputDiagnosis(const Overview& overview, ProblemList& problems) : overview_(overview), problems_(problems) {
    for (const CameraStatus& camera : overview.cameras) cameras_[camera.name] = &camera;
    find_full_nodes();
  }

  void run() {
    for (const OutputStatus& output : overview_.outputs) {
      problems_.about(Subject::output, output.label);
      if (output.vanished) miss(output);
      if (!output.online) continue;
      examine_gaps(output);
      examine_holes(output);
      examine_subscriptions(output);
      if (output.report.depends_on_one_node) {
        problems_.add_alike({}, Severity::warning, "probes", fmt::format("{}: {}", output.label, kOnlyOneNodeAnswers),
                            {});
      }
      if (output.report.complete) {
        examine_trail(output);
      } else {
        examine_delay(output);
      }
      diagnose_reach(overview_, output, problems_);
    }
    name_full_nodes();
    name_unknown_cameras();
  }

 private:
  // A node says when it holds one link back for another. Outputs of the top priority are never held back, but then
  // their queues show it, on more machines than one.
  void find_full_nodes() {
    struct Use {
      std::set<std::string> hosts;
      std::set<std::string> queued;
    };
    std::map<std::string, Use> uses;
    for (const OutputStatus& output : overview_.outputs) {
      if (!output.online) continue;
      for (const LinkReport& link : output.links) {
        if (output.report.complete || link.carried == 0) continue;
        uses[link.node].hosts.insert(output.latest.host);
        if (link.queue > kLongQueue) uses[link.node].queued.insert(output.latest.host);
      }
    }
    for (const auto& [node, use] : uses) {
      if (use.queued.size() > 1 && 2 * use.queued.size() > use.hosts.size()) full_nodes_.insert(node);
    }
  }

  std::vector<std::string> full_nodes_of(const OutputStatus& output) const {
    std::vector<std::string> names;
    for (const LinkReport& link : output.links) {
      if (link.yielded || (full_nodes_.contains(link.node) && link.queue > kLongQueue)) names.push_back(link.node);
    }
    return names;
  }

  void miss(const OutputStatus& output) {
    Problem& problem = problems_.add_alike(
        {}, Severity::error, "vanished",
        fmt::format("{} has been silent for {}, and said no goodbye", output.label, describe(output.silence)),
        fmt::format("check it{} and start it again, or dismiss this",
                    output.latest.host.empty() ? "" : " on " + output.latest.host));
    problem.dismiss = {output.report.name};
    problem.began_ago = output.silence;
  }

  void examine_gaps(const OutputStatus& output) {
    const std::vector<std::string> shed = output.cameras_with(Supply::shed);
    const RecentGap* slow = output.recent(GapReason::slow_output);
    if (!shed.empty() || output.recent(GapReason::shed) != nullptr) {
      examine_shedding(output, shed);
    } else if (slow != nullptr) {
      date_by(problems_.add_alike({}, Severity::error, "slow_output",
                                  fmt::format("{} has just missed {} frames by being slow{}", output.label,
                                              slow->frames, worst_link_of(output)),
                                  "check its CPU and link, or take fewer cameras"),
              *slow);
    } else if (const RecentGap* missed = output.recent(GapReason::missed)) {
      date_by(problems_.add_alike({}, Severity::error, "missed",
                                  fmt::format("{} has just missed {} frames, and cannot tell why{}", output.label,
                                              missed->frames, worst_link_of(output)),
                                  "check the nodes and its links, or give it a longer delay"),
              *missed);
    }
    for (const GapReason reason : {GapReason::expired, GapReason::lost}) {
      const RecentGap* gap = output.recent(reason);
      if (gap == nullptr) continue;
      date_by(problems_.add_alike({}, Severity::error, std::string(name_of(reason)),
                                  fmt::format("{} has just been told that {} frames are {}", output.label, gap->frames,
                                              name_of(reason)),
                                  "bring absent nodes back, and raise ring_gb"),
              *gap);
    }
  }

  // The history has each cause.
  void examine_holes(const OutputStatus& output) {
    const Duration told = output.report.since_a_hole;
    const Duration last_grew =
        output.silence + (told == Duration::max() ? output.latest.uptime : std::min(told, kAges));
    if (output.report.holes.empty() || overview_.is_dismissed(output.report.name, last_grew)) return;
    uint64_t frames = 0;
    std::vector<std::string> cameras;
    for (const HoleTotal& hole : output.report.holes) {
      frames += hole.frames;
      cameras.push_back(hole.camera);
    }
    Problem& problem = problems_.add_alike(
        {}, Severity::warning, "holes",
        fmt::format("the recording of {} lacks {} pictures of {}", output.label, frames, some_of(cameras)),
        "its gaps.csv says where; dismiss this once you have seen it");
    problem.dismiss = {output.report.name};
    problem.is_routine = true;
  }

  void examine_shedding(const OutputStatus& output, const std::vector<std::string>& shed) {
    if (const std::vector<std::string> nodes = full_nodes_of(output); !nodes.empty()) {
      (shed.empty() ? squeezed_lately_ : squeezed_).push_back(output.label);
      squeezed_cameras_ += shed.size();
      squeezing_.insert(nodes.begin(), nodes.end());
      return;
    }
    double carried = 0;
    for (const LinkReport& link : output.latest.links) carried += static_cast<double>(link.carried);
    const std::string what =
        shed.empty() ? fmt::format("{} went without some cameras, since its link was too small", output.label)
                     : fmt::format("{} goes without {}, since its link carries only {:.0f} Mbps", output.label,
                                   some_of(shed), to_mbps(carried));
    Problem& problem = problems_.add_alike({}, Severity::error, "link_too_small", what + worst_link_of(output),
                                           "give it a faster link, or fewer cameras");
    if (shed.empty()) {
      date_by(problem, *output.recent(GapReason::shed));
      problem.severity = Severity::warning;
    }
  }

  void name_full_nodes() {
    if (squeezed_.empty()) return;
    problems_.about(Subject::cluster, {});
    Problem& problem = problems_.add(
        Severity::error, "node_link_full",
        fmt::format("the link of {} is full, so {} cameras are shed, by priority, at {}",
                    some_of({squeezing_.begin(), squeezing_.end()}), squeezed_cameras_, some_of(squeezed_)),
        "add a node or give them faster links, or close outputs");
    for (const std::string& node : squeezing_) problem.concerns.emplace(Subject::node, node);
    for (const auto* outputs : {&squeezed_, &squeezed_lately_}) {
      for (const std::string& output : *outputs) problem.concerns.emplace(Subject::output, output);
    }
  }

  bool is_sound_alone(const std::string& name, const OutputReport& report) const {
    const std::string sound = name + ".audio";
    return cameras_.contains(sound) && std::ranges::count(report.watched, sound, &WatchedCamera::name) > 0;
  }

  void examine_subscriptions(const OutputStatus& output) {
    for (const std::string& name : output.cameras_with(Supply::unknown)) {
      if (cameras_.contains(name) || is_sound_of_another(name, output.report) || is_sound_alone(name, output.report))
        continue;
      if (!overview_.is_dismissed(name, output.silence + output.latest.uptime)) unknown_[name].push_back(output.label);
    }
    std::vector<std::string> forbidden = output.cameras_with(Supply::forbidden);
    std::erase_if(forbidden, [&](const std::string& name) {
      return !cameras_.contains(name) && is_sound_of_another(name, output.report);
    });
    if (forbidden.empty()) return;
    problems_.add_alike({}, Severity::error, "forbidden",
                        fmt::format("the key of {} does not cover {}", output.label, some_of(forbidden)),
                        "give it another key");
  }

  // Outputs are often started before their cameras, so this says nothing of the past.
  void name_unknown_cameras() {
    constexpr size_t kMostGuesses = 8;
    for (const auto& [name, outputs] : unknown_) {
      problems_.about(Subject::camera, name);
      Problem& problem =
          problems_.add_alike(outputs.front(), Severity::error, "unknown_camera",
                              fmt::format("{} asks for {}, which no agent sends", some_of(outputs), name),
                              fmt::format("check the name{}, start that camera, or dismiss this",
                                          unknown_.size() <= kMostGuesses ? guess_for(name) : ""));
      problem.dismiss = {name};
      problem.is_routine = true;
      for (const std::string& output : outputs) problem.concerns.emplace(Subject::output, output);
    }
  }

  std::string guess_for(const std::string& name) const {
    size_t fewest = 3;
    std::string guess;
    for (const CameraStatus& camera : overview_.cameras) {
      const size_t edits = edits_between(name, camera.name);
      if (edits >= fewest) continue;
      fewest = edits;
      guess = fmt::format(" (there is a {})", camera.name);
    }
    return guess;
  }

  void examine_delay(const OutputStatus& output) {
    const RecentGap* late = output.recent(GapReason::late);
    if (late == nullptr) return;
    std::vector<std::string> names;
    Duration slowest{};
    for (const WatchedCamera& watched : output.report.watched) {
      const auto camera = cameras_.find(watched.name);
      if (camera == cameras_.end() || !camera->second->age || camera->second->age > kGuaranteedAge) continue;
      if (camera->second->usual_age < output.report.delay) continue;
      names.push_back(watched.name);
      slowest = std::max(slowest, camera->second->age.value_or(0ns));
    }
    if (names.empty()) return;
    const Duration own = output.report.stream_latency;
    date_by(problems_.add_alike({}, Severity::error, "short_delay",
                                fmt::format("{} has a delay of {}{}, and frames of {} take up to {}", output.label,
                                            describe(output.report.delay + own),
                                            own > 0ns ? ", of which its stream takes " + describe(own) : "",
                                            some_of(names), describe(slowest)),
                                "give it a longer delay"),
            *late);
  }

  // One that waits for a silent machine stops waiting in time, and that machine has a line of its own.
  void examine_trail(const OutputStatus& output) {
    const auto history = overview_.history_capacity(0);
    if (!history || output.behind < kUsualTrail) return;
    const bool yielded = !output.report.replay && std::ranges::any_of(output.links, &LinkReport::yielded);
    Duration time_left = std::max(*history - output.behind, 0ns);
    const auto hold = std::ranges::find(overview_.holds, output.report.name, &HoldStanding::name);
    if (hold != overview_.holds.end() && hold->time_left != kNoEndInSight) time_left = hold->time_left;
    const std::string left = describe(time_left);
    const bool is_near_the_end = output.behind > time_left;
    if (yielded) {
      problems_.add_alike(
          {}, is_near_the_end ? Severity::error : Severity::warning, "recorder_yielded",
          fmt::format(
              "recorder {} has given way to live outputs on {}, and is {} behind, with {} left before frames expire",
              output.label, some_of(full_nodes_of(output)), describe(output.behind), left),
          "close outputs or add a node, and it will catch up");
    } else if (is_near_the_end && !waits_for_a_camera(output)) {
      problems_.add_alike({}, Severity::warning, "recorder_behind",
                          fmt::format("{} is {} behind, with {} left before frames expire{}", output.label,
                                      describe(output.behind), left, worst_link_of(output)),
                          "check its disk and link");
    }
  }

  bool waits_for_a_camera(const OutputStatus& output) const {
    return std::ranges::any_of(output.report.watched, [&](const WatchedCamera& watched) {
      const auto camera = cameras_.find(watched.name);
      return camera != cameras_.end() && camera->second->state == CameraAirState::offline &&
             std::chrono::abs(camera->second->silence - output.behind) < kUsualTrail;
    });
  }

  const Overview& overview_;
  ProblemList& problems_;
  std::map<std::string_view, const CameraStatus*> cameras_;
  std::set<std::string> full_nodes_;          // as their queues show
  std::set<std::string> squeezing_;           // the nodes whose links cost a picture
  std::vector<std::string> squeezed_;         // the outputs that they cost it
  std::vector<std::string> squeezed_lately_;  // and did a moment ago
  size_t squeezed_cameras_ = 0;
  std::map<std::string, std::vector<std::string>> unknown_;  // the outputs that ask for each
};

}  // namespace

void diagnose_outputs(const Overview& overview, ProblemList& problems) { OutputDiagnosis(overview, problems).run(); }

}  // namespace framealign
