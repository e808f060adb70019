#include "testbed/drill/merge.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "testbed/check/audit.h"
#include "testbed/drill/tape.h"

namespace framealign::drill {
namespace {

constexpr Duration kAdvanceInterval = 100ms;

Result<> check_each_once(const std::vector<TapeReader>& tapes, std::vector<uint32_t> TapeOpening::* numbers,
                         size_t count, std::string_view kind) {
  std::multiset<uint32_t> found;
  for (const TapeReader& tape : tapes) found.insert((tape.opening().*numbers).begin(), (tape.opening().*numbers).end());
  for (uint32_t index = 0; index < count; ++index) {
    if (found.count(index) != 1)
      return failure("{} {} is in {} of the shares, not one", kind, index, found.count(index));
  }
  return {};
}

Result<std::vector<TapeReader>> open_tapes(const std::vector<std::filesystem::path>& paths) {
  std::vector<TapeReader> tapes;
  for (const auto& path : paths) {
    auto tape = TapeReader::open(path);
    if (!tape) return tl::unexpected(tape.error());
    tapes.push_back(std::move(*tape));
    const TapeOpening& first = tapes.front().opening();
    const TapeOpening& last = tapes.back().opening();
    if (first.scenario != last.scenario || first.capture_start != last.capture_start) {
      return failure("{} and {} differ in their scenario, seed or start", paths.front().string(), path.string());
    }
  }
  return tapes;
}

// The faults come first in the text, so that an error's line number is that of their file.
Result<std::vector<PlannedEvent>> load_faults(const std::filesystem::path& path, Scenario scenario) {
  const std::ifstream file(path);
  if (!file) return failure("cannot read {}", path.string());
  std::ostringstream text;
  const std::string own = to_toml(scenario);
  text << file.rdbuf();
  const auto declared = parse_scenario(text.str() + own.substr(own.find("\n[")), path.string());
  if (!declared) return tl::unexpected(declared.error());
  scenario.events.assign(declared->events.begin(), declared->events.end() - std::ssize(scenario.events));
  for (const Event& event : scenario.events) {
    if (event.target.selection == Selection::numbers || event.target.selection == Selection::all) continue;
    return failure("{}: name the target that was hit by number, not as {}", path.string(), event.target.text());
  }
  return make_plan(scenario).events;
}

// Plays the tapes to the checker, in the order of time.
class Playback {
 public:
  Playback(const Plan& plan, Audit& audit, TrueTime capture_start, const std::vector<PlannedEvent>& faults)
      : plan_(plan), audit_(audit), capture_start_(capture_start), faults_(faults) {}

  Result<MergedVerdict> play(std::vector<TapeReader>& tapes) {
    std::multimap<TrueTime, TapeReader*> next;
    for (TapeReader& tape : tapes) {
      if (!tape.at_end()) next.emplace(tape.time(), &tape);
    }
    while (!next.empty()) {
      TapeReader& tape = *next.extract(next.begin()).mapped();
      move_to(tape.time());
      const Result<> played =
          wire::dispatch<TapedGroup, TapedCapture, TapedEvent, TapedEventEnd, TapedFailure, TapeClosing>(
              tape.entry(), [&](auto& entry) { return take(std::move(entry)); });
      if (!played) return failure("{}: {}", tape.path().string(), played.error());
      if (tape.entry().type == static_cast<uint8_t>(TapeEntry::closing)) closed_.insert(&tape);
      tape.advance();
      if (!tape.at_end()) next.emplace(tape.time(), &tape);
    }
    for (const TapeReader& tape : tapes) {
      const bool has_clients = !tape.opening().machines.empty() || !tape.opening().outputs.empty();
      if (has_clients && !closed_.contains(&tape)) audit_.fail(fmt::format("{} is cut short", tape.path().string()));
    }
    return MergedVerdict{audit_.finish(now_, processes_), reference_, bare_timer_late_};
  }

 private:
  void move_to(TrueTime time) {
    now_ = std::max(now_, time);
    for (; !faults_.empty() && capture_start_ + faults_.front().at <= now_; faults_ = faults_.subspan(1)) {
      audit_.event_began(faults_.front(), faults_.front().event.target.first, capture_start_ + faults_.front().at);
    }
    if (now_ < next_advance_) return;
    next_advance_ = now_ + kAdvanceInterval;
    audit_.advance(now_);
  }

  Result<> take(TapedGroup entry) {
    audit_.take(std::move(entry.value));
    return {};
  }
  Result<> take(TapedCapture entry) {
    audit_.take(std::move(entry.value));
    return {};
  }
  Result<> take(TapedFailure entry) {
    audit_.fail(std::move(entry.value));
    return {};
  }
  Result<> take(TapedEvent entry) {
    if (entry.value >= plan_.events.size()) return failure("it names an event that the scenario lacks");
    const PlannedEvent& planned = plan_.events[entry.value];
    event_ids_[entry.value] = audit_.event_began(planned, planned.event.target.first, now_);
    return {};
  }
  Result<> take(TapedEventEnd entry) {
    if (event_ids_.contains(entry.value)) audit_.event_ended(event_ids_.at(entry.value), now_);
    return {};
  }
  Result<> take(const TapeClosing& entry) {
    processes_.insert(processes_.end(), entry.processes.begin(), entry.processes.end());
    reference_ = {std::max(reference_.median, entry.reference.median),
                  std::max(reference_.worst, entry.reference.worst),
                  std::max(reference_.silent_seconds, entry.reference.silent_seconds)};
    bare_timer_late_ = std::max(bare_timer_late_, Duration(static_cast<int64_t>(entry.bare_timer_late_ns.value)));
    return {};
  }

  const Plan& plan_;
  Audit& audit_;
  TrueTime capture_start_;
  std::span<const PlannedEvent> faults_;  // those still to come
  TrueTime now_{};
  TrueTime next_advance_{};
  std::map<uint64_t, size_t> event_ids_;
  std::set<const TapeReader*> closed_;
  std::vector<ProcessUse> processes_;
  ReferenceError reference_;
  Duration bare_timer_late_{};
};

}  // namespace

std::string MergedVerdict::text() const {
  const std::string silence =
      reference.silent_seconds > 0 ? fmt::format(", and unknown for {} s", reference.silent_seconds) : "";
  return fmt::format(
      "{}\nEach machine's true time was within {:.2f} ms of the reference ({:.2f} ms in its median second){}.\n"
      "Two machines may differ by twice that. No limit was eased for it.\n"
      "A bare timer beside the outputs woke up to {:.1f} ms late.",
      verdict.text(), to_ms(reference.worst), to_ms(reference.median), silence, to_ms(bare_timer_late));
}

std::string MergedVerdict::json() const {
  auto object = nlohmann::ordered_json::parse(verdict.json());
  object["reference_error"] = {{"worst_ms", to_ms(reference.worst)},
                               {"median_ms", to_ms(reference.median)},
                               {"silent_s", reference.silent_seconds}};
  object["bare_timer_late_ms"] = to_ms(bare_timer_late);
  return object.dump();
}

Result<MergedVerdict> merge_shares(const MergeOptions& options) {
  auto tapes = open_tapes(options.shares);
  if (!tapes) return tl::unexpected(tapes.error());
  const TapeOpening& opening = tapes->front().opening();
  const auto scenario = parse_scenario(opening.scenario, options.shares.front().string());
  if (!scenario) return tl::unexpected(scenario.error());
  const Plan plan = make_plan(*scenario);
  const auto faults =
      check_each_once(*tapes, &TapeOpening::machines, plan.machines.size(), "machine")
          .and_then([&] { return check_each_once(*tapes, &TapeOpening::outputs, plan.outputs.size(), "output"); })
          .and_then(
              [&] { return options.faults ? load_faults(*options.faults, *scenario) : std::vector<PlannedEvent>(); });
  if (!faults) return tl::unexpected(faults.error());
  const auto audit = Audit::open(plan, opening.capture_start, options.record);
  if (!audit) return tl::unexpected(audit.error());
  return Playback(plan, **audit, opening.capture_start, *faults).play(*tapes);
}

}  // namespace framealign::drill
