#include <array>

#include "fuzz/input.h"
#include "platform/io/message_reader.h"
#include "platform/io/send_queue.h"

namespace framealign::fuzz {
namespace {

// However a stream is cut up, sending its messages again must give back the bytes that they came from.
void round_trip(Input input) {
  const size_t step = input.below(64) + 1;
  const ByteView stream = input.rest();
  io::MessageReader reader;
  io::SendQueue queue;
  bool sound = true;
  for (size_t at = 0; sound && at < stream.size(); at += step) {
    ByteView piece = stream.subspan(at, std::min(step, stream.size() - at));
    const std::span<std::byte> space = reader.payload_space();
    const size_t direct = at % 2 == 0 ? std::min(space.size(), piece.size()) : 0;
    std::ranges::copy(piece.first(direct), space.begin());
    reader.payload_written(direct);
    const auto block = std::make_shared<std::byte[]>(piece.size());
    std::ranges::copy(piece, block.get());
    sound = reader.feed(ByteView(block.get(), piece.size()).subspan(direct), at % 3 == 0 ? nullptr : block).has_value();
    reader.deliver([&](Message& message) { queue.push(message.type, message.body, message.payload); });
  }

  queue.promote();
  std::array<iovec, 4> slots{};
  for (ByteView expected = stream.first(queue.size()); !expected.empty();) {
    const iovec first = queue.front(slots, step).front();
    const size_t size = std::min(first.iov_len, step);
    invariant(std::memcmp(first.iov_base, expected.data(), size) == 0);
    queue.consume(size);
    if (expected.size() % 64 == 0) queue.copy_old_payloads();
    expected = expected.subspan(size);
  }
  invariant(queue.size() == 0);
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  framealign::fuzz::round_trip({data, size});
  return 0;
}
