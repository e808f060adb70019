#include "media/out/record/decodability.h"

#include <utility>

namespace framealign::media {

bool Decodability::admit(const EntryHeader& header, bool follows_on) {
  if (header.run != next.run) leading_end = 0;
  if (!follows_on) {
    leading_intact = false;
    if (header.run != next.run || header.index > leading_end) intact = false;
  }
  if (header.key) {
    const bool shown_last = header.seq + 1 == header.bundle_end();
    leading_intact = std::exchange(intact, true);
    leading_end = shown_last ? header.bundle_end() : header.index + 1;
  }
  next = {header.run, header.index + 1};
  const bool leading = !header.key && header.index < leading_end;
  return intact && (!leading || leading_intact);
}

}  // namespace framealign::media
