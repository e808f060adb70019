#pragma once

#include <filesystem>

#include "apps/cli/cluster_options.h"
#include "apps/status/monitor.h"

// Seats whose machines were all replaced have the same bytes as a new cluster's, so they cannot know whether to begin.
// The folder that `init` wrote does know. See journal/who-may-found-a-cluster.md.
namespace framealign::cli {

// A file in that folder, which proves that its keys have had no cluster. It is deleted when one begins. No copy counts,
// since machines are rebuilt from copies.
class FoundingPermit {
 public:
  explicit FoundingPermit(const std::filesystem::path& key_folder) : file_(key_folder / "cluster.new") {}
  static FoundingPermit beside(const std::filesystem::path& key_file);  // never valid with no key

  Result<> write() const;
  bool is_valid() const;  // and can be spent
  Result<> spend() const;

 private:
  FoundingPermit() = default;

  std::filesystem::path file_;
};

// Spends the permit, if that is valid, and tells the seats that answer.
Result<> allow_founding(RealHost& host, const Overview& overview, const FoundingPermit& permit);
bool can_be_judged(const Overview& overview);  // it has begun, or every seat answers
// Allows it and waits for a conductor, unless it has begun.
Result<> begin_cluster(RealHost& host, Monitor& monitor, const Overview& overview, const FoundingPermit& permit);
// The same, but only if it can be judged now, and this machine has the admin's key and a valid permit.
Result<> begin_if_new(const ClusterOptions& cluster);

}  // namespace framealign::cli
