#include "media/out/recording.h"

#include <algorithm>
#include <fstream>
#include <ranges>

namespace framealign::media {

namespace fs = std::filesystem;

Recording::Recording(Host& host, Calendar calendar, Destination to, Checkpoint& state)
    : host_(host), calendar_(calendar), to_(std::move(to)), state_(state) {
  std::vector<Lack> lacks;
  for (const CameraState& camera : state.cameras) {
    std::ranges::copy(camera.lacks, std::back_inserter(lacks));
    lack_rows_[camera.name] = CameraReels(camera.name, {}, calendar_, gaps_).rows_of(camera.lacks);
  }
  std::ifstream file(to_.folder / GapIndex::kFileName, std::ios::binary);
  gaps_.add_file(std::string(std::istreambuf_iterator<char>(file), {}), lacks);
}

Result<CameraRecord> Recording::open(const std::string& camera) {
  cameras_.erase(camera);
  const auto place =
      static_cast<size_t>(std::ranges::find(state_.cameras, camera, &CameraState::name) - state_.cameras.begin());
  if (place == state_.cameras.size()) state_.cameras.push_back({camera});
  CameraState& state = state_.cameras[place];
  return recover(to_, state).map([&](const std::set<size_t>& stuck) {
    CameraReels& reels =
        cameras_.emplace(camera, OpenCamera{place, {camera, {}, calendar_, gaps_}}).first->second.reels;
    for (const ReelState& each : state.reels) reels.add(each.file.reel, each.written);
    for (const size_t reel : stuck) reels.writer(reel).end_part();
    gaps_.missing_pictures[camera] = state.missing_pictures;
    return CameraRecord{reels.written(), state.lacks, state.passed};
  });
}

void Recording::take(const std::string& camera, size_t reel, const Handed& handed) {
  cameras_.at(camera).reels.take(reel, handed);
}

void Recording::give_up_moved_file(CameraFileWriter& writer) {
  const fs::path file = to_.file_of(writer.state().camera, writer.state().part);
  std::error_code error;
  if (writer.state().part == 0 || fs::exists(file, error) || error || !writer.end_part()) return;
  host_.log(Severity::warning, fmt::format("{} has gone, so its camera goes on in a new file", file.string()));
}

// Rows go first, and the checkpoint last, so whatever a file's mark counts on is there.
Result<> Recording::write(std::span<Cut> cuts, bool last) {
  std::vector<std::vector<std::vector<CameraFileWriter::Passage>>> passages;  // of each camera's each reel
  for (Cut& cut : cuts) {
    auto& [place, reels] = cameras_.at(cut.camera);
    passages.emplace_back();
    for (size_t reel = 0; reel < reels.size(); ++reel) {
      give_up_moved_file(reels.writer(reel));
      passages.back().push_back(reels.cut(reel, cut.through.at(reel), last));
    }
    cut.written = reels.written();
    state_.cameras[place].lacks = cut.lacks;
    state_.cameras[place].missing_pictures = gaps_.missing_pictures[cut.camera];
    std::string rows = reels.rows_of(cut.lacks);
    if (std::exchange(lack_rows_[cut.camera], rows) != rows) written_revision_.reset();
  }
  if (auto written = write_gaps(); !written) return written;
  do_side_by_side(cuts.size(), [&](size_t each) {
    Cut& cut = cuts[each];
    auto& [place, reels] = cameras_.at(cut.camera);
    CameraState& state = state_.cameras[place];
    for (size_t reel = 0; cut.written && reel < reels.size(); ++reel) {
      CameraFileWriter& writer = reels.writer(reel);
      const Result<> done =
          write_passages(to_, passages[each][reel], reel, writer.state(), (*cut.written)[reel], state);
      if (!done) cut.written = tl::unexpected(done.error());
      writer.renumber_part(state.reels[reel].file.reel.part);
    }
  });
  return save_checkpoint(to_.folder, state_, false);
}

Result<> Recording::write_gaps() {
  const fs::path file = to_.folder / GapIndex::kFileName;
  if (std::error_code absent; written_revision_ == gaps_.revision() && fs::exists(file, absent)) return {};
  std::string text = std::string(GapIndex::kHeader) + gaps_.rows();
  for (const std::string& rows : lack_rows_ | std::views::values) text += rows;
  return replace_file(file, bytes_of(text)).map([this] { written_revision_ = gaps_.revision(); });
}

}  // namespace framealign::media
