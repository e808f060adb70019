#include <sched.h>

#include <CLI/CLI.hpp>
#include <future>

#include "cluster/lane/lane_link.h"
#include "platform/io/real_host.h"
#include "testbed/drill/packet_switch.h"

// Sends cameras' frames over one hop of real packets, and prints how long they took. See journal/lane-sockets.md.

namespace framealign::drill {
namespace {

constexpr int kFps = 60;
constexpr double kKeyframeRatio = 8;
constexpr Duration kSettling = 2s;  // in which frames do not count, and again for the last ones to arrive

struct Options {
  double rtt_ms = 60;
  double loss = 0.01;
  double burst_ms = 0;
  double jitter_ms = 0;
  double reordered = 0;
  double link_mbps = 1000;
  double queue_ms = 30;
  int cameras = 4;
  double mbps = 8;
  double due_ms = 1000;
  double seconds = 20;
  uint64_t seed = 1;
  bool tcp = false;
};

struct Stamped {
  static constexpr auto kType = MessageType::put;
  Duration ready{};
  FRAMEALIGN_FIELDS(ready)
};

class Hop {
 public:
  explicit Hop(const Options& options) : options_(options) {
    const bool in_bursts = options.burst_ms > 0;
    const ImpairedPath way{.delay = from_ms(options.rtt_ms / 2),
                           .congestion = {.queue = from_ms(options.jitter_ms),
                                          .loss = in_bursts ? 0 : options.loss,
                                          .burst_loss = in_bursts ? options.loss : 0,
                                          .burst = from_ms(options.burst_ms),
                                          .reordered = options.reordered}};
    stations_[1].wiring.store({.out = way,
                               .in = way,
                               .bits_per_second = options.link_mbps * 1e6,
                               .queue_limit = from_ms(options.queue_ms),
                               .bursts_seed = options.seed});
    switch_ = PacketSwitch::create(stations_, options.seed).value();
  }

  void run() {
    auto sending = std::async(std::launch::async, [this] { return send(); });
    std::vector<Duration> delays = std::async(std::launch::async, [this] { return receive(); }).get();
    const size_t sent = sending.get();
    std::ranges::sort(delays);
    fmt::print("{} of {} frames", delays.size(), sent);
    if (!delays.empty()) {
      fmt::print(": median {:.1f} ms, p99 {:.1f}, worst {:.1f}", to_ms(delays[delays.size() / 2]),
                 to_ms(delays[delays.size() * 99 / 100]), to_ms(delays.back()));
    }
    fmt::print("\n");
  }

 private:
  struct End final : Link::Handler {
    End(const Hop& hop, StationId station, Role role) : counts_from(hop.counts_from_) {
      invariant(setns(hop.switch_->network_of(station), CLONE_NEWNET) == 0);
      host = RealHost::create({.key = hop.issuer_.issue({"key", role}).value()}).value();
      link = std::make_unique<LaneLink>(*host, *this);
    }
    void on_message(Message& message) override {
      const Duration ready = wire::decode<Stamped>(message.body).value_or(Stamped{}).ready;
      if (ready >= counts_from) delays.push_back(raw_now() - ready);
    }
    void on_closed(const std::string& /*reason*/) override { host->stop(); }

    Duration counts_from;
    std::unique_ptr<RealHost> host;
    std::unique_ptr<LaneLink> link;
    std::vector<Duration> delays;
  };

  size_t send() const {
    End end(*this, 0, Role::node);
    bool connected = false;
    const auto port = end.host->open_datagrams({address_}, [](const Datagram& /*stray*/) {}).value();
    const auto listener = end.host->listen(address_, [&](std::unique_ptr<Link> link) {
      Link::Handler& handler = end.link->accept(std::move(link));
      if (!options_.tcp) end.link->offer_lane();
      connected = true;
      return &handler;
    });
    if (!end.host->run_until([&] { return connected; }, MachineTime(counts_from_))) return 0;

    const double usual_bytes = options_.mbps * 1e6 / 8 / (kFps - 1 + kKeyframeRatio);
    const auto zeros = [](double bytes) { return Bytes::adopt(std::vector<std::byte>(static_cast<size_t>(bytes))); };
    const std::array frames{zeros(usual_bytes * kKeyframeRatio), zeros(usual_bytes)};
    size_t counted = 0;
    for (const auto& [ready, is_key] : draw_frames()) {
      end.host->run_until(MachineTime(ready));
      end.link->set_urgency(Urgency{MachineTime(ready), MachineTime(ready + from_ms(options_.due_ms))});
      wire::send(*end.link, Stamped{ready}, frames[is_key ? 0 : 1]);
      counted += ready >= counts_from_ ? 1 : 0;
    }
    end.host->run_until(MachineTime(ends_ + kSettling));
    return counted;
  }

  std::multimap<Duration, bool> draw_frames() const {
    std::multimap<Duration, bool> frames;
    std::mt19937_64 random(options_.seed);
    for (int camera = 0; camera < options_.cameras; ++camera) {
      Duration ready = raw_now() + from_seconds(std::uniform_real_distribution<>()(random));
      for (int number = 0; ready < ends_; ++number, ready += Duration(1s) / kFps)
        frames.emplace(ready, number % kFps == 0);
    }
    return frames;
  }

  std::vector<Duration> receive() const {
    End end(*this, 1, Role::output);
    end.host->run_until(end.host->now() + 100ms);  // until the other end listens
    end.link->connect(address_);
    end.host->run_until(MachineTime(ends_ + kSettling));
    return end.delays;
  }

  Options options_;
  Issuer issuer_ = Issuer::for_new_cluster();
  std::array<Station, 2> stations_;
  std::unique_ptr<PacketSwitch> switch_;
  Address address_{PacketSwitch::host_of(0), 7300};
  Duration counts_from_ = raw_now() + kSettling;
  Duration ends_ = counts_from_ + from_seconds(options_.seconds);
};

int study(int count, char** arguments) {
  Options options;
  CLI::App app("Times frames over one hop of real packets");
  app.option_defaults()->always_capture_default();
  app.add_option("--rtt-ms", options.rtt_ms);
  app.add_option("--loss", options.loss, "The share of packets, each way");
  app.add_option("--burst-ms", options.burst_ms, "Packets vanish for this long at a time");
  app.add_option("--jitter-ms", options.jitter_ms);
  app.add_option("--reordered", options.reordered, "The share of packets");
  app.add_option("--link-mbps", options.link_mbps);
  app.add_option("--queue-ms", options.queue_ms);
  app.add_option("--cameras", options.cameras);
  app.add_option("--mbps", options.mbps, "Of each camera");
  app.add_option("--due-ms", options.due_ms, "From a frame being ready until it is needed");
  app.add_option("--seconds", options.seconds);
  app.add_option("--seed", options.seed);
  app.add_flag("--tcp", options.tcp, "Open no lane");
  CLI11_PARSE(app, count, arguments);
  if (const Result<> allowed = gain_right_to_make_networks(); !allowed) {
    fmt::print(stderr, "cannot impair real packets: {}\n", allowed.error());
    return 1;
  }
  Hop(options).run();
  return 0;
}

}  // namespace
}  // namespace framealign::drill

// NOLINTNEXTLINE(bugprone-exception-escape): a study that cannot be set up may abort
int main(int count, char** arguments) { return framealign::drill::study(count, arguments); }
