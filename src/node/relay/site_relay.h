#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/wire/reports.h"
#include "cluster/links/relay_address.h"

namespace framealign {

struct SiteRelayOptions {
  std::string name;
  RelayAddress listen;
  std::optional<RelayAddress> partner;
  std::vector<Address> nodes;  // any of them leads to the rest
};

// Serves the live outputs of a site, so that each camera crosses the line to the nodes once.
class SiteRelay {
 public:
  static Result<std::unique_ptr<SiteRelay>> start(Host& host, const SiteRelayOptions& options);
  virtual ~SiteRelay() = default;

  virtual RelayReport report() = 0;
  virtual std::string problem() const = 0;  // empty while some node answers
  virtual void say_goodbye() = 0;           // so that status does not miss it
};

}  // namespace framealign
