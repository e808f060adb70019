#include "node/routes.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kAttentivePulse = 10ms;
constexpr Duration kIdlePulse = 250ms;
constexpr Duration kSuspectSilence = 12ms;  // less than a client takes to notice the same death

}  // namespace

Routes::Routes(Host& host, std::string own_name, Listener::Accept accept)
    : host_(host),
      hello_{.purpose = Purpose::trunk, .name = std::move(own_name)},
      accept_(std::move(accept)),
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

std::shared_ptr<const void> Routes::attention() {
  if (attention_.use_count() == 1) pulse_timer_->set(host_.now());
  return attention_;
}

void Routes::pulse() {
  const MachineTime now = host_.now();
  pulse_timer_->set(now + (attention_.use_count() > 1 ? kAttentivePulse : kIdlePulse));
  for (auto& [address, trunk] : trunks_) trunk.pulse(now);
}

std::vector<Address> Routes::silent_for(Duration time) const {
  const MachineTime now = host_.now();
  std::vector<Address> silent;
  for (const auto& [address, trunk] : trunks_) {
    if (trunk.silence(now) > time) silent.push_back(address);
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
  if (to == routes_.own_address_) {
    auto [near, far] = PipeEnd::make_pair(host_, {.role = Role::node}, to.text());
    near->deliver_to(handler);
    PipeEnd::offer(std::move(far), routes_.accept_);
    return std::move(near);
  }
  const auto trunk = routes_.trunks_.find(to);
  return use_trunks_ && trunk != routes_.trunks_.end() ? trunk->second.open_channel(handler)
                                                       : host_.connect(to, handler);
}

}  // namespace framealign
