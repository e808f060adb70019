#include "node/catalog/catalog_peers.h"

namespace framealign {
namespace {

constexpr Duration kTurnInterval = 1s;

}  // namespace

CatalogPeers::CatalogPeers(Host& host, NodeCatalog& catalog, const View& view, Hello self)
    : host_(host), view_(view), hello_(std::move(self)), peers_([this, &catalog](const Address& address) {
        return std::make_unique<Peer>(host_, address, hello_, catalog);
      }) {
  hello_.purpose = Purpose::control;
}

void CatalogPeers::maintain() {
  const MachineTime now = host_.now();
  peers_.follow(view_);
  peers_.maintain(now);
  std::vector<Peer*> reached;
  size_t answered = 0;
  size_t awaited = 0;
  for (const Member& member : view_.members) {
    if (member.name == hello_.name) continue;
    Peer& peer = peers_.to(member);
    if (peer.up()) reached.push_back(&peer);
    answered += peer.has_answered() ? 1 : 0;
    awaited += !peer.has_answered() && member.state != MemberState::absent ? 1 : 0;
  }
  // Each node has the whole catalog, so one member that cannot read its disk must not keep this one out of service.
  has_caught_up_ |= view_.era != 0 && awaited <= std::min<size_t>(answered, 1);
  if (reached.empty() || now < next_turn_) return;
  next_turn_ = now + kTurnInterval;
  reached[turn_++ % reached.size()]->ask();
}

void CatalogPeers::Peer::on_up() {
  is_asked_ = false;
  ask();
}

void CatalogPeers::Peer::ask() {
  if (!std::exchange(is_asked_, true)) send(FollowCatalog{.known = catalog_.catalog().versions(), .as_node = true});
}

Result<> CatalogPeers::Peer::handle(Message& message) {
  return wire::dispatch<CatalogNews>(message, [this](const CatalogNews& news) -> Result<> {
    is_asked_ &= news.answers == 0;
    has_answered_ |= news.answers != 0;
    // One record that this node cannot take must not cost it the others.
    for (const CatalogRecord& record : news.records) {
      if (!catalog_.take(record, NodeCatalog::From::node)) host().count("catalog_record_refused");
    }
    for (const Watermark& watermark : news.watermarks) std::ignore = catalog_.take(watermark, NodeCatalog::From::node);
    return {};
  });
}

}  // namespace framealign
