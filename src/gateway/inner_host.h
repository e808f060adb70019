#pragma once

#include "base/core/forwarding_host.h"

namespace framealign {

// A host with one more address, whose links stay inside the process and share their payloads.
class InnerHost final : public ForwardingHost {
 public:
  explicit InnerHost(Host& host) : ForwardingHost(host) {}
  static Address address() { return {"inside this process"}; }

  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override;
  // At its own address, that lasts for as long as the host.
  Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override;

 private:
  Listener::Accept accept_;
};

}  // namespace framealign
