#include "media/out/record/recorded_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "media/out/record/mark.h"
#include "media/out/timecode.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;
using Buffer = std::vector<std::byte>;

constexpr size_t kSpansInMark = 32;          // the checkpoint has the earlier ones
constexpr size_t kPictureTypeWithin = 1024;  // of a file's start

Result<> apply(const fs::path& file, const Fragments::Patch& patch) {
  return Descriptor::open(file, O_WRONLY)
      .and_then([&](const Descriptor& open) { return open.write_durably_at(patch.offset, patch.bytes); })
      .map_error([&](const std::string& why) { return fmt::format("{}: {}", file.string(), why); });
}

// The types avc1 and hvc1 promise that the header has every parameter set. Their twins send readers to the pictures.
Result<> say_that_sets_vary(const fs::path& file) {
  const Result<Buffer> start = Descriptor::open(file, O_RDONLY).and_then([](const Descriptor& open) {
    return open.read_at(0, kPictureTypeWithin);
  });
  if (!start) return failure("{}: {}", file.string(), start.error());
  const size_t descriptions = text_of(*start).find("stsd");
  for (const auto& [fixed, varying] : {std::pair("avc1", "avc3"), std::pair("hvc1", "hev1")}) {
    if (const size_t at = text_of(*start).find(fixed, descriptions); at != std::string_view::npos)
      return apply(file, {at, {bytes_of(varying).begin(), bytes_of(varying).end()}});
  }
  return {};
}

Result<> begin_part(const Destination& to, const CameraState& camera, FileState& file) {
  file.fragments = {};
  file.bytes = 0;
  for (file.reel.part = std::max(file.reel.part, camera.last_part()) + 1;; ++file.reel.part) {
    const Result<bool> is_taken = is_there(to.file_of(camera.name, file.reel.part));
    if (!is_taken) return tl::unexpected(is_taken.error());
    if (!*is_taken) return {};
  }
}

PartContents latest_with(const PartContents& more, const PartContents* before) {
  PartContents both = before != nullptr ? before->latest(kSpansInMark) : PartContents{};
  both.add(more);
  return both.latest(kSpansInMark);
}

Result<> append_passage(const fs::path& path, uint64_t at, const Fragments::Writes& writes, bool sets_vary) {
  for (const Fragments::Patch& patch : writes.patches) {
    if (auto patched = apply(path, patch); !patched) return patched;
  }
  return append_to(path, at, writes.appended).and_then([&] {
    return sets_vary ? say_that_sets_vary(path) : Result<>();
  });
}

}  // namespace

Result<> append_to(const fs::path& file, uint64_t length, ByteView bytes) {
  const auto append = [&](const Descriptor& open) {
    return open.cut_to(length).and_then([&] {
      // Readers refuse a whole file for half a fragment.
      return open.write(bytes).and_then([&] { return open.sync(); }).or_else([&](const std::string& /*why*/) {
        std::ignore = length == 0 ? ::unlink(file.c_str()) : ::ftruncate(open.get(), static_cast<off_t>(length));
      });
    });
  };
  const Result<> written = Descriptor::open(file, O_WRONLY | (length == 0 ? O_CREAT | O_EXCL : 0)).and_then(append);
  if (!written) return failure("{}: {}", file.string(), written.error());
  // A new file's name must be on the disk before a checkpoint that counts on it.
  return length == 0 ? sync_folder_of(file) : Result<>();
}

Result<> write_passages(const Destination& to, std::span<const CameraFileWriter::Passage> passages, size_t reel,
                        const CameraFileWriter::State& state, const Reel& written, CameraState& camera,
                        const fs::path& current_part_at) {
  if (camera.reels.size() <= reel) camera.reels.resize(reel + 1, {{.reel = {.camera = camera.name}}});
  FileState file = camera.reels[reel].file;
  const uint32_t current_part = std::exchange(file.reel, state).part;
  file.reel.part = current_part;
  std::vector<PartContents> added;
  std::vector<PartContents> in_mark;
  for (const CameraFileWriter::Passage& passage : passages) {
    const bool goes_on = passage.part == current_part;
    if (auto begun = goes_on ? Result<>() : begin_part(to, camera, file); !begun) return begun;
    const fs::path path =
        goes_on && !current_part_at.empty() ? current_part_at : to.file_of(camera.name, file.reel.part);
    Result<Fragments::Writes> writes = file.fragments.next(to.container, passage.layout, passage.samples);
    if (!writes) return failure("{}: {}", path.string(), writes.error());
    PartContents& contents = added.emplace_back(passage.contents);
    std::tie(contents.part, contents.reel, contents.bytes) = std::tuple(file.reel.part, reel, file.bytes);
    if (!goes_on) contents.timecode = timecode_of(passage.layout.first_frame, passage.layout.rate());
    in_mark.push_back(latest_with(contents, camera.contents_of(contents.part)));
    if (&passage == &passages.back()) {
      add_mark(writes->appended,
               {file, {}, camera.missing_pictures, contents.reel, written.latest(kSpansInMark), in_mark});
    }
    if (auto appended = append_passage(path, file.bytes, *writes, passage.sets_vary); !appended) return appended;
    in_mark.back().bytes = contents.bytes = file.bytes += writes->appended.size();
  }
  for (const PartContents& contents : added) camera.add(contents);
  camera.reels[reel] = {std::move(file), written};
  return {};
}

void state_length(const fs::path& file, const PartContents& contents) {
  if (std::error_code error; fs::file_size(file, error) != contents.bytes) return;
  const auto place = Fragments::place_of_length(read_if_there(file, Fragments::kLengthWithin).value_or(Buffer()));
  Buffer length = wire::encode(contents.length);
  std::ranges::reverse(length);
  if (place) std::ignore = apply(file, {*place, std::move(length)});
}

bool says_too_large(const std::string& why) { return why.ends_with(std::generic_category().message(EFBIG)); }

void end_full_part(CameraState& camera, size_t reel) {
  Reel& written = camera.reels[reel].written;
  PartContents* contents = camera.contents_of(camera.reels[reel].file.reel.part);
  if (contents == nullptr || contents->is_full) return;
  const Position key = contents->last_keyframe;
  const auto is_earlier = [&](const PartContents::OfLog& each) {
    return each.log == camera.name && each.entries.start() != key;
  };
  if (key.run != 0 && std::ranges::none_of(contents->frames, is_earlier)) return;
  contents->is_full = true;
  const Span* last = written.current(camera.name);
  if (last != nullptr && last->entries.run == key.run)
    written.forget(camera.name, {key.run, key.index, last->entries.end}, contents->last_time);
}

}  // namespace framealign::media
