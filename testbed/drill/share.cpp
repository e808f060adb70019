#include "testbed/drill/share.h"

#include <algorithm>
#include <charconv>

#include "testbed/drill/bare_timer.h"
#include "testbed/drill/drill_context.h"
#include "testbed/drill/needs.h"
#include "testbed/drill/tape.h"

namespace framealign::drill {
namespace {

constexpr Duration kReferenceLimit = 30s;

bool runs_here(const Plan& plan, const ShareOptions& options, Party party) {
  if (party.kind == TargetKind::node) return std::ranges::count(options.own_nodes, party.index) > 0;
  const uint32_t index = party.kind == TargetKind::camera ? plan.cameras.at(party.index).machine : party.index;
  return options.own_clients && options.own_clients->holds(index);
}

// Takes the checker's place, and only writes down what it is told.
class TapeAudit : public Audit {
 public:
  TapeAudit(const Plan& plan, const ShareOptions& options, TapeWriter& tape, const Board& board,
            const ReferenceFollower* reference)
      : plan_(plan), options_(options), tape_(tape), board_(board), reference_(reference) {
    TapeOpening opening{to_toml(plan.scenario), options.capture_start};
    for (const MachinePlan& machine : plan.machines) {
      if (runs_here(plan, options, {TargetKind::machine, machine.index})) opening.machines.push_back(machine.index);
    }
    for (const OutputPlan& output : plan.outputs) {
      if (runs_here(plan, options, {TargetKind::output, output.index})) opening.outputs.push_back(output.index);
    }
    write(opening);
    if (!opening.outputs.empty()) bare_timer_.emplace(board, options.capture_start, capture_end() + kMaxLiveAge);
  }

  void take(CaptureBatch batch) override {
    frames_taken_ += batch.taken.size();
    write(TapedCapture{std::move(batch)});
  }

  void take(OutputBatch batch) override {
    frames_received_ += static_cast<uint64_t>(std::ranges::count(batch.rows, RowKind::frame, &OutputRow::kind));
    if (!batch.cursor.empty()) cursors_[batch.output] = std::exchange(batch.cursor, {});
    write(TapedGroup{std::move(batch)});
  }

  // Every share fires every event, and the one that runs the target writes it down.
  size_t event_began(const PlannedEvent& planned, uint32_t target, TrueTime /*now*/) override {
    const auto place = static_cast<size_t>(&planned - plan_.events.data());
    if (runs_here(plan_, options_, {planned.event.target.kind, target})) write(TapedEvent{place});
    return place;
  }
  void event_ended(size_t id, TrueTime /*now*/) override { write(TapedEventEnd{id}); }

  void fail(std::string what) override {
    write(TapedFailure{what});
    failures_.push_back(std::move(what));
  }

  void advance(TrueTime /*now*/) override {
    written_ = written_.and_then([&] { return tape_.flush(); });
  }
  // An output that outlived the nodes would close with gaps.
  bool drained() const override {
    constexpr Duration kNodesStay = 3s;
    return board_.true_now() >= capture_end() + options_.drain + (options_.own_clients ? 0s : kNodesStay);
  }

  std::string progress() const override {
    return fmt::format("{:.0f} of {:.0f} s: {} frames captured and {} received here",
                       to_seconds(board_.true_now() - options_.capture_start), to_seconds(plan_.duration),
                       frames_taken_, frames_received_);
  }

  std::vector<std::byte> cursor_of(uint32_t output) const override {
    return cursors_.contains(output) ? cursors_.at(output) : std::vector<std::byte>();
  }

  Verdict finish(TrueTime now, std::vector<ProcessUse> processes) override {
    TapeClosing closing;
    for (ProcessUse& use : processes) closing.processes.push_back({std::move(use)});
    if (reference_ != nullptr)
      closing.reference = reference_->error_between(options_.capture_start, capture_end() + kMaxLiveAge);
    if (bare_timer_) closing.bare_timer_late_ns.value = static_cast<uint64_t>(bare_timer_->worst_lateness().count());
    write(closing);
    advance(now);
    if (!written_) failures_.push_back(written_.error());
    return {.failures = failures_};
  }

 private:
  template <class Entry>
  void write(const Entry& entry) {
    tape_.write(board_.true_now(), entry);
  }
  TrueTime capture_end() const { return options_.capture_start + plan_.duration; }

  const Plan& plan_;
  const ShareOptions& options_;
  TapeWriter& tape_;
  const Board& board_;
  const ReferenceFollower* reference_;
  std::optional<BareTimer> bare_timer_;
  std::map<uint32_t, std::vector<std::byte>> cursors_;
  std::vector<std::string> failures_;
  Result<> written_;
  uint64_t frames_taken_ = 0;
  uint64_t frames_received_ = 0;
};

Result<> check_share(const Plan& plan, const ShareOptions& options) {
  if (!plan.sites.empty()) return failure("a drill that is split over machines cannot have a `site`");
  if (plan.scenario.cluster.networks > 1 && options.nodes.size() != kMostNetworks * plan.nodes.size())
    return failure(
        "the scenario has two networks, so --nodes needs each node's first address, and then each one's second");
  if (options.nodes.size() != plan.scenario.cluster.networks * plan.nodes.size()) {
    return failure("--nodes has {} addresses, but the scenario has {} nodes, counting any that are added",
                   options.nodes.size(), plan.nodes.size());
  }
  for (const uint32_t node : options.own_nodes) {
    if (node >= plan.nodes.size()) return failure("--node {}: the scenario has no such node", node);
  }
  if (options.own_nodes.empty() && !options.own_clients) return failure("give --node, --clients or both");
  if (options.own_clients && !options.reference) return failure("--clients needs --reference");
  if (plan.scenario.cluster.tls && !(options.keys.in_use && options.keys.encrypt)) {
    return failure("the scenario has tls = true: give --key, without --unencrypted");
  }
  for (const PlannedEvent& planned : plan.events) {
    if (planned.event.target.selection == Selection::numbers) continue;
    return failure("no share knows which node is {}: name it by number, or cause this {} from outside",
                   planned.event.target.text(), name_of(planned.event.kind));
  }
  return {};
}

Result<std::unique_ptr<DrillContext>> open_venue(const Plan& plan, const ShareOptions& options) {
  uint64_t disk_bytes = 0;
  for (const uint32_t node : options.own_nodes) disk_bytes += disk_bytes_for(plan, plan.nodes[node]);
  auto workspace =
      options.own_clients
          ? Workspace::create(options.folder, disk_bytes)
          : Workspace::resume(options.folder, disk_bytes,
                              fmt::format("{}-{}", to_ns(options.capture_start), options.own_nodes.front()));
  if (!workspace) return tl::unexpected(workspace.error());
  return DrillContext::open(plan, std::move(*workspace));
}

// Gives null if it was interrupted.
Result<std::unique_ptr<ReferenceFollower>> find_reference(DrillContext& venue, const ShareOptions& options) {
  auto follower = ReferenceFollower::start(*options.reference, options.keys, venue.board());
  if (!follower) return follower;
  for (const Duration limit = raw_now() + kReferenceLimit; !(*follower)->settled();) {
    if (!venue.wait(100ms)) return nullptr;
    if (raw_now() > limit) return failure("no reference clock answers at {} with this key", options.reference->text());
  }
  const Duration left = options.capture_start - venue.board().true_now();
  if (left < 2 * kLeadIn) return failure("--start-at is {:.0f} s too early", to_seconds(2 * kLeadIn - left) + 1);
  return follower;
}

}  // namespace

Result<Slice> Slice::parse(std::string_view text) {
  Slice slice;
  const char* end = text.end();
  const auto first = std::from_chars(text.begin(), end, slice.place);
  if (first.ec == std::errc() && first.ptr != end && *first.ptr == '/') {
    const auto second = std::from_chars(first.ptr + 1, end, slice.count);
    if (second.ec == std::errc() && second.ptr == end && slice.place < slice.count) return slice;
  }
  return failure("\"{}\" is not a slice such as 0/4 or 3/4", text);
}

Result<std::optional<std::vector<std::string>>> run_share(const Plan& plan, const ShareOptions& options) {
  const auto opened = check_share(plan, options).and_then([&] { return open_venue(plan, options); });
  if (!opened) return tl::unexpected(opened.error());
  DrillContext& venue = **opened;
  auto tape = TapeWriter::create(options.record);
  if (!tape) return tl::unexpected(tape.error());

  // Nodes record no times, so the time of day is true enough for them.
  venue.board().true_line.store({raw_now(), TrueTime(std::chrono::system_clock::now().time_since_epoch())});
  Result<std::unique_ptr<ReferenceFollower>> reference;
  if (options.own_clients) {
    reference = find_reference(venue, options);
    if (!reference) return tl::unexpected(reference.error());
    if (*reference == nullptr) return std::nullopt;
  }

  const StageOptions stage{.nodes = options.nodes,
                           .beyond_loopback = options.keys.in_use,
                           .keys = options.keys,
                           .runs_here = [&](Party party) { return runs_here(plan, options, party); }};
  if (const Result<> built = venue.build_stage(stage, options.verbose); !built) return tl::unexpected(built.error());
  Director director(plan, venue.stage(), options.capture_start,
                    std::make_unique<TapeAudit>(plan, options, *tape, venue.board(), reference->get()));
  if (!venue.perform(director)) return std::nullopt;
  return director.verdict().map([](const Verdict& verdict) { return std::optional(verdict.failures); });
}

}  // namespace framealign::drill
