#include "playout/complete/frame_lookup.h"

namespace framealign {

FrameLookup::FrameLookup(Host& host, const std::string& name, const View& view)
    : view_(view),
      hello_{.purpose = Purpose::read, .name = name, .instance = host.random()},
      links_(
          [this, &host](const Address& address) { return std::make_unique<Asker>(host, address, hello_, finder_); }) {}

void FrameLookup::maintain(MachineTime now) {
  links_.follow(view_);
  links_.maintain(now);
  std::vector<NodeLink*> stores;
  stores.reserve(view_.members.size());
  for (const Member& member : view_.members) stores.push_back(&links_.to(member));
  finder_.maintain(stores, now);
}

Result<> FrameLookup::Asker::handle(Message& message) {
  return wire::dispatch<Found, Padding>(message, [&]<class T>(const T& answer) {
    if constexpr (std::is_same_v<T, Found>) return finder_.on_found(answer, message.payload);
    return Result<>();
  });
}

}  // namespace framealign
