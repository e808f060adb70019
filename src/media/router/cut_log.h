#pragma once

#include <map>

#include "base/wire/router_cuts.h"
#include "playout/ledger/ledger_reader.h"

namespace framealign::media {

// Tells the cluster of a router's cuts.
class CutLog {
 public:
  CutLog(Host& host, LedgerOptions options);
  void note(const std::string& destination, RouterCuts::Cut cut);

 private:
  void publish();

  std::string router_;
  std::map<std::string, std::vector<RouterCuts::Cut>> untold_;  // by destination
  std::unique_ptr<LedgerReader> cluster_;
};

}  // namespace framealign::media
