#include "media/out/record/unlisted_parts.h"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "media/common/bit_reader.h"
#include "media/out/mp4/boxes.h"
#include "media/out/mp4/plain_file.h"
#include "media/out/record/mark.h"

namespace framealign::media {
namespace {

constexpr size_t kFullBoxHeader = kBoxHeader + 4;
constexpr uint64_t kLargestFragmentHead = 1 << 20;
constexpr uint64_t kPictureTrack = 1;

uint64_t number_at(ByteView box, size_t offset) {
  return offset + 4 <= box.size() ? BitReader(box.subspan(offset, 4)).bits(32) : 0;
}

// Those that are whole, since the file may be damaged.
std::vector<ByteView> children_called(std::string_view type, ByteView box) {
  std::vector<ByteView> found;
  for (ByteView rest = box.subspan(kBoxHeader);;) {
    const uint64_t size = number_at(rest, 0);
    if (size < kBoxHeader || size > rest.size()) return found;
    if (type_of(rest) == type) found.push_back(rest.first(size));
    rest = rest.subspan(size);
  }
}

uint64_t pictures_in(ByteView moof) {
  uint64_t pictures = 0;
  for (const ByteView track : children_called("traf", moof)) {
    const std::vector<ByteView> heads = children_called("tfhd", track);
    if (heads.empty() || number_at(heads.front(), kFullBoxHeader) != kPictureTrack) continue;
    for (const ByteView run : children_called("trun", track)) pictures += number_at(run, kFullBoxHeader);
  }
  return pictures;
}

// What a file's boxes show.
struct Outline {
  bool is_cut = true;  // in the middle of a box, or of a fragment
  uint64_t bytes = 0;
  std::optional<Mark> first_mark;
  std::optional<Mark> last_mark;
  uint64_t pictures_to_first_mark = 0;
  uint64_t pictures_after_last_mark = 0;
};

Result<> read_marks(const Descriptor& file, uint64_t first_end, Outline& outline) {
  return read_tail(file, 0, first_end).and_then([&](const Tail& first) {
    outline.first_mark = first.mark;
    return read_tail(file, 0).map([&](const Tail& last) { outline.last_mark = last.mark; });
  });
}

Result<Outline> outline_of(const Descriptor& file) {
  const off_t length = ::lseek(file.get(), 0, SEEK_END);
  if (length < 0) return failure("{}", errno_text());
  Outline outline{.bytes = static_cast<uint64_t>(length)};
  uint64_t first_mark_end = 0;
  uint64_t at = 0;
  while (at + kBoxHeader <= outline.bytes) {
    const Result<std::vector<std::byte>> header = file.read_at(at, kBoxHeader);
    if (!header) return tl::unexpected(header.error());
    const uint64_t size = number_at(*header, 0);
    if (size < kBoxHeader && type_of(*header) == "mdat") return Outline{false};  // plain, or another program's
    if (size < kBoxHeader || at + size > outline.bytes) break;
    if (type_of(*header) == "moof" && size <= kLargestFragmentHead) {
      const Result<std::vector<std::byte>> moof = file.read_at(at, size);
      if (!moof) return tl::unexpected(moof.error());
      outline.pictures_after_last_mark += pictures_in(*moof);
      outline.is_cut = true;
    }
    at += size;
    if (type_of(*header) == "mdat") outline.is_cut = false;
    if (type_of(*header) != "free" || outline.is_cut) continue;  // after a fragment, that is a mark
    const uint64_t pictures = std::exchange(outline.pictures_after_last_mark, 0);
    if (first_mark_end == 0) std::tie(first_mark_end, outline.pictures_to_first_mark) = std::pair(at, pictures);
  }
  outline.is_cut |= at != outline.bytes;
  return read_marks(file, first_mark_end, outline).map([&] { return outline; });
}

class Inspection {
 public:
  Inspection(const Destination& to, CameraState& camera) : to_(to), camera_(camera) {}

  Result<> inspect(uint32_t part) {
    const Result<std::optional<Outline>> own = outline(part, Plain::unless_cut);
    if (!own || !*own) return own.map([](const auto& /*it_was_moved*/) {});
    const Outline& file = **own;
    if (!file.is_cut && !file.last_mark) return {};
    Between between{.from = file.last_mark};
    if (auto found = find_next_mark(part, between).and_then([&] { return find_mark_before(part, between); }); !found)
      return found;
    if (!between.to || (!file.last_mark && was_begun_lately(between.to->file.reel.part))) return {};
    PartContents contents = contents_of(part, between, file.bytes + 1);
    const Result<bool> is_short = file.is_cut ? true : lacks_pictures(contents, between, file);
    if (is_short == true) camera_.add(contents);
    return is_short.map([](bool /*it_is*/) {});
  }

 private:
  // Two marks of one reel. What the reel wrote from one to the other is in the part, but for the next one's start.
  struct Between {
    std::optional<Mark> from;
    std::optional<Mark> to;
    uint64_t pictures_in_next = 0;
    bool has_no_other_part = true;
  };

  enum class Plain : uint8_t { unless_cut, reopened };  // a plain file hides its marks

  Result<std::optional<Outline>> outline(uint32_t part, Plain plain = Plain::reopened) const {
    const std::filesystem::path path = to_.file_of(camera_.name, part);
    const Result<bool> exists = is_there(path);
    if (exists != true) return exists.map([](bool /*it_does*/) { return std::optional<Outline>(); });
    Result<Outline> found =
        (plain == Plain::reopened ? true : is_plain_and_cut_short(path))
            .and_then([&](bool must_reopen) { return must_reopen ? make_fragmented_again(path) : Result<>(); })
            .and_then([&] { return Descriptor::open(path, O_RDONLY); })
            .and_then(outline_of);
    if (!found) return failure("{}: {}", path.string(), found.error());
    for (std::optional<Mark>* mark : {&found->first_mark, &found->last_mark}) {
      if (*mark && !is_of_this_camera(**mark)) mark->reset();
    }
    return *found;
  }

  // By a release that lists its parts. So an unlisted file before it may be a stranger's, which it has passed over.
  bool was_begun_lately(uint32_t part) const {
    const PartContents* contents = camera_.contents_of(part);
    return contents != nullptr && !contents->timecode.empty();
  }

  bool is_of_this_camera(const Mark& mark) const {
    return mark.file.reel.camera == camera_.name && mark.reel < camera_.reels.size() && !mark.latest.spans.empty();
  }

  Result<> find_next_mark(uint32_t part, Between& between) const {
    for (uint32_t next = part + 1; next <= camera_.last_part() && !between.to; ++next) {
      const Result<std::optional<Outline>> found = outline(next);
      if (!found) return tl::unexpected(found.error());
      const Outline file = found->value_or(Outline{});
      between.has_no_other_part &= file.first_mark.has_value();
      if (file.first_mark && (!between.from || file.first_mark->reel == between.from->reel))
        std::tie(between.to, between.pictures_in_next) = std::tie(file.first_mark, file.pictures_to_first_mark);
    }
    return {};
  }

  Result<> find_mark_before(uint32_t part, Between& between) const {
    for (uint32_t earlier = part - 1; earlier > 0 && between.to && !between.from; --earlier) {
      const Result<std::optional<Outline>> found = outline(earlier);
      if (!found) return tl::unexpected(found.error());
      if (*found && (*found)->last_mark && (*found)->last_mark->reel == between.to->reel)
        between.from = (*found)->last_mark;
    }
    return {};
  }

  // Sound cannot be counted, since silence may have been added. So up to one write of it may go into two files.
  PartContents contents_of(uint32_t part, const Between& between, uint64_t bytes) const {
    const Mark& to = between.to.value();
    const Reel& written = camera_.reels[to.reel].written;
    const Reel before = between.from ? as_it_was(written, *between.from) : Reel();
    PartContents contents{part, to.reel, bytes, {}, to.latest.last_time()};
    uint64_t in_next = between.pictures_in_next;
    const Reel after = as_it_was(written, to);
    for (const Span& span : after.spans | std::views::reverse) {
      Range entries = span.entries;
      for (const Span& old : before.spans) {
        if (old.log == span.log && old.entries.start() == span.entries.start())
          entries.first = std::min(old.entries.end, entries.end);
      }
      const uint64_t elsewhere = span.log == camera_.name ? std::min(in_next, entries.size()) : 0;
      in_next -= elsewhere;
      entries.end -= elsewhere;
      if (entries.size() > 0) contents.add(PartContents::OfLog{span.log, entries});
    }
    return contents;
  }

  // It may have been cut just between two boxes.
  Result<bool> lacks_pictures(const PartContents& contents, const Between& between, const Outline& file) const {
    const Span* last = between.from.value().latest.current(camera_.name);
    if (last == nullptr || !between.has_no_other_part) return false;
    Leftovers leftovers(to_.folder);
    return leftovers.load(camera_.name).map([&] {
      RangeSet pictures;
      for (const auto& [log, entries] : contents.frames) {
        if (log == camera_.name && entries.start() == last->entries.limit()) pictures.add(entries);
      }
      const uint64_t ends_of_runs = 1;
      return pictures.without(leftovers.kept(camera_.name)).size() > file.pictures_after_last_mark + ends_of_runs;
    });
  }

  const Destination& to_;
  CameraState& camera_;
};

}  // namespace

Result<> list_damaged_parts(const Destination& to, CameraState& camera) {
  for (uint32_t part = 1; part < camera.last_part(); ++part) {
    const auto is_current = [&](const ReelState& reel) { return reel.file.reel.part == part; };
    if (camera.contents_of(part) != nullptr || std::ranges::any_of(camera.reels, is_current)) continue;
    if (auto inspected = Inspection(to, camera).inspect(part); !inspected) return inspected;
  }
  return {};
}

}  // namespace framealign::media
