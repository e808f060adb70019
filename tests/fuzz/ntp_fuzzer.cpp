#include "fuzz/input.h"
#include "time/clock/ntp.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  constexpr WallTime kNow(500'004h);
  const ByteView packet = fuzz::Input(data, size).rest();
  const ntp::Answer answer = ntp::read_answer(packet, 0, kNow).value_or(ntp::Answer{kNow, kNow});
  invariant(answer.error.value_or(1ns) > 0ns);
  const std::vector<std::byte> reply = ntp::answer_to(packet, answer);
  invariant(reply.size() <= size && ntp::answer_to(reply, answer).empty());
  return 0;
}
