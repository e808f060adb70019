#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

#include "base/core/bytes.h"
#include "base/core/time.h"
#include "base/wire/codec.h"

namespace framealign {

// Below 2^63; 0 is no run. The high bits name an agent's tenure of the camera's name, and the low ones count that
// tenure's runs from 1, so a reader can tell when it has missed a run.
using RunId = uint64_t;
inline constexpr int kRunCountBits = 12;
constexpr uint64_t tenure_of(RunId run) { return run >> kRunCountBits; }
constexpr RunId first_run_of(uint64_t tenure) { return (tenure << kRunCountBits) + 1; }

// These keep sums and differences of a peer's numbers far from overflow.
constexpr bool plausible_time(ClusterTime time) { return to_ns(time) >= 0 && to_ns(time) < int64_t{1} << 62; }
constexpr bool plausible_rate(FrameRate rate) { return rate.valid() && rate.period() >= 100us && rate.period() <= 1h; }

// A place in a camera's log.
struct Position {
  static constexpr bool kNeverGrows = true;
  RunId run = 0;
  uint64_t index = 0;
  FRAMEALIGN_FIELDS(run, index)
  auto operator<=>(const Position&) const = default;
};

enum class EntryKind : uint8_t {
  aligned = 0,
  unsynced = 1,  // a frame whose capture time nobody can vouch for
  end = 2,       // no frame: the run is over
};

// What a frame's capture time and bound rest on.
enum class Basis : uint8_t {
  none = 0,      // the time is a guess, or an earlier release saved the frame
  measured = 1,  // a stamp from before the encoder
  declared = 2,  // the operator's word, such as a declared delay
  assumed = 3,   // that the source keeps time, which nothing shows. Such a frame is `unsynced`.
};
std::string_view name_of(Basis basis);

// What an agent decided about one frame. It never changes once the frame has left its machine.
//
// A run is a log of entries in decode order, without holes. It is cut into bundles: the shortest stretches in which
// `seq` is a permutation of `index`, such as a P-frame and the B-frames shown before it. Without reordering every
// bundle is one frame. Within a camera, across runs too, aligned frames' instants strictly increase with `seq`.
struct EntryHeader {
  RunId run = 0;
  uint64_t index = 0;         // decode order, from 0
  uint64_t seq = 0;           // capture order, from 0
  ClusterTime bundle_time{};  // the least `instant` in the bundle; never decreases with `index`
  ClusterTime instant{};      // if not aligned: a guess, no earlier than the previous `seq`'s
  ClusterTime tick{};         // the tick of its beat that the instant belongs to
  ClusterTime capture{};      // the middle of the interval that holds the true capture time
  uint64_t hash = 0;          // hash_of(payload)
  uint32_t era = 0;
  uint32_t bound_us = 0;        // half that interval
  uint32_t age_us = 0;          // from capture until the agent could send it
  uint32_t decode_lead_us = 0;  // PTS minus DTS
  FrameRate rate;
  uint32_t format = 0;  // the encoder's four-character code; opaque to the cluster
  EntryKind kind = EntryKind::aligned;
  bool key = false;
  uint8_t bundle_offset = 0;  // `index` minus the bundle's first
  uint8_t bundle_size = 1;
  Basis basis = Basis::none;
  bool is_rough = false;  // a live output has placed its own copy of this unsynced frame; never sent or stored

  // Rings and spools have room for just 96 bytes, so the basis shares the kind's byte.
  static auto fields_with(auto& self, auto kind_field) {
    return std::tuple_cat(
        std::tie(self.run, self.index, self.seq, self.bundle_time, self.instant, self.tick, self.capture, self.hash,
                 self.era, self.bound_us, self.age_us, self.decode_lead_us, self.rate, self.format),
        kind_field, std::tie(self.key, self.bundle_offset, self.bundle_size));
  }
  auto fields() { return fields_with(*this, wire::in_one_byte(kind, basis)); }
  auto fields() const { return fields_with(*this, wire::in_one_byte(kind, basis)); }

  // It has an instant of its own, as an aligned frame does, and is handed over then. It may still join no group.
  bool is_placed() const { return kind == EntryKind::aligned || basis == Basis::assumed || is_rough; }
  uint32_t rough_ms() const { return is_rough ? bound_us / 1000 + 1 : 0; }  // its bound, as operators are told it
  Position position() const { return {run, index}; }
  uint64_t bundle_first() const { return index - bundle_offset; }
  uint64_t bundle_end() const { return bundle_first() + bundle_size; }
  bool well_formed() const;
};

// A header as other programs get it, at a message's end. They know the kind's byte as the kind alone.
struct PublicHeader : EntryHeader {
  auto fields() { return std::tuple_cat(fields_with(*this, std::tie(kind)), std::tie(wire::kMayEnd, basis)); }
  auto fields() const { return std::tuple_cat(fields_with(*this, std::tie(kind)), std::tie(wire::kMayEnd, basis)); }
};

struct Entry {
  EntryHeader header;
  Bytes payload;

  bool intact() const { return hash_of(payload.view()) == header.hash; }
};

}  // namespace framealign
