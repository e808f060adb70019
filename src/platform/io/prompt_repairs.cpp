#include "platform/io/prompt_repairs.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>

namespace framealign::io {
namespace {

// In a TCP header whose options are timestamps and then selective acknowledgements.
constexpr uint32_t kHeaderLength = 12;
constexpr uint32_t kSackOption = 32;
constexpr uint32_t kFirstBlock = 36;
constexpr uint32_t kSecondBlock = 44;
constexpr uint32_t kTwoBlocksEnd = 52;
constexpr uint32_t kPaddedSack = 0x010105;
constexpr uint32_t kNegative = 0x80000000;

constexpr sock_filter step(uint16_t code, uint32_t value = 0) { return {code, 0, 0, value}; }
constexpr sock_filter keep() { return step(BPF_RET | BPF_K, UINT32_MAX); }
constexpr sock_filter skip_if(uint16_t test, uint32_t value = 0) {
  return {static_cast<uint16_t>(BPF_JMP | test), 1, 0, value};
}
constexpr sock_filter skip_unless(uint16_t test, uint32_t value) {
  return {static_cast<uint16_t>(BPF_JMP | test), 0, 1, value};
}

}  // namespace

// It drops a bare acknowledgement whose first block lies inside its second (RFC 2883). That never answers a resend of
// the oldest packet, which is what a timeout sends, so the connection cannot stall for it.
void keep_repairs_prompt(int socket) {
  constexpr uint16_t kLoad = BPF_LD | BPF_W | BPF_ABS;
  constexpr sock_filter kRemember = step(BPF_MISC | BPF_TAX);
  constexpr sock_filter kSubtract = step(BPF_ALU | BPF_SUB | BPF_X);
  // clang-format off
  auto program = std::to_array({
      step(BPF_LD | BPF_W | BPF_LEN), skip_if(BPF_JGE | BPF_K, kTwoBlocksEnd), keep(), kRemember,
      step(BPF_LD | BPF_B | BPF_ABS, kHeaderLength), step(BPF_ALU | BPF_RSH | BPF_K, 4),
      step(BPF_ALU | BPF_LSH | BPF_K, 2), skip_if(BPF_JEQ | BPF_X), keep(),
      step(kLoad, kSackOption), step(BPF_ALU | BPF_RSH | BPF_K, 8), skip_if(BPF_JEQ | BPF_K, kPaddedSack), keep(),
      step(kLoad, kSecondBlock), kRemember, step(kLoad, kFirstBlock), kSubtract,
      skip_unless(BPF_JSET | BPF_K, kNegative), keep(),
      step(kLoad, kFirstBlock + 4), kRemember, step(kLoad, kSecondBlock + 4), kSubtract,
      skip_unless(BPF_JSET | BPF_K, kNegative), keep(),
      step(BPF_RET | BPF_K, 0)});
  // clang-format on
  const sock_fprog filter{program.size(), program.data()};
  setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
}

}  // namespace framealign::io
