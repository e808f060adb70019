#include "platform/io/prompt_repairs.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <initializer_list>
#include <vector>

namespace framealign::io {
namespace {

// In a TCP header whose options are timestamps and then selective acknowledgements.
constexpr uint32_t kAcknowledged = 8;
constexpr uint32_t kHeaderLength = 12;
constexpr uint32_t kSackOption = 32;
constexpr uint32_t kFirstBlock = 36;
constexpr uint32_t kSecondBlock = 44;
constexpr uint32_t kOneBlockEnd = 44;
constexpr uint32_t kTwoBlocksEnd = 52;
constexpr uint32_t kPaddedSack = 0x010105;
constexpr uint32_t kNegative = 0x80000000;

constexpr uint32_t kNarrowRepairPackets = 4;  // counting the lost one

constexpr sock_filter step(uint16_t code, uint32_t value = 0) { return {code, 0, 0, value}; }
constexpr sock_filter keep() { return step(BPF_RET | BPF_K, UINT32_MAX); }
constexpr sock_filter skip_if(uint16_t test, uint32_t value = 0) {
  return {static_cast<uint16_t>(BPF_JMP | test), 1, 0, value};
}
constexpr sock_filter skip_unless(uint16_t test, uint32_t value) {
  return {static_cast<uint16_t>(BPF_JMP | test), 0, 1, value};
}

constexpr uint16_t kLoad = BPF_LD | BPF_W | BPF_ABS;
constexpr sock_filter kRemember = step(BPF_MISC | BPF_TAX);
constexpr sock_filter kSubtract = step(BPF_ALU | BPF_SUB | BPF_X);

// Drops a bare acknowledgement whose blocks reach `blocks_end`, unless `test` keeps it.
void filter_acknowledgements(int socket, uint32_t blocks_end, std::initializer_list<sock_filter> test) {
  // clang-format off
  std::vector program{
      step(BPF_LD | BPF_W | BPF_LEN), skip_if(BPF_JGE | BPF_K, blocks_end), keep(), kRemember,
      step(BPF_LD | BPF_B | BPF_ABS, kHeaderLength), step(BPF_ALU | BPF_RSH | BPF_K, 4),
      step(BPF_ALU | BPF_LSH | BPF_K, 2), skip_if(BPF_JEQ | BPF_X), keep(),
      step(kLoad, kSackOption), step(BPF_ALU | BPF_RSH | BPF_K, 8), skip_if(BPF_JEQ | BPF_K, kPaddedSack), keep()};
  // clang-format on
  program.insert(program.end(), test);
  program.push_back(step(BPF_RET | BPF_K, 0));
  const sock_fprog filter{static_cast<uint16_t>(program.size()), program.data()};
  setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
}

}  // namespace

// Such a report's first block lies inside its second (RFC 2883). That never answers a resend of the oldest packet,
// which is what a timeout sends, so the connection cannot stall for it.
void keep_repairs_prompt(int socket) {
  // clang-format off
  filter_acknowledgements(socket, kTwoBlocksEnd, {
      step(kLoad, kSecondBlock), kRemember, step(kLoad, kFirstBlock), kSubtract,
      skip_unless(BPF_JSET | BPF_K, kNegative), keep(),
      step(kLoad, kFirstBlock + 4), kRemember, step(kLoad, kSecondBlock + 4), kSubtract,
      skip_unless(BPF_JSET | BPF_K, kNegative), keep()});
  // clang-format on
}

// A report that ends in a part of a packet is kept, since that is a burst's last and no other may follow. One that is
// dropped is made up for by the next, by the peer's next message, or by the answer to a timeout's resend.
void keep_repairs_wide(int socket, uint32_t packet_bytes) {
  // clang-format off
  filter_acknowledgements(socket, kOneBlockEnd, {
      step(kLoad, kAcknowledged), kRemember, step(kLoad, kFirstBlock + 4), kSubtract,
      skip_if(BPF_JGT | BPF_K, packet_bytes), keep(),
      skip_unless(BPF_JGT | BPF_K, kNarrowRepairPackets * packet_bytes), keep(),
      step(BPF_ALU | BPF_MOD | BPF_K, packet_bytes), skip_if(BPF_JEQ | BPF_K, 0), keep()});
  // clang-format on
}

}  // namespace framealign::io
