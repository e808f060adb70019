#pragma once

#include <map>
#include <memory>
#include <string>

#include "node/server/trunk.h"
#include "playout/barrier/neighbours.h"
#include "playout/barrier/output.h"

namespace framealign {

// How the barriers in a node reach the stores: its own through a pipe, and the others over trunks.
class Routes : public Neighbours {
 public:
  // `accept` takes the links that the node makes to itself.
  Routes(Host& host, std::string own_name, Listener::Accept accept);

  void follow(const View& view);
  // A complete output can ask for history in bulk, which must not queue ahead of live frames. It gets no trunks.
  Host& host_for(OutputMode mode) { return mode == OutputMode::live ? live_host_ : complete_host_; }

  std::vector<Address> fell_silent_together(Duration time) const override;
  uint64_t distance_to(const Member& member) const override;

 private:
  class RoutedHost : public Host {
   public:
    RoutedHost(Routes& routes, OutputMode mode) : routes_(routes), host_(routes.host_), mode_(mode) {}

    std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override;

    MachineTime now() const override { return host_.now(); }
    WallTime wall_now() const override { return host_.wall_now(); }
    uint64_t random() override { return host_.random(); }
    std::unique_ptr<Timer> make_timer(std::function<void()> fire) override { return host_.make_timer(std::move(fire)); }
    Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override {
      return host_.listen(at, std::move(accept));
    }
    Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& options,
                                                           DatagramSocket::Receive receive) override {
      return host_.open_datagrams(options, std::move(receive));
    }
    void log(Severity severity, std::string_view text) override { host_.log(severity, text); }
    void count(std::string_view event) override { host_.count(event); }

   private:
    Routes& routes_;
    Host& host_;
    OutputMode mode_;
  };

  void pulse();

  Host& host_;
  Hello hello_;
  Listener::Accept accept_;
  Address own_address_;
  std::map<Address, Trunk> trunks_;
  RoutedHost live_host_{*this, OutputMode::live};
  RoutedHost complete_host_{*this, OutputMode::complete};
  MachineTime next_idle_pulse_;
  bool in_use_ = false;  // some trunk
  std::unique_ptr<Timer> pulse_timer_;
};

}  // namespace framealign
