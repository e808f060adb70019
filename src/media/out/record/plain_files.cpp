#include "media/out/record/plain_files.h"

#include "media/out/mp4/plain_file.h"

namespace framealign::media {

std::vector<std::string> make_files_plain(const Destination& to, const Checkpoint& state,
                                          const std::function<bool()>& goes_on) {
  constexpr size_t kFilesAtOnce = 8;  // each takes some 150 MB for 12 hours
  std::vector<std::filesystem::path> files;
  for (const CameraState& camera : state.cameras) {
    for (uint32_t part = 1; part <= camera.last_part(); ++part) {
      if (is_there(to.file_of(camera.name, part)) != false) files.push_back(to.file_of(camera.name, part));
    }
  }
  std::vector<std::string> warnings;
  for (std::span rest = files; !rest.empty() && goes_on();) {
    std::vector<Result<>> outcomes(std::min(rest.size(), kFilesAtOnce));
    do_side_by_side(outcomes.size(), [&](size_t each) { outcomes[each] = make_plain(rest[each]); });
    for (size_t each = 0; each < outcomes.size(); ++each) {
      if (!outcomes[each])
        warnings.push_back(fmt::format("{} stays fragmented: {}", rest[each].string(), outcomes[each].error()));
    }
    rest = rest.subspan(outcomes.size());
  }
  return warnings;
}

}  // namespace framealign::media
