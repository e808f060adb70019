#include "base/wire/encoder_messages.h"

#include <algorithm>
#include <cmath>

#include "base/core/identity.h"

namespace framealign {
namespace {

constexpr uint32_t kMaxTicksPerSecond = 1'000'000'000;
constexpr Duration kShortestWrap = 1h;
constexpr Duration kMaxOffset = 10s;
constexpr Duration kMaxDeclaredDelay = 60s;
constexpr Duration kMaxAnchorError = 10s;
constexpr Duration kMaxFrameError = 1h;
constexpr size_t kMaxReasonBytes = 400;

}  // namespace

Result<> check(const OpenCamera& camera) {
  if (auto named = check_name(camera.name); !named) return named;
  if (!plausible_rate(camera.rate)) {
    return failure("the frame rate must be between one an hour and 10,000 a second");
  }
  if (camera.ticks_per_second == 0 || camera.ticks_per_second > kMaxTicksPerSecond) {
    return failure("a timeline needs 1 to {} ticks a second", kMaxTicksPerSecond);
  }
  if (camera.wrap_bits > 64 ||
      std::ldexp(1.0, camera.wrap_bits) / camera.ticks_per_second < to_seconds(kShortestWrap)) {
    return failure("a timeline has at most 64 bits, and must run for an hour before it wraps");
  }
  if (camera.offset < -kMaxOffset || camera.offset > kMaxOffset) {
    return failure("an offset can be at most {} s either way", to_seconds(kMaxOffset));
  }
  if (camera.declared_delay > kMaxDeclaredDelay) {
    return failure("a declared delay can be at most {} s", to_seconds(kMaxDeclaredDelay));
  }
  if (camera.genlock > Genlock::free_running) return failure("genlock is 0 (undeclared), 1 (genlocked) or 2 (free)");
  return {};
}

Result<> check(const Anchor& anchor) {
  if (anchor.error >= 0ns && anchor.error <= kMaxAnchorError) return {};
  return failure("an anchor's error must be between 0 and {} s", to_seconds(kMaxAnchorError));
}

Result<> check(const EncodedFrame& frame) {
  if (frame.basis > Basis::assumed) return failure("a frame's basis is 0, 1 (measured), 2 (declared) or 3 (assumed)");
  if (frame.error >= 0ns && frame.error <= kMaxFrameError) return {};
  return failure("a frame's error must be between 0 and {} s", to_seconds(kMaxFrameError));
}

Result<> check(const Doubt& doubt) {
  const auto is_control = [](unsigned char byte) { return byte < ' ' || byte == 0x7f; };
  if (doubt.reason.size() <= kMaxReasonBytes && std::ranges::none_of(doubt.reason, is_control)) return {};
  return failure("a reason is one line of at most {} bytes", kMaxReasonBytes);
}

}  // namespace framealign
