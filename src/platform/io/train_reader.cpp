#include "platform/io/train_reader.h"

#include <netinet/udp.h>

#include <algorithm>
#include <array>

namespace framealign::io {
namespace {

constexpr size_t kTrainsPerCall = 16;
constexpr size_t kSlotBytes = size_t{64} << 10;
constexpr size_t kReadBytesPerTurn = size_t{512} << 10;
constexpr int kCallsPerTurn = 32;

class Slots {
 public:
  std::span<mmsghdr> receive(int socket) {
    for (size_t index = 0; index < kTrainsPerCall; ++index) {
      buffers_[index] = {&bytes_[index * kSlotBytes], kSlotBytes};
      messages_[index].msg_hdr = {nullptr, 0, &buffers_[index], 1, &controls_[index], sizeof(Control)};
    }
    const int count = recvmmsg(socket, messages_.data(), kTrainsPerCall, MSG_DONTWAIT, nullptr);
    return std::span(messages_).first(static_cast<size_t>(std::max(count, 0)));
  }

 private:
  using Control = std::array<std::byte, StampReader::kControlBytes + CMSG_SPACE(sizeof(int))>;

  std::unique_ptr<std::byte[]> bytes_ = std::make_unique_for_overwrite<std::byte[]>(kTrainsPerCall * kSlotBytes);
  alignas(cmsghdr) std::array<Control, kTrainsPerCall> controls_{};
  std::array<iovec, kTrainsPerCall> buffers_{};
  std::array<mmsghdr, kTrainsPerCall> messages_{};
};

}  // namespace

void TrainReader::read(PacketPort::Reader& reader, MachineTime clock_origin) {
  const Duration offset_before = StampReader::offset();
  haul_ = {};
  for (int calls = 0; calls < kCallsPerTurn && !haul_.emptied && haul_.bytes < kReadBytesPerTurn; ++calls)
    read_batch(reader, clock_origin);
  if (haul_.emptied) stamps_.note_socket_empty(offset_before);
}

void TrainReader::read_batch(PacketPort::Reader& reader, MachineTime clock_origin) {
  thread_local Slots slots;
  const std::span<mmsghdr> trains = slots.receive(socket_->socket());
  haul_.emptied = trains.size() < kTrainsPerCall;
  for (auto& [message, size] : trains) {
    const MachineTime arrived = clock_origin + stamps_.raw_time_of(message);
    const size_t cut = attachment_of<unsigned>(message, SOL_UDP, UDP_GRO).value_or(size);
    for (std::span rest(static_cast<std::byte*>(message.msg_iov->iov_base), size); !rest.empty();) {
      const std::span<std::byte> datagram = rest.first(std::min(cut, rest.size()));
      rest = rest.subspan(datagram.size());
      if (const auto opened = seal_.open(datagram)) {
        Train::unpack(opened->content, [&](ByteView packet) { reader.on_packet(packet, packet.size(), arrived); });
      } else {
        ++haul_.refused;
      }
    }
    haul_.bytes += size;
  }
}

}  // namespace framealign::io
