#include "node/store/serve/mirrors.h"

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kReviewInterval = 100ms;

}  // namespace

void Mirrors::MirrorLink::pass_on(StoredCamera& camera, const Entry& entry) {
  if (!ready_for(camera)) return;  // its readers then go to the holders
  put(camera.id, entry, true, host().now());
  host().count("frame_mirrored");
}

Mirrors::Mirrors(Host& host, Store& store, const View& view, std::string name)
    : host_(host),
      store_(store),
      view_(view),
      hello_{.purpose = Purpose::repair, .name = std::move(name), .instance = host.random()},
      links_([this](const Address& address) { return std::make_unique<MirrorLink>(host_, address, hello_); }),
      reviews_(host, kReviewInterval, [this] { review(); }) {}

Mirrors::~Mirrors() {
  for (StoredCamera& camera : store_.cameras()) camera.mirror = nullptr;
}

void Mirrors::review() {
  links_.follow(view_);
  links_.maintain(host_.now());
  for (StoredCamera& camera : store_.cameras()) route(camera);
}

void Mirrors::route(StoredCamera& camera) {
  camera.mirror = nullptr;
  camera.demand.mirrors = 0;
  if (camera.demand.spread() == 0 || camera.claim.state() != AgentState::alive) return;
  std::vector<MirrorLink*> targets;
  for (const Member* member : mirrors_for(view_, camera.name, camera.demand.spread())) {
    if (member->name != hello_.name) targets.push_back(&links_.to(*member));
  }
  camera.demand.mirrors = static_cast<uint32_t>(targets.size());
  camera.mirror = [&camera, targets = std::move(targets)](const Entry& entry) {
    for (MirrorLink* link : targets) link->pass_on(camera, entry);
  };
}

}  // namespace framealign
