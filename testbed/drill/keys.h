#pragma once

#include <filesystem>

#include "base/wire/codec.h"
#include "platform/io/real_host.h"

namespace framealign::drill {

// The keys of one drill. Each process makes its own from the cluster's secret.
struct DrillKeys {
  bool in_use = false;
  bool encrypt = true;
  std::string cluster_secret;
  FRAMEALIGN_FIELDS(in_use, encrypt, cluster_secret)

  static DrillKeys for_new_cluster();
  static Result<DrillKeys> from_node_key(const std::filesystem::path& file, bool encrypt);
  Result<> equip(HostOptions& options, Role role) const;
};

}  // namespace framealign::drill
