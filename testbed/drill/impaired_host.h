#pragma once

#include <list>

#include "testbed/drill/impaired_stream.h"
#include "testbed/drill/vantage.h"

namespace framealign::drill {

// A real host behind the scenario's network. A scenario with no network faults or conditions does without it.
class ImpairedHost : public Host {
 public:
  explicit ImpairedHost(Vantage vantage) : vantage_(std::move(vantage)) {}

  MachineTime now() const override { return vantage_.host.now(); }
  WallTime wall_now() const override { return vantage_.host.wall_now(); }
  uint64_t boot_id() const override { return vantage_.host.boot_id(); }
  uint64_t machine_id() const override { return vantage_.host.machine_id(); }
  bool may_have_twins() const override { return vantage_.host.may_have_twins(); }
  uint64_t process_id() const override { return vantage_.host.process_id(); }
  bool has_ended(uint64_t process) const override { return vantage_.host.has_ended(process); }
  uint64_t random() override { return vantage_.host.random(); }
  std::unique_ptr<Timer> make_timer(std::function<void()> fire) override {
    return vantage_.host.make_timer(std::move(fire));
  }
  Strain strain() const override { return vantage_.host.strain(); }
  CpuUse cpu_use() const override { return vantage_.host.cpu_use(); }
  void ready_memory(size_t bytes) override { vantage_.host.ready_memory(bytes); }
  void log(Severity severity, std::string_view text) override { vantage_.host.log(severity, text); }
  void count(std::string_view event) override { vantage_.host.count(event); }

  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override;
  Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override;
  Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& options,
                                                         DatagramSocket::Receive receive) override;

 private:
  Vantage vantage_;
  std::list<ImpairedStream> streams_;  // they outlive their links for as long as they hold messages
};

}  // namespace framealign::drill
