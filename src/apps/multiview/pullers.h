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

// Fills each replay's reel from an output of its own, since one output waits for the slowest of its cameras.
class ReplayPuller {
 public:
  // It takes the reels that were opened in full, or else the others.
  ReplayPuller(RealHost& host, OutputOptions options, Shelf& shelf, bool in_full);

 private:
  void follow_shelf();
  void pull(const std::shared_ptr<Reel>& reel);

  RealHost& host_;
  OutputOptions options_;
  Shelf& shelf_;
  bool in_full_;
  std::map<std::shared_ptr<Reel>, std::unique_ptr<Output>> outputs_;
  Ticker ticker_;
};

}  // namespace framealign::multiview
