#pragma once

#include "base/core/host.h"

namespace framealign {

// The base of a host that differs from another in only a few ways.
class ForwardingHost : public Host {
 public:
  explicit ForwardingHost(Host& host) : host_(host) {}

  std::unique_ptr<Link> connect(const Address& to, Link::Handler& handler) override {
    return host_.connect(to, handler);
  }
  Result<std::unique_ptr<Listener>> listen(const Address& at, Listener::Accept accept) override {
    return host_.listen(at, std::move(accept));
  }
  MachineTime now() const override { return host_.now(); }
  WallTime wall_now() const override { return host_.wall_now(); }
  Duration time_suspended() const override { return host_.time_suspended(); }
  uint64_t boot_id() const override { return host_.boot_id(); }
  uint64_t machine_id() const override { return host_.machine_id(); }
  bool may_have_twins() const override { return host_.may_have_twins(); }
  uint64_t process_id() const override { return host_.process_id(); }
  bool has_ended(uint64_t process) const override { return host_.has_ended(process); }
  uint64_t random() override { return host_.random(); }
  uint64_t secret_random() override { return host_.secret_random(); }
  Strain strain() const override { return host_.strain(); }
  CpuUse cpu_use() const override { return host_.cpu_use(); }
  void ready_memory(size_t bytes) override { host_.ready_memory(bytes); }
  std::vector<KernelLack> kernel_lacks() override { return host_.kernel_lacks(); }
  std::string interface_toward(const Address& peer) override { return host_.interface_toward(peer); }
  std::unique_ptr<Timer> make_timer(std::function<void()> fire) override { return host_.make_timer(std::move(fire)); }
  Result<std::unique_ptr<DatagramSocket>> open_datagrams(const DatagramOptions& options,
                                                         DatagramSocket::Receive receive) override {
    return host_.open_datagrams(options, std::move(receive));
  }
  void log(Severity severity, std::string_view text) override { host_.log(severity, text); }
  void count(std::string_view event) override { host_.count(event); }

 private:
  Host& host_;
};

}  // namespace framealign
