#pragma once

#include <memory>
#include <optional>
#include <string>

#include "node/server/node.h"
#include "platform/io/real_host.h"

namespace framealign {

// A node's status page, metrics, health and readiness. It runs on threads of its own and asks the nodes, its own too,
// as any client would. All that it costs the node's loop is one report and one timer a second, and keeping a logbook.
class StatusServer {
 public:
  // Call it on the node's thread, with the options that its host and the node were made with. Port 0 picks a free
  // one. It keeps its logbook in `folder`, with no page too. Beyond loopback it needs the node's key, asks for a
  // password, and keeps a certificate there too.
  static Result<std::unique_ptr<StatusServer>> start(RealHost& node_host, const HostOptions& host_options,
                                                     const NodeOptions& node, const std::optional<Address>& listen,
                                                     const std::filesystem::path& folder = {});
  virtual ~StatusServer() = default;
  virtual std::string description() const = 0;  // where it is, for the log
};

}  // namespace framealign
