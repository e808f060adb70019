#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/wire/reports.h"
#include "media/out/picture_map.h"
#include "playout/copier/sink.h"

namespace framealign::media {

// The rows of a gaps.csv, one for each stretch. To add a row again changes nothing, so a crash repeats none.
class GapIndex {
 public:
  static constexpr std::string_view kFileName = "gaps.csv";
  static constexpr std::string_view kHeader = "camera,timecode,frames,in_file,reason,run,first_seq,last_seq\n";

  // The rows of an earlier run. Those that `lacks` or the cluster's next listing will give again are left out.
  void add_file(std::string_view text, std::span<const Lack> lacks);

  void add_left_out(std::string_view log, const EntryHeader& header, std::string timecode, std::string_view reason);
  void add_unsynced(const std::string& log, const EntryHeader& header, std::string timecode);
  void add_refresh(std::string_view camera, std::string_view timecode, int64_t frames);
  void add_hole(std::string_view camera, std::string_view timecode, int64_t frames);
  void add_surplus(std::string_view log, std::string_view timecode);
  // A hole is what none of a camera's files has, whichever is written first. This gives how many frames are news.
  int64_t note_hole(const std::string& camera, Range frames);
  void note_pictures(const std::string& camera, Range frames);
  std::map<std::string, PictureMap> picture_maps;  // by camera
  struct Hole {
    std::string timecode;
    int64_t frames = 0;
  };
  static std::vector<Hole> holes_in(std::string_view text, std::string_view camera);  // of a gaps.csv

  // Rows that go again once their frames come are not kept here.
  static std::string row_of(const Lack& lack, std::string_view timecode);

  std::string rows() const;
  uint64_t revision() const { return revision_; }

  uint64_t frames_left_out = 0;  // since this process began
  // For status.
  std::map<std::string, uint64_t> missing_pictures;  // by camera
  uint64_t newly_missing = 0;                        // of those, since this process began
  std::map<std::string, uint64_t> unsynced_frames;   // by log
  std::deque<Freeze> recent_holes;

 private:
  struct Kind {
    std::string cell;  // the camera's
    std::string fate;  // in_file and reason
    RunId run = 0;
    auto operator<=>(const Kind&) const = default;
  };
  struct Seqs {
    uint64_t last = 0;
    std::string timecode;
    uint64_t number = 0;  // rows keep the order in which they began
  };

  void add_seqs(const Kind& kind, uint64_t first, uint64_t last, std::string timecode);
  void apply(std::string_view camera, const PictureMap::Change& change);
  void add_plain(std::string row);

  std::map<Kind, std::map<uint64_t, Seqs>> stretches_;  // by their first seqs
  std::map<std::string, uint64_t> plain_rows_;          // with their numbers
  uint64_t revision_ = 0;
};

}  // namespace framealign::media
