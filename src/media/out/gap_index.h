#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "playout/barrier/group.h"

namespace framealign::media {

// A name that is safe as one part of a path, and different for different cameras.
std::string file_name_of(std::string_view camera, uint32_t part, std::string_view extension);

// The rows of a recording's gaps.csv.
class GapIndex {
 public:
  static constexpr std::string_view kFileName = "gaps.csv";
  static constexpr std::string_view kHeader = "camera,timecode,frames,in_file,reason,run,first_seq,last_seq\n";

  std::function<void(const std::string& camera, uint64_t frames)> on_hole;

  using TimecodeOf = std::function<std::string(uint64_t seq)>;

  // `kept` has the seqs that came all the same.
  void add_gap(const Gap& gap, std::span<const uint64_t> kept, const TimecodeOf& timecode_of);
  void add_left_out(std::string_view camera, const EntryHeader& header, std::string_view timecode,
                    std::string_view reason);
  void add_refresh(std::string_view camera, std::string_view timecode, int64_t frames);
  void add_hole(std::string_view camera, std::string_view timecode, int64_t frames);
  void count_missing(const std::string& camera, int64_t frames) const;  // for status
  std::string take() { return std::exchange(rows_, {}); }

 private:
  void add_part(const Gap& gap, bool in_file, std::string_view timecode);

  std::string rows_;
};

}  // namespace framealign::media
