#pragma once

#include <vector>

#include "base/core/bytes.h"
#include "base/core/time.h"
#include "base/wire/codec.h"

namespace framealign {

inline constexpr size_t kLabelBytes = 20;  // which are all that exists of a stand-in

// The front of every generated payload. It makes each one unique, and is the only place where true time travels.
struct PayloadLabel {
  TrueTime captured{};
  uint32_t camera = 0;
  uint64_t tag = 0;
  FRAMEALIGN_FIELDS(captured, camera, tag)
};

// Makes payloads for the price of one copy: a label, then a stretch of noise that differs from frame to frame.
class PayloadMaker {
 public:
  PayloadMaker(uint64_t seed, bool stand_ins);
  Bytes make(const PayloadLabel& label, size_t size) const;  // never smaller than the label

 private:
  std::vector<std::byte> noise_;  // empty when making stand-ins
};

}  // namespace framealign
