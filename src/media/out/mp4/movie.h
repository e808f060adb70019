#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "media/out/mp4/picture_look.h"
#include "media/out/muxer.h"

namespace framealign::media {

enum class Container : uint8_t { mp4, mov };
constexpr const char* name_of(Container container) { return container == Container::mov ? "mov" : "mp4"; }

// What one file holds, and where on the time of day it starts.
struct MovieLayout {
  struct Track {
    uint32_t number = 0;  // of the camera's tracks
    TrackFormat format;
    FRAMEALIGN_FIELDS(number, format)
    PictureLook look;  // only a file's first write needs it
  };

  std::vector<Track> tracks;  // by number
  int64_t first_frame = 0;    // the number of the frame at PTS 0; see timecode.h
  FRAMEALIGN_FIELDS(tracks, first_frame)
  FrameRate rate_without_picture;  // only a clip knows its camera's

  const TrackFormat* format_of(size_t track) const;  // null if it has no such track
  FrameRate rate() const;                            // that numbers its frames, even if it has only sound
  int64_t ticks_per_frame() const;
  AVRational tick_of(size_t track) const;
};

// Writes a layout's tracks as MP4 or MOV.
class MovieMuxer {
 public:
  using TrackIds = std::array<int, kMaxTracks>;  // a track whose id is zero is left out

  MovieMuxer(Container container, const MovieLayout& layout, AVIOContext& into);

  void let_sets_vary() { sets_vary_ = true; }  // as Passage::sets_vary
  Result<> start(const TrackIds& ids, bool with_timecode, Dictionary::Entries options);
  Result<> write(const Sample& sample);
  Result<> finish() { return muxer_.finish(); }

 private:
  MovieLayout layout_;
  Muxer muxer_;
  std::array<int, kMaxTracks> indexes_{};
  bool sets_vary_ = false;
};

// An ordinary file, which plays only once it is finished. Samples before PTS 0 are decoded but not shown.
class Movie {
 public:
  static Result<std::unique_ptr<Movie>> create(const std::filesystem::path& file, Container container,
                                               const MovieLayout& layout, bool sets_vary);
  Movie(std::filesystem::path path, Owned<AVIOContext> file, Container container, const MovieLayout& layout)
      : path_(std::move(path)), file_(std::move(file)), muxer_(container, layout, *file_) {}

  Result<> write(const Sample& sample);
  Result<> finish();  // once it is on the disk

 private:
  std::filesystem::path path_;
  Owned<AVIOContext> file_;
  MovieMuxer muxer_;
  bool has_lead_in_ = false;
  std::optional<int64_t> first_shown_;  // the least PTS of a picture that is shown
};

}  // namespace framealign::media
