#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "media/out/mp4/plain_file.h"
#include "media/out/record/mark.h"
#include "media/out/record/recorded_file.h"
#include "media/out/record/unlisted_parts.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;

Result<Tail> tail_of(const fs::path& path, uint64_t from) {
  return Descriptor::open(path, O_RDONLY).and_then([&](const Descriptor& open) { return read_tail(open, from); });
}

Result<> cut_to(const fs::path& path, uint64_t length) {
  return Descriptor::open(path, O_WRONLY).and_then([&](const Descriptor& open) { return open.cut_to(length); });
}

// Goes through a camera's parts from the last, since a mark vouches for its reel's earlier parts.
class Recovery {
 public:
  Recovery(const Destination& to, CameraState& camera) : to_(to), camera_(camera) {}

  Result<std::set<size_t>> run() {
    list_only_part();
    if (auto listed = list_damaged_parts(to_, camera_); !listed) return tl::unexpected(listed.error());
    std::map<uint32_t, Known> parts;
    for (const PartContents& each : camera_.parts) parts[each.part] = {each.reel, each.bytes, true};
    for (size_t reel = 0; reel < camera_.reels.size(); ++reel)
      parts[camera_.reels[reel].file.reel.part] = {reel, camera_.reels[reel].file.bytes};
    parts.erase(0);
    for (uint32_t part = camera_.last_part() + 1;; parts[part++]) {
      const Result<bool> exists = is_there(to_.file_of(camera_.name, part));
      if (!exists) return tl::unexpected(exists.error());
      if (!*exists) break;
    }
    for (const auto& [part, known] : parts | std::views::reverse) {
      const fs::path path = to_.file_of(camera_.name, part);
      if (auto done = recover_part(path, part, known); !done) return failure("{}: {}", path.string(), done.error());
    }
    for (const PartContents& each : camera_.parts) {
      if (each.is_full && is_current(each.part, each.reel)) stuck_.insert(each.reel);
    }
    return stuck_;
  }

 private:
  // What the checkpoint says of a part.
  struct Known {
    size_t reel = 0;
    uint64_t bytes = 0;  // zero if it has no such part
    bool has_ended = false;
  };

  bool is_current(uint32_t part, size_t reel) const { return camera_.reels[reel].file.reel.part == part; }

  // An earlier release did not say what went where.
  void list_only_part() {
    if (!camera_.parts.empty() || camera_.last_part() != 1 || camera_.reels.size() != 1) return;
    const auto& [file, written] = camera_.reels[0];
    PartContents& all = camera_.parts.emplace_back(PartContents{1, 0, file.bytes, {}, written.last_time()});
    for (const Span& span : written.spans) all.frames.push_back({span.log, span.entries});
  }

  // A plain file hides its marks, and its only header would pass for an unfinished write.
  static Result<> reopen_if_plain(const fs::path& path, const Known& known) {
    return (known.has_ended ? is_plain_and_cut_short(path) : true).and_then([&](bool must_reopen) {
      return must_reopen ? make_fragmented_again(path) : Result<>();
    });
  }

  Result<> recover_part(const fs::path& path, uint32_t part, const Known& known) {
    std::error_code error;
    if (!fs::exists(path, error)) return error ? failure("{}", error.message()) : Result<>();
    if (auto reopened = reopen_if_plain(path, known); !reopened) return reopened;
    const uintmax_t size = fs::file_size(path, error);
    if (error) return failure("{}", error.message());
    if (size < known.bytes) return recover_short_part(path, part, known.reel);
    return known.has_ended ? Result<>() : catch_up_with(path, known);
  }

  Result<> catch_up_with(const fs::path& path, const Known& known) {
    const Result<Tail> tail = tail_of(path, known.bytes);
    if (!tail) return tl::unexpected(tail.error());
    size_t reel = known.reel;
    // Where the disk ignores case, the file may be another camera's.
    if (tail->mark && tail->mark->file.reel.camera == camera_.name) {
      reel = tail->mark->reel;
      for (const PartContents& each : tail->mark->parts) camera_.add(each);
      if (!marked_.insert(reel).second) return {};
      take(*tail->mark);
    } else if (known.bytes == 0) {
      const bool is_unfinished = marked_.empty() && !tail->mark && tail->is_one_write_at_most();
      return is_unfinished && ::unlink(path.c_str()) != 0 ? failure("{}", errno_text()) : Result<>();
    } else if (marked_.contains(reel)) {
      return {};
    }
    if (tail->is_one_write_at_most()) return cut_to(path, camera_.reels[reel].file.bytes);
    stuck_.insert(reel);
    return {};
  }

  // It has lost its end, as in a bad copy. What followed its last whole write is then fetched again.
  Result<> recover_short_part(const fs::path& path, uint32_t part, size_t reel) {
    const Result<Tail> tail = tail_of(path, 0);
    if (!tail) return tl::unexpected(tail.error());
    if (const std::optional<Mark>& mark = tail->mark;
        mark && !mark->latest.spans.empty() && mark->file.reel.part == part && mark->file.reel.camera == camera_.name)
      return cut_to(path, mark->file.bytes).map([&] { go_back_to(*mark, reel); });
    if (is_current(part, reel)) stuck_.insert(reel);
    // Any more is another program's work, and has the frames still.
    if (PartContents* contents = camera_.contents_of(part);
        contents != nullptr && !tail->mark && tail->is_one_write_at_most())
      contents->keep_only({}, camera_.reels[reel].written);
    return {};
  }

  // A part whose reel has gone on in another is continued by a reel of its own.
  void go_back_to(const Mark& mark, size_t reel) {
    const uint32_t part = mark.file.reel.part;
    ReelState then{mark.file, as_it_was(camera_.reels[reel].written, mark)};
    const size_t new_reel = is_current(part, reel) ? reel : camera_.reels.size();
    if (PartContents* contents = camera_.contents_of(part)) {
      contents->keep_only(then.written, camera_.reels[reel].written);
      std::tie(contents->reel, contents->bytes, contents->is_full) = std::tuple(new_reel, mark.file.bytes, false);
      contents->length = mark.parts.empty() ? 0 : mark.parts.back().length;
      contents->last_keyframe = mark.parts.empty() ? Position{} : mark.parts.back().last_keyframe;
    }
    camera_.reels.resize(std::max(camera_.reels.size(), new_reel + 1));
    camera_.reels[new_reel] = std::move(then);
  }

  void take(const Mark& mark) {
    camera_.missing_pictures = std::max(camera_.missing_pictures, mark.missing_pictures);
    if (mark.noted_until != ClusterTime{}) return camera_.take_earlier_file(mark.file, mark.noted_until);
    if (camera_.reels.size() <= mark.reel) camera_.reels.resize(mark.reel + 1, {{.reel = {.camera = camera_.name}}});
    camera_.reels[mark.reel].file = mark.file;
    camera_.reels[mark.reel].written.catch_up_with(mark.latest);
  }

  const Destination& to_;
  CameraState& camera_;
  std::set<size_t> marked_;
  std::set<size_t> stuck_;
};

}  // namespace

Result<std::set<size_t>> recover(const Destination& to, CameraState& camera) { return Recovery(to, camera).run(); }

}  // namespace framealign::media
