#pragma once

#include <map>

#include "base/files/descriptor.h"
#include "media/out/record/camera_reels.h"
#include "media/out/record/recorded_file.h"

namespace framealign::media {

// Renders what a copier hands it into a recording's folder: the cameras' files, gaps.csv and the checkpoint.
class Recording : public Sink {
 public:
  Recording(Host& host, Calendar calendar, Destination to, Checkpoint& state);

  // It goes on from the files, where those are ahead of the checkpoint.
  Result<CameraRecord> open(const std::string& camera) override;
  void take(const std::string& camera, size_t reel, const Handed& handed) override;
  bool has_passed(const std::string& camera, size_t reel, const EntryHeader& sound) override;
  Result<> write(std::span<Cut> cuts, bool last) override;

  const GapIndex& gaps() const { return gaps_; }

 private:
  struct OpenCamera {
    size_t place = 0;  // in the checkpoint
    CameraReels reels;
    Leftovers leftovers;
    std::map<std::string, bool> files_on_air;  // by name, as their last rows say
    std::string on_air_rows;                   // that are not in their file yet
  };
  // A reel's current file, so that it can be reached if it is moved.
  struct Tether {
    uint32_t part = 0;
    Descriptor file;
  };
  // One camera's share of a write.
  struct Batch {
    struct OfReel {
      std::filesystem::path moved_to;
      std::vector<CameraFileWriter::Passage> passages;
    };
    std::vector<OfReel> reels;
    std::vector<Leftover> leftovers;
  };

  Batch take_batch(Cut& cut, bool last);
  Result<> write_batch(Cut& cut, const Batch& batch, bool last);
  void note_air(OpenCamera& camera, size_t reel, std::span<const CameraFileWriter::Passage> written);
  bool make_parts_smaller(CameraState& camera, size_t reel, const Batch::OfReel& refused);
  void tether_files(const std::string& camera);
  std::filesystem::path follow_moved_file(CameraFileWriter& writer, Tether& tether);
  Result<> load_gaps();
  Result<> write_gaps();

  Host& host_;
  Calendar calendar_;
  Destination to_;
  Checkpoint& state_;
  GapIndex gaps_;
  bool has_loaded_gaps_ = false;
  std::map<std::string, uint64_t> largest_parts_;  // by camera, as far as the disk has shown
  std::string half_frame_rows_;                    // that are not in their file yet
  std::map<std::string, OpenCamera> cameras_;
  std::map<std::pair<std::string, size_t>, Tether> tethers_;  // by camera and reel
  std::map<std::string, std::string> lack_rows_;              // by camera
  std::optional<uint64_t> written_revision_;                  // of the rows in gaps.csv
};

}  // namespace framealign::media
