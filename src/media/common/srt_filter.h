#pragma once

#include "base/files/descriptor.h"

namespace framealign::media {

enum class SrtSide : uint8_t { caller, listener };

// Has the kernel keep from libsrt what it would take from a peer that lacks the passphrase: data in the clear, which
// some builds pass on even over an encrypted connection, and, at a listener, a handshake with an answer to keys in
// place of keys.
Result<> admit_only_encrypted_srt(const Descriptor& udp_socket, SrtSide side);

}  // namespace framealign::media
