#pragma once

#include <map>

#include "media/out/camera_reels.h"
#include "media/out/recorded_file.h"

namespace framealign::media {

// Renders what a copier hands it into a recording's folder: the cameras' files, gaps.csv and the checkpoint.
class Recording : public Sink {
 public:
  Recording(Host& host, Calendar calendar, Destination to, Checkpoint& state);

  // It goes on from the files, where those are ahead of the checkpoint.
  Result<CameraRecord> open(const std::string& camera) override;
  void take(const std::string& camera, size_t reel, const Handed& handed) override;
  Result<> write(std::span<Cut> cuts, bool last) override;

  const GapIndex& gaps() const { return gaps_; }

 private:
  struct OpenCamera {
    size_t place = 0;  // in the checkpoint
    CameraReels reels;
  };

  void give_up_moved_file(CameraFileWriter& writer);
  Result<> write_gaps();

  Host& host_;
  Calendar calendar_;
  Destination to_;
  Checkpoint& state_;
  GapIndex gaps_;
  std::map<std::string, OpenCamera> cameras_;
  std::map<std::string, std::string> lack_rows_;  // by camera
  std::optional<uint64_t> written_revision_;      // of the rows in gaps.csv
};

}  // namespace framealign::media
