#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "media/out/muxer.h"

namespace framealign::media {

inline constexpr AVRational kTsTick{1, 90000};
inline constexpr Duration kDecoderLead = 50ms;  // of each DTS over the PCR: B-frames make the stream this uneven
inline constexpr size_t kMaxPrograms = 96;      // libavformat writes the table of services as a single section

// A sample's track, if it is silence in one of that track's former codecs.
constexpr size_t former_track(size_t track, size_t variant) { return kMaxTracks * (1 + variant) + track; }

// Program N has the same PIDs whatever the others hold, for each track's first two codecs. Further ones share a range.
class PidPlan {
 public:
  std::optional<int> assign(size_t program, size_t track, size_t variant);  // empty once that range is used up

 private:
  int spares_used_ = 0;
};

// A camera as a stream announces it. A track is left out until its format is known.
struct Program {
  // Readers do not expect a PID to change its codec, so a track has one for each codec that it has had. Sound's former
  // ones go on as silence, since readers wait for a track that stops.
  struct Variant {
    TrackFormat format;
    int pid = 0;
  };
  struct Track {
    std::vector<Variant> variants;
    size_t current = 0;

    bool is_known() const { return !variants.empty(); }
    const TrackFormat& format() const { return variants[current].format; }
  };

  std::string name;
  std::array<Track, kMaxTracks> tracks;
};

// The samples of one instant. They can go to any number of muxers.
struct TsBatch {
  std::shared_ptr<const std::vector<Program>> programs;
  std::vector<std::pair<size_t, Sample>> samples;  // by program
  bool moves_a_picture = false;                    // to another PID, which a running reader does not look at
};

// Readers time a program by its first PTS, so each starts with a keyframe, and nothing in it is earlier.
class StartGate {
 public:
  bool admits(const Program& program, const Sample& sample);
  bool is_open() const { return start_.has_value(); }
  void close() { start_.reset(); }

 private:
  std::optional<int64_t> start_;  // the PTS of the keyframe
};

// Makes a multi-program MPEG-TS.
class TsMuxer {
 public:
  // A keyframe's packets begin with the tables, so a reader can start there.
  using Take = std::function<void(const Sample& sample, std::vector<std::byte> packets)>;

  Result<> write(const TsBatch& batch, const Take& take);
  Result<std::vector<std::byte>> write(const TsBatch& batch);
  void await_keyframes();  // after batches were left out

 private:
  struct Streams {
    std::map<int, int> indexes;  // by PID, of every variant that this stream has carried
    StartGate gate;
  };

  std::vector<std::byte> take_packets();
  Result<> start_tables();
  void add_program(Muxer& muxer, size_t index, bool named);

  MemoryFile memory_;
  std::shared_ptr<const std::vector<Program>> programs_;
  std::optional<Muxer> muxer_;
  std::vector<Streams> streams_;
  int version_ = 0;
  std::vector<uint8_t> counters_ = std::vector<uint8_t>(size_t{1} << 13, 0xf);  // the last, by PID
};

}  // namespace framealign::media
