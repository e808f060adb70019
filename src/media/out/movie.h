#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "media/out/muxer.h"

namespace framealign::media {

enum class Container : uint8_t { mp4, mov };
constexpr const char* name_of(Container container) { return container == Container::mov ? "mov" : "mp4"; }

// What one file holds, and where on the time of day it starts.
struct MovieLayout {
  TrackFormat picture;
  TrackFormat sound;
  bool has_sound = false;
  int64_t first_frame = 0;  // the number of the frame at PTS 0; see timecode.h
  FRAMEALIGN_FIELDS(picture, sound, has_sound, first_frame)

  int64_t ticks_per_frame() const;
  AVRational picture_tick() const;
  AVRational sound_tick() const { return {1, static_cast<int>(sound.rate.frames)}; }
};

// An ordinary file, which plays only once it is finished. Samples before PTS 0 are decoded but not shown.
class Movie {
 public:
  static Result<std::unique_ptr<Movie>> create(const std::filesystem::path& file, Container container,
                                               const MovieLayout& layout);
  Movie(std::filesystem::path path, Owned<AVIOContext> file, Container container)
      : path_(std::move(path)), file_(std::move(file)), muxer_(name_of(container), *file_) {}

  Result<> write(std::span<const Sample> samples);
  Result<> finish();  // once it is on the disk

 private:
  std::filesystem::path path_;
  Owned<AVIOContext> file_;
  Muxer muxer_;
};

// A fragmented file, which plays at any length. This is all that is needed to continue one.
struct Fragments {
  // The bytes to append. The first fragment comes with the file's header, and must have samples of every track.
  Result<Bytes> next(Container container, const MovieLayout& layout, std::span<const Sample> samples);

  uint32_t count = 0;
  int64_t first_picture_dts = 0;
  int64_t first_sound_dts = 0;
  FRAMEALIGN_FIELDS(count, first_picture_dts, first_sound_dts)
};

}  // namespace framealign::media
