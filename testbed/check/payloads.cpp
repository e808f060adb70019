#include "testbed/check/payloads.h"

#include <algorithm>
#include <array>

#include "testbed/scenario/random.h"

namespace framealign {
namespace {

constexpr size_t kNoiseBytes = 65521;  // a prime, so that no block size hides bytes that were moved

}  // namespace

PayloadMaker::PayloadMaker(uint64_t seed, bool stand_ins) : noise_(stand_ins ? 0 : kNoiseBytes) {
  Random random(seed, "noise");
  for (std::byte& byte : noise_) byte = static_cast<std::byte>(random.next());
}

Bytes PayloadMaker::make(const PayloadLabel& label, size_t size) const {
  std::array<std::byte, kLabelBytes> front{};
  invariant(wire::encoded_size(label) == front.size());
  wire::encode_into(label, front.data());
  if (noise_.empty()) return Bytes::stand_in(front, size);

  size = std::max(size, front.size());
  auto buffer = std::make_shared_for_overwrite<std::byte[]>(size);
  const std::span<std::byte> whole(buffer.get(), size);
  std::ranges::copy(front, whole.begin());
  ByteView noise = ByteView(noise_).subspan(hash_of(front) % noise_.size());
  for (std::span<std::byte> rest = whole.subspan(front.size()); !rest.empty(); noise = noise_) {
    const size_t count = std::min(rest.size(), noise.size());
    std::memcpy(rest.data(), noise.data(), count);
    rest = rest.subspan(count);
  }
  return {std::move(buffer), whole};
}

}  // namespace framealign
