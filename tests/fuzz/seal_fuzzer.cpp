#include <set>

#include "fuzz/input.h"
#include "platform/io/packet_seal.h"

// A lane's sealed packets, which the path edits, cuts, repeats and reorders.

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  constexpr uint64_t kPacketsPerKey = 5;
  fuzz::Input input(data, size);
  io::PacketSeal sending({}, 1, kPacketsPerKey);
  io::PacketSeal receiving({}, 1, kPacketsPerKey);
  std::vector<std::vector<std::byte>> sent;
  std::set<std::vector<std::byte>> unopened;
  while (!input.empty() && sent.size() < io::PacketSeal::kReplayWindow) {
    sending.seal(sent.emplace_back(io::PacketSeal::kAddedBytes + input.below(100)));
    unopened.insert(sent.back());
    std::vector<std::byte> packet = sent[input.below(sent.size())];
    input.edit(packet);
    if (input.below(8) == 1) packet.resize(input.below(200));
    const bool is_genuine_and_new = unopened.erase(packet) == 1;
    invariant(receiving.open(packet).has_value() == is_genuine_and_new);
  }
  return 0;
}
