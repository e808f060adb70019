#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/core/host.h"
#include "base/wire/reports.h"

namespace framealign {

// A link to one node, for status requests and commands. It connects when it has something to send.
class ControlLink final : private Link::Handler {
 public:
  struct Callbacks {
    std::function<void(NodeReport&)> report = [](NodeReport&) {};
    std::function<void(const CommandDone&)> done = [](const CommandDone&) {};
    std::function<void(const std::string& reason)> closed;
  };

  ControlLink(Host& host, Address node, Callbacks callbacks)
      : host_(host), node_(std::move(node)), callbacks_(std::move(callbacks)) {}

  template <class Request>
  void send(const Request& request) {
    if (!link_) connect();
    wire::send(*link_, request);
  }
  void hang_up() { link_.reset(); }

 private:
  void connect();
  void on_message(Message& message) override;
  void on_closed(const std::string& reason) override;

  Host& host_;
  Address node_;
  Callbacks callbacks_;
  std::unique_ptr<Link> link_;
};

}  // namespace framealign
