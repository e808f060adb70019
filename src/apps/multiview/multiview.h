#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/io/real_host.h"
#include "playout/output/output.h"

namespace framealign::multiview {

struct Options {
  Address listen;
  std::filesystem::path certificate;  // made if it is missing; empty: plain HTTP, for loopback
  std::vector<std::string> certified_hosts;
  std::vector<std::string> cameras{"*"};  // shell patterns
  std::vector<Address> routers;           // one, or those of a pair
  std::filesystem::path clips;
  OutputOptions output;
  std::string archive;  // the recording whose archive stands in for the nodes, if one does
  HostOptions host;     // with a node's key, since only that can check other keys, or with none

  bool reads_an_archive() const { return !archive.empty(); }
};

Result<> run(const Options& options);  // until SIGINT or SIGTERM

}  // namespace framealign::multiview
