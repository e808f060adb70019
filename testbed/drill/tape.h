#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/wire/codec.h"
#include "testbed/check/rows.h"
#include "testbed/check/verdict.h"
#include "testbed/drill/reference_clock.h"

// One machine's share of a record: all that its checker would have been told, in order, to be merged afterwards.
namespace framealign::drill {

enum class TapeEntry : uint8_t { opening, captured, received, event_began, event_ended, failure, closing };

struct TapeOpening {
  static constexpr auto kType = TapeEntry::opening;
  std::string scenario;
  TrueTime capture_start{};
  std::vector<uint32_t> machines;
  std::vector<uint32_t> outputs;
  FRAMEALIGN_FIELDS(scenario, capture_start, machines, outputs)
};

template <TapeEntry Type, class T>
struct Taped {
  static constexpr auto kType = Type;
  T value{};
  FRAMEALIGN_FIELDS(value)
};
using TapedCapture = Taped<TapeEntry::captured, CaptureBatch>;
using TapedGroup = Taped<TapeEntry::received, OutputBatch>;
using TapedEvent = Taped<TapeEntry::event_began, uint64_t>;  // a place in Plan::events
using TapedEventEnd = Taped<TapeEntry::event_ended, uint64_t>;
using TapedFailure = Taped<TapeEntry::failure, std::string>;

struct TapeClosing {
  static constexpr auto kType = TapeEntry::closing;
  struct Use : ProcessUse {
    FRAMEALIGN_FIELDS(role, index, cpu_s, peak_rss_mb, full_seconds)
  };
  std::vector<Use> processes;
  ReferenceError reference;
  wire::Appended bare_timer_late_ns;
  FRAMEALIGN_FIELDS(processes, reference, bare_timer_late_ns)
};

class TapeWriter {
 public:
  static Result<TapeWriter> create(const std::filesystem::path& path);  // never over an existing file

  template <class Entry>
  void write(TrueTime time, const Entry& entry) {
    write(static_cast<uint8_t>(Entry::kType), time, wire::encode(entry));
  }
  Result<> flush();

 private:
  void write(uint8_t type, TrueTime time, ByteView body);

  std::filesystem::path path_;
  std::ofstream file_;
};

// Stands on one entry at a time. A tape that a power loss cut short just ends.
class TapeReader {
 public:
  static Result<TapeReader> open(const std::filesystem::path& path);  // stands on the entry after the opening

  const std::filesystem::path& path() const { return path_; }
  const TapeOpening& opening() const { return opening_; }
  bool at_end() const { return at_end_; }
  TrueTime time() const { return time_; }
  Message entry() const { return {type_, body_, {}}; }  // for wire::dispatch()
  void advance();

 private:
  std::filesystem::path path_;
  std::ifstream file_;
  TapeOpening opening_;
  bool at_end_ = false;
  uint8_t type_ = 0;
  TrueTime time_{};
  std::vector<std::byte> body_;
};

}  // namespace framealign::drill
