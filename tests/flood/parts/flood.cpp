#include "flood/parts/flood.h"

#include <future>
#include <list>
#include <numeric>

namespace framealign::flood {
namespace {

constexpr uint32_t kCamerasPerAgent = 100;
constexpr uint32_t kCamerasPerOutput = 200;
constexpr Duration kTimeToConnect = 300ms;

// A node that began alone on an empty disk never calls itself ready.
bool is_serving(const NodeReport& report) {
  return report.view.era != 0 && report.now != ClusterTime{} && !report.store.recovering;
}

// Some of the cameras, with one thread for their agents and one for their outputs.
class Share {
 public:
  Share(const LoneNode& node, const Flood& flood, uint32_t number, NodeReport report, MachineTime reported_at)
      : node_(node),
        flood_(flood),
        report_(std::move(report)),
        reported_at_(reported_at),
        first_(flood.cameras * number / flood.shares),
        count_((flood.cameras * (number + 1) / flood.shares) - first_) {
    for (uint32_t place = 0; place < count_; ++place) {
      for (ClusterTime time = start_of(place); time < end_; time += kPeriod) {
        ++expected_.sent;
        expected_.watched += is_watched(first_ + place) && time >= warm_from_ ? 1 : 0;
        expected_.to_record += is_recorded(first_ + place) ? 1 : 0;
      }
    }
  }

  Tally run() const {
    std::future<Tally> outputs = std::async(std::launch::async, &Share::run_outputs, this);
    Tally tally = expected_;
    tally.add(run_agents());
    tally.add(outputs.get());
    return tally;
  }

 private:
  ClusterTime start_of(uint32_t place) const {
    const uint32_t first_of_its_agent = place / kCamerasPerAgent * kCamerasPerAgent;
    return report_.now + kTimeToConnect + (flood_.warm_up * first_of_its_agent / count_ / 2);
  }

  MachineTime deadline() const { return reported_at_ + (end_ - report_.now) + flood_.patience; }

  Tally run_agents() const {
    const auto host = node_.make_client_host(Role::agent);
    Stage stage(*host, node_, report_, reported_at_);
    std::list<Agent> agents;
    for (uint32_t done = 0; done < count_; done += kCamerasPerAgent)
      agents.emplace_back(stage, first_ + done, first_ + std::min(done + kCamerasPerAgent, count_), start_of(done),
                          end_);
    host->run_until([&] { return stage.tally.saved >= expected_.sent; }, deadline());
    return stage.tally;
  }

  Tally run_outputs() const {
    const auto host = node_.make_client_host(Role::output);
    Stage stage(*host, node_, report_, reported_at_);
    stage.warm_from = warm_from_;
    std::vector<uint32_t> cameras(count_);
    std::iota(cameras.begin(), cameras.end(), first_);
    std::ranges::sort(cameras, {}, [](uint32_t camera) { return hash_of(wire::encode(camera)); });
    std::list<Viewer> viewers;
    std::list<Recorder> recorders;
    for (uint32_t done = 0; done < count_; done += kCamerasPerOutput) {
      const std::vector<uint32_t> some(cameras.begin() + done,
                                       cameras.begin() + std::min(done + kCamerasPerOutput, count_));
      viewers.emplace_back(stage, some);
      recorders.emplace_back(stage, some);
    }
    const auto is_over = [&] {
      return stage.tally.recorded >= expected_.to_record &&
             (stage.tally.on_time >= expected_.watched || stage.now() > end_ + kDelay);
    };
    host->run_until(is_over, deadline());
    return stage.tally;
  }

  const LoneNode& node_;
  Flood flood_;
  NodeReport report_;
  MachineTime reported_at_;
  uint32_t first_;
  uint32_t count_;
  ClusterTime warm_from_ = report_.now + kTimeToConnect + flood_.warm_up;
  ClusterTime end_ = warm_from_ + flood_.span;
  Tally expected_;
};

}  // namespace

NodeReport await_report(RealHost& host, const LoneNode& node) {
  for (const MachineTime deadline = host.now() + 15s; host.now() < deadline; host.run_until(host.now() + 50ms)) {
    Inspector inspector(host, node);
    host.run_until([&] { return inspector.report.has_value(); }, host.now() + 500ms);
    if (inspector.report && is_serving(*inspector.report)) return *inspector.report;
  }
  throw std::runtime_error("the node does not start");
}

Tally run(const LoneNode& node, const Flood& flood, const std::function<void(RealHost&, MachineTime)>& while_warm) {
  const auto host = node.make_client_host(Role::viewer);
  const NodeReport report = await_report(*host, node);
  const MachineTime reported_at = host->now();
  std::vector<std::future<Tally>> shares(flood.shares);
  for (uint32_t share = 0; share < flood.shares; ++share) {
    shares[share] =
        std::async(std::launch::async, [&, share] { return Share(node, flood, share, report, reported_at).run(); });
  }
  if (while_warm) while_warm(*host, reported_at + kTimeToConnect + flood.warm_up);
  Tally tally;
  for (std::future<Tally>& share : shares) tally.add(share.get());
  return tally;
}

Tally read_back(const LoneNode& node, const Flood& flood, uint64_t frames) {
  const NodeReport report = await_report(*node.make_client_host(Role::viewer), node);
  const auto host = node.make_client_host(Role::output);
  Stage stage(*host, node, report, host->now());
  std::vector<uint32_t> cameras(flood.cameras);
  std::iota(cameras.begin(), cameras.end(), 0);
  Recorder recorder(stage, cameras);
  host->run_until([&] { return stage.tally.recorded >= frames; }, host->now() + flood.patience);
  return stage.tally;
}

}  // namespace framealign::flood
