#pragma once

#include <ostream>

#include "media/common/codec.h"
#include "playout/ledger/ledger_reader.h"

namespace framealign::numbered {

inline constexpr FrameRate kRate{50, 1};
inline constexpr RunId kRun = first_run_of(9);

constexpr ClusterTime instant_of(int number) { return ClusterTime(1000s) + number * kRate.period(); }

struct Encoding {
  std::string name;
  media::Codec codec = media::Codec::h264;
  std::string options;
  int side = 64;
};

inline std::ostream& operator<<(std::ostream& to, const Encoding& encoding) { return to << encoding.name; }

// In decode order. Each picture shows its exposure's number, plus `tag`.
std::vector<Entry> pictures(const Encoding& encoding, int count, int tag);
int number_in(const AVFrame& picture);
// Frames of 24 ms, each with its own bytes.
std::vector<Entry> sound(int count);

// Each track has one run, which is saved as time passes.
struct History {
  std::map<std::string, std::vector<Entry>> tracks;
  std::map<std::string, Range> lost;
  std::vector<std::string> silent_archives;
  Duration answers_in = 5ms;
  std::function<ClusterTime()> now;
};

std::unique_ptr<LedgerReader> open_ledger(Host& host, const History& history, std::function<void()> on_change);

}  // namespace framealign::numbered
