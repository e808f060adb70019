#pragma once

#include <array>
#include <vector>

#include "base/core/result.h"
#include "platform/io/record_cipher.h"
#include "platform/io/transport.h"

namespace framealign::io {

// An encrypted stream that takes over from a TLS handshake, at a quarter of TLS's cost. It is a series of records: a
// 16-bit length, that many bytes of ciphertext, and a tag. Bytes are encrypted straight from where they lie, and
// decrypted straight to where they stay.
class SealedTransport final : public Transport {
 public:
  static constexpr size_t kMostPlainBytes = size_t{16} << 10;  // since none can be read until the whole record has come

  SealedTransport(int socket, RecordCipher sending, RecordCipher receiving);

  Transfer read(std::span<iovec> into) override;
  Transfer write(std::span<iovec> from) override;
  size_t held_bytes() const override { return unsent_.size(); }
  size_t cost_per_byte() const override { return 1; }

 private:
  class Slots;

  size_t seal_record(Slots& from, Slots& ahead, std::byte* record);
  Result<size_t> open_records(std::span<std::byte> received, Slots& into);

  PlainTransport socket_;
  RecordCipher sending_;
  RecordCipher receiving_;
  std::vector<std::byte> unsent_;
  std::vector<std::byte> unopened_;  // the start of a record
  std::vector<std::byte> unread_;    // plain bytes that the last read had no room for
};

}  // namespace framealign::io
