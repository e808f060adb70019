#include "media/out/command_loop.h"

#include <csignal>

namespace framealign::media {
namespace {

class RealLoop final : public CommandLoop {
 public:
  explicit RealLoop(std::unique_ptr<RealHost> host)
      : host_(std::move(host)),
        signals_(host_->watch_signals({SIGINT, SIGTERM}, [this](int /*signal*/) { ++signals_caught_; })) {}

  Host& host() override { return *host_; }
  void run_until(const std::function<bool()>& done, MachineTime deadline) override { host_->run_until(done, deadline); }
  int signals_caught() const override { return signals_caught_; }

 private:
  std::unique_ptr<RealHost> host_;
  int signals_caught_ = 0;
  std::unique_ptr<WatchHandle> signals_;
};

}  // namespace

Result<std::unique_ptr<CommandLoop>> CommandLoop::open(const HostOptions& options) {
  return RealHost::create(options).map([](std::unique_ptr<RealHost>&& host) -> std::unique_ptr<CommandLoop> {
    return std::make_unique<RealLoop>(std::move(host));
  });
}

}  // namespace framealign::media
