#include "apps/show/show_runner.h"

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <ranges>

#include "apps/cli/media_subcommands.h"
#include "platform/access/files.h"

namespace framealign::show {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeToPlan = 60s;

// It is not there, or holds only comments, as `init` leaves it.
bool says_nothing(const fs::path& file) {
  if (std::error_code error; !fs::exists(file, error) && !error) return true;
  const Result<std::string> text = read_file(file);
  return text && text->find('#') != std::string::npos &&
         std::ranges::all_of(std::views::split(*text, '\n'), [](auto line) { return line.empty() || line[0] == '#'; });
}

std::optional<Plan> read_plan(const Descriptor& file) {
  std::vector<std::byte> bytes(static_cast<size_t>(std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0)));
  if (::pread(file.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes)) return std::nullopt;
  return wire::decode<Plan>(bytes);
}

}  // namespace

Result<std::unique_ptr<ShowRunner>> ShowRunner::start(Options options) {
  options.host.coalesce = {};
  options.host.punctual = false;
  return RealHost::create(options.host).map([&](std::unique_ptr<RealHost>&& host) {
    return std::make_unique<ShowRunner>(std::move(options), std::move(host));
  });
}

ShowRunner::ShowRunner(Options options, std::unique_ptr<RealHost> host)
    : options_(std::move(options)),
      host_(std::move(host)),
      hangups_(host_->watch_signals({SIGHUP}, [this](int /*signal*/) { must_load_ = true; })),
      thread_([this] { run(); }) {}

ShowRunner::~ShowRunner() {
  phase_ = Phase::abandoned;
  host_->stop();
  if (thread_.joinable()) thread_.join();
}

KeptShow ShowRunner::keep() {
  phase_ = Phase::keeping;
  host_->stop();
  thread_.join();
  return options_.kept;
}

void ShowRunner::finish(RealHost& callers_host, const std::function<bool()>& hurry) {
  constexpr Duration kLookInterval = 10ms;
  phase_ = Phase::finishing;
  host_->stop();
  while (!finished_ && !hurry()) callers_host.run_until(callers_host.now() + kLookInterval);
}

void ShowRunner::run() {
  share_.emplace(shell_, options_, cli::media_program(), [this](const Plan& share) {
    const std::scoped_lock lock(share_mutex_);
    new_share_ = share;
  });
  while (phase_ == Phase::running) {
    if (std::exchange(must_load_, false)) load();
    tend();
  }
  if (phase_ == Phase::keeping) {
    options_.kept = share_->keep();
    return;
  }
  share_->stop();
  while (phase_ == Phase::finishing && !share_->is_idle()) tend();
  share_->say_goodbye();
  host_->run_until(MachineTime::min());
  finished_ = true;
}

void ShowRunner::tend() {
  share_->tend();
  host_->run_until(host_->now() + Supervisor::kTendInterval);
}

void ShowRunner::load() {
  if (!share_->is_reporting() && options_.may_be_absent && says_nothing(options_.file)) return share_->load_nothing();
  share_->begin_reporting();
  const Result<Plan> plan = ask_for_plan();
  if (phase_ == Phase::running) share_->load(plan);
}

std::optional<Plan> ShowRunner::take_new_share() {
  const std::scoped_lock lock(share_mutex_);
  return std::exchange(new_share_, std::nullopt);
}

// Only framealign-media knows its commands' options. The tasks are tended while it reads the file.
Result<Plan> ShowRunner::ask_for_plan() {
  const Descriptor answer(::memfd_create("plan", MFD_CLOEXEC));
  if (!answer) return failure("{}", errno_text());
  const std::string prefix = fmt::format("framealign {}: ", cli::kShowCommand.name);
  std::string complaint;
  const auto planner = Child::start(
      *host_, {.arguments = {cli::media_program(), std::string(cli::kShowCommand.name), "--plan", options_.file},
               .output = answer.get(),
               .on_line = [&](std::string_view line) {
                 complaint += line.substr(line.starts_with(prefix) ? prefix.size() : 0);
               }});
  if (!planner) return tl::unexpected(planner.error());
  const MachineTime deadline = host_->now() + kTimeToPlan;
  std::optional<Child::Ending> ending;
  while (!(ending = (*planner)->ending()) && phase_ == Phase::running && host_->now() < deadline) tend();
  const bool succeeded = ending && !ending->by_signal && ending->number == 0;
  if (!succeeded && !complaint.empty()) return failure("{}", complaint);
  const std::optional<Plan> plan = succeeded ? read_plan(answer) : std::nullopt;
  if (!plan) return failure("{} could not be read", options_.file.string());
  return *plan;
}

}  // namespace framealign::show
