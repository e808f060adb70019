#pragma once

#include <map>
#include <memory>
#include <string>

#include "playout/gateway/shared_camera.h"
#include "playout/output/output.h"

namespace framealign {

// Opens outputs, of which the live ones pull each camera once between them. Each has its own options, cursor and
// links, so one that stalls or leaves costs the others nothing. It must outlive them.
class SharedPull {
 public:
  explicit SharedPull(Host& host);
  ~SharedPull();

  Result<std::unique_ptr<Output>> open_output(const OutputOptions& options, std::function<void()> on_ready);

 private:
  class TappedHost;
  class TappedLink;

  Host& host_;
  std::map<std::string, SharedCamera> cameras_;
  std::unique_ptr<Host> live_host_;
  Ticker upkeep_;
};

}  // namespace framealign
