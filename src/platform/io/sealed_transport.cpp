#include "platform/io/sealed_transport.h"

#include <algorithm>
#include <cstring>

#include "base/core/prefetch.h"

namespace framealign::io {
namespace {

using Length = uint16_t;
constexpr size_t kOverhead = sizeof(Length) + RecordCipher::kTagBytes;
constexpr size_t kLargestRecord = SealedTransport::kMostPlainBytes + kOverhead;
constexpr size_t kWorthNoCopy = 512;
// A node's frames have left the cache, and the cipher alone loads them too slowly. So it goes in steps, while the next
// step is on its way.
constexpr size_t kStepBytes = 3072;
static_assert(kStepBytes % RecordCipher::kBlockBytes == 0);

// One buffer, warm in the cache, serves every link of a thread.
std::span<std::byte> workspace() {
  thread_local std::vector<std::byte> buffer(16 * kLargestRecord);
  return buffer;
}

}  // namespace

// Walks through a caller's list of buffers.
class SealedTransport::Slots {
 public:
  explicit Slots(std::span<iovec> slots) : slots_(slots) {
    for (const iovec& slot : slots) left_ += slot.iov_len;
  }

  size_t left() const { return left_; }
  size_t passed() const { return passed_; }

  // The next bytes that lie together.
  std::span<std::byte> front() {
    for (; !slots_.empty() && offset_ == slots_.front().iov_len; offset_ = 0) slots_ = slots_.subspan(1);
    if (slots_.empty()) return {};
    return std::span(static_cast<std::byte*>(slots_.front().iov_base), slots_.front().iov_len).subspan(offset_);
  }

  std::span<std::byte> take(size_t most) {
    const std::span<std::byte> taken = front().first(std::min(most, front().size()));
    offset_ += taken.size();
    passed_ += taken.size();
    left_ -= taken.size();
    return taken;
  }

  void prefetch_until(size_t end) {
    while (passed_ < end && left_ > 0) prefetch(take(end - passed_));
  }

  // Returns what did not fit.
  ByteView fill_with(ByteView bytes) {
    while (!bytes.empty() && left_ > 0) {
      const std::span<std::byte> room = take(bytes.size());
      std::memcpy(room.data(), bytes.data(), room.size());
      bytes = bytes.subspan(room.size());
    }
    return bytes;
  }

 private:
  std::span<iovec> slots_;
  size_t offset_ = 0;
  size_t passed_ = 0;
  size_t left_ = 0;
};

SealedTransport::SealedTransport(int socket, RecordCipher sending, RecordCipher receiving)
    : socket_(socket), sending_(std::move(sending)), receiving_(std::move(receiving)) {}

Transfer SealedTransport::write(std::span<iovec> from) {
  if (!unsent_.empty()) return socket_.write_and_erase(unsent_);
  Slots slots(from);
  const std::span<std::byte> records = workspace();
  Slots ahead = slots;
  size_t filled = 0;
  while (slots.left() > 0 && filled + kLargestRecord <= records.size())
    filled += seal_record(slots, ahead, &records[filled]);
  if (filled == 0) return {};
  iovec all{records.data(), filled};
  Transfer sent = socket_.write({&all, 1});
  if (sent.flow != Flow::ended) unsent_.assign(records.data() + sent.bytes, records.data() + filled);
  sent.bytes = slots.passed();
  return sent;
}

// The cipher takes whole blocks until a record's last part, so small pieces and the ends of large ones are gathered.
size_t SealedTransport::seal_record(Slots& from, Slots& ahead, std::byte* record) {
  constexpr size_t kBlock = RecordCipher::kBlockBytes;
  const auto length = static_cast<Length>(std::min(from.left(), kMostPlainBytes));
  std::memcpy(record, &length, sizeof length);
  const std::span<std::byte> body(record + sizeof length, length);
  sending_.begin_record();
  size_t sealed = 0;
  for (size_t gathered = 0; gathered < length;) {
    const size_t together = std::min(from.front().size(), length - gathered);
    if (together >= kWorthNoCopy && gathered % kBlock == 0) {
      const std::span<std::byte> before = body.subspan(sealed, gathered - sealed);
      sending_.encrypt(before, before.data());
      const ByteView blocks = from.take(std::min(together - together % kBlock, kStepBytes));
      ahead.prefetch_until(from.passed() + kStepBytes);
      sending_.encrypt(blocks, &body[gathered]);
      sealed = gathered += blocks.size();
    } else {
      const ByteView piece = from.take(together >= kWorthNoCopy ? kBlock - gathered % kBlock : together);
      std::memcpy(&body[gathered], piece.data(), piece.size());
      gathered += piece.size();
    }
  }
  sending_.encrypt_last(body.subspan(sealed), body.data() + length);
  return length + kOverhead;
}

Transfer SealedTransport::read(std::span<iovec> into) {
  Slots slots(into);
  const size_t still_unread = slots.fill_with(unread_).size();
  unread_.erase(unread_.begin(), unread_.end() - static_cast<ptrdiff_t>(still_unread));
  if (slots.left() == 0) return {slots.passed()};

  const std::span<std::byte> records = workspace();
  std::ranges::copy(unopened_, records.begin());
  iovec room{&records[unopened_.size()], std::min(records.size() - unopened_.size(), slots.left())};
  Transfer received = socket_.read({&room, 1});
  const std::span<std::byte> arrived = records.first(unopened_.size() + received.bytes);
  const Result<size_t> opened = open_records(arrived, slots);
  if (!opened) return {0, Flow::ended, opened.error()};
  unopened_.assign(arrived.begin() + static_cast<ptrdiff_t>(*opened), arrived.end());
  received.bytes = slots.passed();
  if (!unread_.empty()) received.flow = Flow::open;
  return received;
}

// Returns how many of the bytes made whole records.
Result<size_t> SealedTransport::open_records(std::span<std::byte> received, Slots& into) {
  size_t opened = 0;
  for (Length length = 0; received.size() - opened >= sizeof length; opened += length + kOverhead) {
    std::memcpy(&length, &received[opened], sizeof length);
    if (length > kMostPlainBytes) return failure("it sent a record that is too long");
    if (received.size() - opened < length + kOverhead) break;
    const std::span<std::byte> body = received.subspan(opened + sizeof length, length);
    const bool fits = into.front().size() >= length;
    if (!receiving_.decrypt(body, body.data() + length, fits ? into.take(length).data() : body.data())) {
      return failure("what it sent was altered on the way");
    }
    const ByteView rest = fits ? ByteView() : into.fill_with(body);
    unread_.insert(unread_.end(), rest.begin(), rest.end());
  }
  return opened;
}

}  // namespace framealign::io
