#include "testbed/drill/drill_context.h"

#include <csignal>

#include "testbed/drill/needs.h"

namespace framealign::drill {
namespace {

// Rows can wait, and a loop that woke for each of them would take cores from the show.
constexpr Duration kCoalesce = 5ms;

}  // namespace

Result<std::unique_ptr<DrillContext>> DrillContext::open(const Plan& plan, std::unique_ptr<Workspace> workspace) {
  if (const Result<> fits = check_fits_board(plan); !fits) return tl::unexpected(fits.error());
  raise_descriptor_limit();
  auto board = SharedMemory::create(sizeof(Board));
  if (!board) return tl::unexpected(board.error());
  auto host = RealHost::create({.coalesce = kCoalesce});
  if (!host) return tl::unexpected(host.error());
  return std::make_unique<DrillContext>(plan, std::move(workspace), std::move(*board), std::move(*host));
}

DrillContext::DrillContext(const Plan& plan, std::unique_ptr<Workspace> workspace, std::unique_ptr<SharedMemory> board,
                           std::unique_ptr<RealHost> host)
    : plan_(plan),
      workspace_(std::move(workspace)),
      board_(std::move(board)),
      host_(std::move(host)),
      signals_(host_->watch_signals({SIGINT, SIGTERM, SIGHUP}, [this](int) { interrupted_ = true; })) {}

bool DrillContext::wait(Duration span) {
  return !host_->run_until([this] { return interrupted_; }, host_->now() + span);
}

Result<PacketSwitch*> DrillContext::build_switch() {
  const std::span<Station> stations = board().stations;
  const size_t count = station_count(plan_);
  return PacketSwitch::create(stations.first(count), plan_.scenario.seed,
                              stations.subspan(kMaxStations, plan_.scenario.cluster.networks > 1 ? count : 0))
      .map([this](auto made) { return (switch_ = std::move(made)).get(); });
}

Result<> DrillContext::build_stage(StageOptions options, bool verbose) {
  if (verbose) {
    options.log = [this](PartId part, const std::string& text) {
      console_.say(stamped(fmt::format("{}: {}", part.text(), text)));
    };
  }
  return RealStage::create(*host_, plan_, *workspace_, *board_, std::move(options)).map([this](auto stage) {
    stage_ = std::move(stage);
  });
}

bool DrillContext::perform(Director& director) {
  director_ = &director;
  director.narrate = [this](const std::string& text) { console_.say(stamped(text)); };
  stage_->report_to(director);
  while (const auto next = director.advance()) {
    if (!wait(*next - stage_->now())) break;
    if (!console_.wants_progress()) continue;
    console_.show_progress(director.audit() != nullptr ? director.audit()->progress() : stage_->lock_progress());
  }
  for (const std::string& line : stage_->load().lines()) console_.say(line);
  stage_.reset();
  return !interrupted_;
}

std::string DrillContext::stamped(std::string_view text) {
  if (director_->audit() == nullptr) return std::string(text);
  return fmt::format("{:7.2f} s  {}", to_seconds(board().true_now() - director_->capture_start()), text);
}

}  // namespace framealign::drill
