#pragma once

#include <atomic>
#include <filesystem>

#include "platform/io/real_host.h"

namespace framealign::flood {

// A whole node on the real driver, which is a cluster by itself. Its links are encrypted.
class LoneNode {
 public:
  LoneNode(uint64_t ring_bytes, bool has_lanes);  // in the folder for temporary files
  LoneNode(const LoneNode&) = delete;
  LoneNode& operator=(const LoneNode&) = delete;
  ~LoneNode();

  // On this thread. Each call is a new start on the same ring. Only a process of its own may have the heap tuned.
  void serve_until(const std::atomic<bool>& stop, bool tunes_the_heap) const;

  const Address& address() const { return address_; }
  bool has_lanes() const { return has_lanes_; }
  std::unique_ptr<RealHost> make_client_host(Role role) const;

 private:
  HostOptions with_key(HostOptions options, Role role) const;

  uint64_t ring_bytes_;
  bool has_lanes_;
  Address address_;
  Issuer issuer_ = Issuer::for_new_cluster();
  std::filesystem::path folder_;
};

}  // namespace framealign::flood
