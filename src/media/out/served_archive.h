#pragma once

#include <memory>
#include <optional>
#include <stop_token>

#include "base/core/object_store.h"
#include "platform/io/real_host.h"

namespace framealign::media {

// Of the recording in a folder, or under s3://BUCKET/PREFIX.
Result<std::shared_ptr<ObjectStore>> archive_store_of(const std::string& recording, const std::stop_token& stop = {});

// A recording's archive, served from threads of its own until this is destroyed.
class ServedArchive {
 public:
  struct ToCluster {
    std::string name;
    HostOptions host;  // with a node's key, if the cluster has keys
    std::vector<Address> nodes;
    std::optional<Address> listen;  // by default any port, of the address by which this machine reaches the nodes
  };

  static Result<std::unique_ptr<ServedArchive>> to_cluster(const std::string& recording, const ToCluster& options);
  // For this process alone, in place of a cluster. It changes the two arguments so that they lead to it.
  static Result<std::unique_ptr<ServedArchive>> in_place_of(const std::string& recording, HostOptions& host,
                                                            std::vector<Address>& nodes);
  virtual ~ServedArchive() = default;
};

}  // namespace framealign::media
