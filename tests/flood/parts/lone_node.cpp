#include "flood/parts/lone_node.h"

#include <unistd.h>

#include "io/harness.h"
#include "node/server/node.h"
#include "platform/io/heap_warmer.h"

namespace framealign::flood {

LoneNode::LoneNode(uint64_t ring_bytes, bool has_lanes)
    : ring_bytes_(ring_bytes),
      has_lanes_(has_lanes),
      address_(testing::free_address()),
      folder_(std::filesystem::temp_directory_path() / fmt::format("framealign-flood-{}", getpid())) {
  std::filesystem::create_directory(folder_);
}

LoneNode::~LoneNode() {
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

HostOptions LoneNode::with_key(HostOptions options, Role role) const {
  options.key = issuer_.issue({.key_name = std::string(name_of(role)), .role = role}).value();
  options.lanes_within_machine = has_lanes_;
  return options;
}

std::unique_ptr<RealHost> LoneNode::make_client_host(Role role) const {
  return RealHost::create(with_key({.coalesce = 2ms}, role)).value();
}

void LoneNode::serve_until(const std::atomic<bool>& stop, bool tunes_the_heap) const {
  HostOptions tuned = with_key(HostOptions::tuned_for(Role::node), Role::node);
  if (!tunes_the_heap) tuned.huge_heap_bytes = 0;
  const auto host = RealHost::create(tuned).value();
  if (tunes_the_heap) io::warm_heap_for_ring(kFirstRingBytes);
  const auto disk = host->open_disk(folder_ / "ring", {ring_bytes_, ring_bytes_}).value();
  const NodeOptions options{.name = "lone", .listen = address_, .advertise = address_, .seats = {{"lone", address_}}};
  const auto node = Node::start(*host, *disk, options, [](const Result<>& outcome) { testing::must(outcome); }).value();
  host->run_until([&] { return stop.load(); });
}

}  // namespace framealign::flood
