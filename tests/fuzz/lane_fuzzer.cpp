#include "cluster/lane/receiver.h"
#include "cluster/lane/sender.h"
#include "fuzz/input.h"

// One direction of a lane. The path loses and reorders its packets and reports, and a peer with a key edits them.

namespace framealign::fuzz {
namespace {

constexpr size_t kMostPackets = 4096;

struct Path final : PacketPort {
  size_t largest_packet() const override { return 1446; }
  void send(std::span<const ByteView> pieces, size_t size) override {
    invariant(size <= largest_packet());
    if (packets.size() == kMostPackets) return;
    std::vector<std::byte>& packet = packets.emplace_back();
    for (const ByteView piece : pieces) packet.insert(packet.end(), piece.begin(), piece.end());
    invariant(packet.size() <= size);
    packet.resize(size);
  }
  void flush() override {}

  std::deque<std::vector<std::byte>> packets;
};

class Lane {
 public:
  explicit Lane(Input& input) : input_(input) { receiver_.stream().limit_messages(size_t{1} << 20); }

  bool step() {
    switch (input_.below(6)) {
      case 0:
        push();
        return true;
      case 1:
        now_ += 200us * input_.below(250);
        sender_.send(now_);
        receiver_.report_if_asked(now_);
        return true;
      case 2:
        return carry(forth_, [this](ByteView packet) { return receiver_.take(packet, packet.size(), now_); }) && pop();
      case 3:
        return carry(back_, [this](ByteView packet) { return sender_.take_report(packet, now_); });
      default:
        disturb(input_.below(2) == 0 ? forth_ : back_);
        return true;
    }
  }

 private:
  void push() {
    std::vector<std::byte> payload(input_.below(40000));
    for (size_t at = 0; at < payload.size(); at += 61) payload[at] = static_cast<std::byte>(at + sent_.size());
    sent_.push_back(Bytes::adopt(std::move(payload)));
    sender_.push(1, {}, sent_.back(), Urgency{now_, now_ + 1ms * input_.below(200)}, now_);
  }

  void disturb(Path& path) {
    if (path.packets.empty()) return;
    const auto packet = path.packets.begin() + static_cast<ptrdiff_t>(input_.below(path.packets.size()));
    const size_t how = input_.below(3);
    if (how == 0) path.packets.erase(packet);
    if (how == 1) std::swap(*packet, path.packets.front());
    if (how != 2) return;
    edited_ = true;
    // Most of a packet is payload, and its heads come first.
    std::vector<std::byte> heads(packet->begin(), packet->begin() + std::min<ptrdiff_t>(std::ssize(*packet), 64));
    input_.edit(heads);
    std::ranges::copy(heads, packet->begin());
    if (input_.below(8) == 1) packet->resize(input_.below(2000));
  }

  bool carry(Path& path, const auto& take) {
    for (size_t count = input_.below(64); count > 0 && !path.packets.empty(); --count, path.packets.pop_front()) {
      if (take(path.packets.front())) continue;
      invariant(edited_);
      return false;
    }
    return true;
  }

  bool pop() {
    while (const auto whole = receiver_.stream().pop()) {
      if (edited_) continue;
      invariant(!sent_.empty() && std::ranges::equal(whole->payload.view(), sent_.front().view()));
      sent_.pop_front();
    }
    return true;
  }

  Input& input_;
  MachineTime now_{1h};
  Path forth_;
  Path back_;
  lane::Sender sender_{forth_, std::make_shared<lane::WireBudget>(), 20ms, now_};
  lane::Receiver receiver_{back_};
  std::deque<Bytes> sent_;
  bool edited_ = false;
};

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  framealign::fuzz::Input input(data, size);
  framealign::fuzz::Lane lane(input);
  while (!input.empty() && lane.step()) continue;
  return 0;
}
