#include "testbed/drill/reference_clock.h"

#include <algorithm>
#include <csignal>

namespace framealign::drill {
namespace {

constexpr Duration kProbeInterval = 9700us;  // in step with no frame rate, so some probes miss every burst
constexpr size_t kSettlingSeconds = 5;
constexpr size_t kFittedSeconds = 30;
constexpr double kSteeringSeconds = 5;
constexpr Duration kLeastDoubt = 50us;

struct Probe {
  MachineTime sent{};
  TrueTime received{};
  TrueTime answered{};
  FRAMEALIGN_FIELDS(sent, received, answered)
};

Result<std::unique_ptr<RealHost>> keyed_host(const DrillKeys& keys, Role role) {
  HostOptions options;
  if (keys.in_use) {
    if (const Result<> keyed = keys.equip(options, role); !keyed) return tl::unexpected(keyed.error());
  }
  return RealHost::create(std::move(options));
}

}  // namespace

Result<> serve_reference(const Address& at, const DrillKeys& keys) {
  const auto created = keyed_host(keys, Role::node);
  if (!created) return tl::unexpected(created.error());
  RealHost& host = **created;
  const TrueTime zero(host.wall_now().time_since_epoch() - host.now().time_since_epoch());
  const auto socket = host.open_datagrams({at}, [&](const Datagram& datagram) {
    if (const auto probe = wire::decode<Probe>(datagram.bytes)) {
      datagram.reply(wire::encode(
          Probe{probe->sent, zero + datagram.received.time_since_epoch(), zero + host.now().time_since_epoch()}));
    }
  });
  if (!socket) return tl::unexpected(socket.error());
  const auto signals = host.watch_signals({SIGINT, SIGTERM, SIGHUP}, [&](int) { host.stop(); });
  host.run();
  return {};
}

TrueLine ReferenceFit::steer(const TrueLine& line, Duration raw, ReferenceLimits limits) {
  const Duration width = limits.most - limits.least;
  const Duration middle = raw - 500ms;
  points_.push_back({middle, line.at(middle) + limits.least + width / 2, width});
  if (points_.size() > kFittedSeconds) points_.pop_front();
  const TrueLine goal = best(raw);
  return {raw, line.at(raw), goal.rate_error + to_seconds(goal.time - line.at(raw)) / kSteeringSeconds};
}

// Weighted least squares. A second's middle is off by at most half of what queues added to its width.
TrueLine ReferenceFit::best(Duration raw) const {
  const Duration narrowest = std::ranges::min(points_, {}, &Point::width).width;
  const Point& origin = points_.back();
  double weights = 0;
  double x = 0;
  double y = 0;
  double xx = 0;
  double xy = 0;
  for (const Point& point : points_) {
    const double doubt = to_seconds(point.width - narrowest + kLeastDoubt);
    const double weight = 1 / (doubt * doubt);
    const double age = to_seconds(point.raw - origin.raw);
    const double lead = to_seconds(point.time - origin.time - (point.raw - origin.raw));
    weights += weight;
    x += weight * age;
    y += weight * lead;
    xx += weight * age * age;
    xy += weight * age * lead;
  }
  const double slope = points_.size() < 2 ? 0 : (weights * xy - x * y) / (weights * xx - x * x);
  const TrueLine fitted{origin.raw, origin.time + from_seconds((y - slope * x) / weights), slope};
  return {raw, fitted.at(raw), slope};
}

Result<std::unique_ptr<ReferenceFollower>> ReferenceFollower::start(const Address& reference, const DrillKeys& keys,
                                                                    Board& board) {
  auto host = keyed_host(keys, Role::output);
  if (!host) return tl::unexpected(host.error());
  auto follower = std::make_unique<ReferenceFollower>(std::move(*host), reference, board);
  ReferenceFollower& self = *follower;
  auto socket = self.host_->open_datagrams({}, [&self](const Datagram& datagram) { self.take(datagram); });
  if (!socket) return tl::unexpected(socket.error());
  self.socket_ = std::move(*socket);
  self.thread_ = std::jthread([&self] {
    RealHost& host = *self.host_;
    const Ticker probes(host, kProbeInterval,
                        [&] { self.socket_->send(self.reference_, wire::encode(Probe{host.now()})); });
    const Ticker seconds(host, 1s, [&] { self.end_second(); });
    host.run();
  });
  return follower;
}

ReferenceFollower::ReferenceFollower(std::unique_ptr<RealHost> host, Address reference, Board& board)
    : host_(std::move(host)), reference_(std::move(reference)), board_(board) {}

void ReferenceFollower::take(const Datagram& datagram) {
  const auto probe = wire::decode<Probe>(datagram.bytes);
  if (!probe) return;
  const TrueLine line = board_.true_line.load();
  limits_.most = std::min(limits_.most, probe->received - line.at(probe->sent.time_since_epoch()));
  limits_.least = std::max(limits_.least, probe->answered - line.at(datagram.received.time_since_epoch()));
}

void ReferenceFollower::end_second() {
  const ReferenceLimits limits = std::exchange(limits_, {});
  if (limits.known()) {
    const Duration raw = raw_now();
    const TrueLine steered = fit_.steer(board_.true_line.load(), raw, limits);
    board_.true_line.store(settled_ ? steered : fit_.best(raw));
    if (fit_.seconds() >= kSettlingSeconds) settled_ = true;
  }
  const std::scoped_lock lock(mutex_);
  history_.emplace_back(board_.true_now(), limits);
}

ReferenceError ReferenceFollower::error_between(TrueTime start, TrueTime end) const {
  const std::scoped_lock lock(mutex_);
  ReferenceError error;
  std::vector<Duration> bounds;
  for (const auto& [time, limits] : history_) {
    if (time < start || time > end + 1s) continue;
    if (limits.known()) {
      bounds.push_back(limits.bound());
    } else {
      ++error.silent_seconds;
    }
  }
  if (bounds.empty()) return error;
  std::ranges::sort(bounds);
  return {bounds[bounds.size() / 2], bounds.back(), error.silent_seconds};
}

}  // namespace framealign::drill
