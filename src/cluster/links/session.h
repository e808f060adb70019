#pragma once

#include "base/core/host.h"

namespace framealign {

// A node's side of one link, after the Hello. The link outlives it.
class Session {
 public:
  virtual ~Session() = default;
  // An error from either closes the link, with that reason.
  virtual Result<> on_message(Message& message) = 0;
  virtual Result<> check() { return {}; }  // called a few times a second

  virtual void on_hung_up() {}  // the peer's side has closed the link; on_closed() follows
  virtual void on_closed(const std::string& /*reason*/) {}
  virtual bool needs_heartbeats() const { return true; }
  virtual Duration answer_interval() const { return {}; }  // if it answers a busy peer only so often
  virtual size_t streams_served() const { return 0; }
};

}  // namespace framealign
