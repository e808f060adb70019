#include "node/store/catch_up.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kAskInterval = 200ms;

}  // namespace

void CatchUp::Witness::on_up() {
  answer.all_copied = false;
  send(CatchUpRequest{});
}

Result<> CatchUp::Witness::handle(Message& message) {
  return wire::dispatch<CatchUpAnswer>(message, [this](const CatchUpAnswer& latest) -> Result<> {
    answer = {latest.all_copied, std::max(answer.had_saved_until, latest.had_saved_until)};
    return {};
  });
}

CatchUp::CatchUp(Host& host, const Store& store, const View& view, Hello self)
    : host_(host),
      view_(view),
      hello_(std::move(self)),
      found_until_(store.found_until()),
      witnesses_([this](const Address& address) { return std::make_unique<Witness>(host_, address, hello_); }),
      asking_(host, kAskInterval, [this] { ask(); }) {
  hello_.purpose = Purpose::control;
  ask();
}

void CatchUp::ask() {
  witnesses_.follow(view_);
  witnesses_.maintain(host_.now());
  for (const Member& member : view_.members) {
    if (member.name == hello_.name) continue;
    if (Witness& witness = witnesses_.to(member); !witness.answer.all_copied) witness.send(CatchUpRequest{});
  }
}

// An absent member may hold the last copy of what this disk has lost. If it has lost nothing, that member's absence
// must not keep a restarted node out of service.
std::vector<std::string> CatchUp::awaited() const {
  const bool lost_history = std::ranges::any_of(
      witnesses_, [this](const auto& item) { return item.second->answer.had_saved_until > found_until_; });
  std::vector<std::string> names;
  for (const Member& member : view_.members) {
    if (member.name == hello_.name || (member.state == MemberState::absent && !lost_history)) continue;
    const Witness* witness = witnesses_.find(member.name);
    if (witness == nullptr || !witness->answer.all_copied) names.push_back(member.name);
  }
  return names;
}

}  // namespace framealign
