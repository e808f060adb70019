#pragma once

#include <map>
#include <memory>

#include "apps/multiview/shelf.h"
#include "platform/io/real_host.h"
#include "playout/output/output.h"

namespace framealign::multiview {

// Fills every live reel from one output, so each camera crosses the network once however many watch it.
class LivePuller {
 public:
  static Result<std::unique_ptr<LivePuller>> start(RealHost& host, OutputOptions options, Shelf& shelf);
  Output& output() { return *output_; }

 private:
  struct Subscription {
    std::shared_ptr<Reel> reel;
    bool has_begun = false;
  };

  LivePuller(RealHost& host, Shelf& shelf);
  void follow_shelf();
  void pull();

  Shelf& shelf_;
  std::map<std::string, Subscription> subscriptions_;
  std::unique_ptr<Output> output_;
  Ticker ticker_;
};

}  // namespace framealign::multiview
