#include "media/common/srt_filter.h"

#include <linux/filter.h>
#include <sys/socket.h>

namespace framealign::media {
namespace {

// A socket's filter sees each datagram from its UDP header on.
constexpr uint32_t kHeaderAt = 8;
constexpr uint32_t kKeyFlagsAt = kHeaderAt + 4;
constexpr uint32_t kExtensionsAt = kHeaderAt + 16 + 48;
constexpr uint32_t kIsControl = 0x8000;
constexpr uint32_t kHandshake = kIsControl;
constexpr uint32_t kKeyFlags = 0x18;
constexpr uint32_t kAnswerToKeys = 4;
constexpr uint32_t kWordBytes = 4;
constexpr int kMostExtensions = 12;  // libsrt sends up to six

constexpr sock_filter step(unsigned code, uint32_t operand = 0, uint8_t skip_if_so = 0, uint8_t skip_if_not = 0) {
  return {static_cast<uint16_t>(code), skip_if_so, skip_if_not, operand};
}

constexpr sock_filter kPass = step(BPF_RET, UINT32_MAX);
constexpr sock_filter kDrop = step(BPF_RET, 0);

std::vector<sock_filter> program_for(SrtSide side) {
  std::vector<sock_filter> program{
      step(BPF_LD | BPF_H | BPF_ABS, kHeaderAt),
      step(BPF_JMP | BPF_JSET, kIsControl, 4),
      step(BPF_LD | BPF_B | BPF_ABS, kKeyFlagsAt),
      step(BPF_JMP | BPF_JSET, kKeyFlags, 1),
      kDrop,
      kPass,
      step(BPF_JMP | BPF_JEQ, kHandshake, side == SrtSide::listener ? 1 : 0),
      kPass,
      step(BPF_LDX, kExtensionsAt),
  };
  // A filter cannot loop. X is where the next extension starts, with its type and its length in words.
  for (int extension = 0; extension < kMostExtensions; ++extension) {
    program.insert(program.end(), {
                                      step(BPF_LD | BPF_LEN),
                                      step(BPF_JMP | BPF_JGT | BPF_X, 0, 1),
                                      kPass,
                                      step(BPF_LD | BPF_H | BPF_IND, 0),
                                      step(BPF_JMP | BPF_JEQ, kAnswerToKeys, 0, 1),
                                      kDrop,
                                      step(BPF_LD | BPF_H | BPF_IND, 2),
                                      step(BPF_ALU | BPF_MUL, kWordBytes),
                                      step(BPF_ALU | BPF_ADD, kWordBytes),
                                      step(BPF_ALU | BPF_ADD | BPF_X),
                                      step(BPF_MISC | BPF_TAX),
                                  });
  }
  program.push_back(kDrop);
  return program;
}

}  // namespace

Result<> admit_only_encrypted_srt(const Descriptor& udp_socket, SrtSide side) {
  std::vector<sock_filter> program = program_for(side);
  const sock_fprog filter{static_cast<uint16_t>(program.size()), program.data()};
  if (::setsockopt(udp_socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0) return {};
  return failure("cannot filter out unencrypted SRT: {}", errno_text());
}

}  // namespace framealign::media
