#include "node/server/routes.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kPulseInUse = 10ms;
constexpr Duration kIdlePulse = 250ms;
constexpr Duration kAboutTogether = 400ms;  // on a lossy link, each trunk waits out retransmissions of its own
constexpr Duration kSuspectSilence = 12ms;  // less than a client takes to notice the same death

}  // namespace

Routes::Routes(Host& host, std::string own_name, Listener::Accept accept)
    : host_(host),
      hello_{.purpose = Purpose::trunk, .name = std::move(own_name)},
      accept_(std::move(accept)),
      next_idle_pulse_(host.now()),
      pulse_timer_(host.make_timer([this] { pulse(); })) {
  pulse();
}

void Routes::follow(const View& view) {
  for (const Member& member : view.members) {
    if (member.name == hello_.name) {
      own_address_ = member.address;
    } else {
      trunks_.try_emplace(member.address, host_, member.address, hello_);
    }
  }
  std::erase_if(trunks_, [&](const auto& trunk) {
    return std::ranges::find(view.members, trunk.first, &Member::address) == view.members.end();
  });
}

void Routes::pulse() {
  const MachineTime now = host_.now();
  const bool idle_ones_too = now >= next_idle_pulse_;
  if (idle_ones_too) next_idle_pulse_ = now + kIdlePulse;
  in_use_ = false;
  for (auto& [address, trunk] : trunks_) {
    if (idle_ones_too || trunk.in_use()) trunk.pulse(now);
    in_use_ |= trunk.in_use();
  }
  pulse_timer_->set(in_use_ ? now + kPulseInUse : next_idle_pulse_);
}

std::vector<Address> Routes::fell_silent_together(Duration time) const {
  const MachineTime now = host_.now();
  Duration least = Duration::max();
  for (const auto& [address, trunk] : trunks_) {
    if (trunk.silence(now) > time) least = std::min(least, trunk.silence(now));
  }
  std::vector<Address> silent;
  for (const auto& [address, trunk] : trunks_) {
    if (trunk.silence(now) >= least && trunk.silence(now) - least < kAboutTogether) silent.push_back(address);
  }
  return silent;
}

// Each node ranks its peers in an order of its own, which spreads the work. All its barriers agree, so they share
// frames.
uint64_t Routes::distance_to(const Member& member) const {
  if (member.name == hello_.name) return 0;
  const auto trunk = trunks_.find(member.address);
  if (trunk == trunks_.end() || trunk->second.silence(host_.now()) > kSuspectSilence) return UINT64_MAX;
  return hash_of(bytes_of(member.name), hash_of(bytes_of(hello_.name)));
}

std::unique_ptr<Link> Routes::RoutedHost::connect(const Address& to, Link::Handler& handler) {
  if (to != routes_.own_address_ && mode_ == OutputMode::complete) return host_.connect(to, handler);
  auto [near, far] = PipeEnd::make_pair(host_, {.role = Role::node}, to.text());
  near->deliver_to(handler);
  if (mode_ == OutputMode::complete) near->receive_copies();
  if (to == routes_.own_address_) {
    PipeEnd::offer(std::move(far), routes_.accept_);
  } else if (const auto trunk = routes_.trunks_.find(to); trunk != routes_.trunks_.end()) {
    trunk->second.open_channel(std::move(far));
    if (!std::exchange(routes_.in_use_, true)) routes_.pulse_timer_->set(now());
  }
  return std::move(near);
}

}  // namespace framealign
