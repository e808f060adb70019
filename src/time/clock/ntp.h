#pragma once

#include <optional>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/time.h"

// NTP's packets between a client and a server (RFC 5905).
namespace framealign::ntp {

struct Answer {
  WallTime received{};
  WallTime sent{};
  std::optional<Duration> error;    // that the server states; empty if it says that it is not locked
  bool has_outside_source = false;  // it serves neither its own crystal nor a cluster's time
  bool is_refusal = false;          // a "kiss of death", which has no time and asks for fewer questions
};

std::vector<std::byte> question(uint64_t nonce);
// Empty unless it answers that question. NTP's time wraps, so `now` must be right to within 68 years.
std::optional<Answer> read_answer(ByteView packet, uint64_t nonce, WallTime now);
// Empty unless `packet` is a client's question. It is never longer than that.
std::vector<std::byte> answer_to(ByteView packet, const Answer& answer);

}  // namespace framealign::ntp
