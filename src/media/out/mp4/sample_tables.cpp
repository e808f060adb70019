#include "media/out/mp4/sample_tables.h"

#include <algorithm>

#include "media/out/mp4/boxes.h"

namespace framealign::media {
namespace {

// Of a `tfhd`.
constexpr uint32_t kHasBaseOffset = 0x1;
constexpr uint32_t kHasDescription = 0x2;
constexpr uint32_t kHasDefaultDuration = 0x8;
constexpr uint32_t kHasDefaultSize = 0x10;
constexpr uint32_t kHasDefaultFlags = 0x20;
// Of a `trun`.
constexpr uint32_t kHasOffset = 0x1;
constexpr uint32_t kHasFirstFlags = 0x4;
constexpr uint32_t kHasDurations = 0x100;
constexpr uint32_t kHasSizes = 0x200;
constexpr uint32_t kHasFlags = 0x400;
constexpr uint32_t kHasLeads = 0x800;
// Of a sample.
constexpr uint32_t kIsNoKeyframe = 0x10000;

constexpr uint64_t kLatestDts = uint64_t{1} << 48;

// A count of runs, and each run's length and value.
template <class Samples, class Value>
void write_runs(BoxWriter& out, const Samples& samples, Value value) {
  std::vector<std::pair<uint32_t, uint32_t>> runs;
  for (const auto& sample : samples) {
    const auto its = static_cast<uint32_t>(sample.*value);
    if (runs.empty() || runs.back().second != its) runs.emplace_back(0, its);
    ++runs.back().first;
  }
  out.number(runs.size());
  for (const auto& [length, its] : runs) {
    out.number(length);
    out.number(its);
  }
}

}  // namespace

BoxReader::BoxReader(ByteView box) : rest_(box) { take(kBoxHeader); }

ByteView BoxReader::take(size_t bytes) {
  is_sound_ = is_sound_ && bytes <= rest_.size();
  const ByteView taken = rest_.first(std::min(bytes, rest_.size()));
  rest_ = rest_.subspan(taken.size());
  return taken;
}

uint64_t BoxReader::number(size_t bytes) {
  uint64_t value = 0;
  for (const std::byte byte : take(bytes)) value = value << 8 | std::to_integer<uint64_t>(byte);
  return is_sound_ ? value : 0;
}

void BoxWriter::open(std::string_view type) {
  open_.push_back(bytes_.size());
  number(0);
  append(bytes_of(type));
}

void BoxWriter::open(std::string_view type, uint8_t version) {
  open(type);
  number(uint64_t{version} << 24);
}

void BoxWriter::close() {
  const size_t start = open_.back();
  open_.pop_back();
  for (size_t i = 0; i < 4; ++i) bytes_[start + i] = static_cast<std::byte>((bytes_.size() - start) >> (24 - 8 * i));
}

void BoxWriter::number(uint64_t value, size_t bytes) {
  while (bytes-- > 0) bytes_.push_back(static_cast<std::byte>(value >> (8 * bytes)));
}

std::vector<ByteView> whole_children_of(ByteView box) {
  std::vector<ByteView> children;
  for (BoxReader reader(box);;) {
    const size_t size = BoxReader(reader).number(4);
    if (size < kBoxHeader || size > reader.rest().size()) return children;
    children.push_back(reader.take(size));
  }
}

ByteView box_at(ByteView box, std::initializer_list<std::string_view> path) {
  for (const std::string_view type : path) {
    const std::vector<ByteView> children = whole_children_of(box);
    const auto found = std::ranges::find(children, type, type_of);
    box = found != children.end() ? *found : ByteView();
  }
  return box;
}

// A plain file has no holes, so the sample before one lasts longer.
Result<> SampleTable::go_on_at(uint64_t dts) {
  if (dts > kLatestDts) return failure("a fragment has an impossible time");
  if (samples_.empty()) {
    first_dts_ = next_dts_ = dts;
    return {};
  }
  const uint64_t last_dts = next_dts_ - samples_.back().duration;
  if (dts < last_dts || dts - last_dts > INT32_MAX) return failure("it has a hole that is too long for a plain file");
  samples_.back().duration = static_cast<uint32_t>(dts - last_dts);
  next_dts_ = dts;
  return {};
}

void SampleTable::stretch_to(uint64_t length) {
  if (!empty() && go_on_at(first_dts_ + length)) shown_until_ = static_cast<int64_t>(length);
}

Result<> SampleTable::add(ByteView track_fragment, uint64_t fragment_at, uint64_t file_bytes) {
  BoxReader header(box_at(track_fragment, {"tfhd"}));
  const uint64_t flags = header.number(4);
  header.take((flags & kHasDescription) != 0 ? 8 : 4);
  const auto field = [&](uint32_t flag, uint32_t otherwise) {
    return (flags & flag) != 0 ? static_cast<uint32_t>(header.number(4)) : otherwise;
  };
  const Defaults defaults{field(kHasDefaultDuration, defaults_.duration), field(kHasDefaultSize, defaults_.size),
                          field(kHasDefaultFlags, defaults_.flags)};
  BoxReader time(box_at(track_fragment, {"tfdt"}));
  const uint64_t dts = time.number(time.number(4) >> 24 == 1 ? 8 : 4);
  if (!header.is_sound() || !time.is_sound() || (flags & kHasBaseOffset) != 0)
    return failure("a fragment is malformed");
  Result<> added = go_on_at(dts);
  for (const ByteView child : whole_children_of(track_fragment)) {
    if (added && type_of(child) == "trun") added = add_run(child, defaults, fragment_at, file_bytes);
  }
  return added;
}

Result<> SampleTable::add_run(ByteView run, Defaults defaults, uint64_t fragment_at, uint64_t file_bytes) {
  BoxReader reader(run);
  const uint64_t flags = reader.number(4);
  const auto field = [&](uint32_t flag, uint32_t otherwise) {
    return (flags & flag) != 0 ? static_cast<uint32_t>(reader.number(4)) : otherwise;
  };
  const auto count = static_cast<uint32_t>(reader.number(4));
  const uint64_t offset = fragment_at + field(kHasOffset, 0);
  const uint32_t first_flags = field(kHasFirstFlags, defaults.flags);
  if (count == 0) return {};
  if (offset == fragment_at || offset < std::exchange(next_offset_, offset)) return failure("a fragment is malformed");
  chunks_.push_back({offset, count});
  for (uint32_t each = 0; each < count; ++each) {
    Sample& sample =
        samples_.emplace_back(Sample{field(kHasDurations, defaults.duration), field(kHasSizes, defaults.size)});
    sample.key = (field(kHasFlags, each == 0 ? first_flags : defaults.flags) & kIsNoKeyframe) == 0;
    sample.lead = static_cast<int32_t>(field(kHasLeads, 0));
    next_dts_ += sample.duration;
    next_offset_ += sample.size;
    shown_until_ = std::max(shown_until_, static_cast<int64_t>(length()) + sample.lead);
    if (!reader.is_sound() || next_offset_ > file_bytes || samples_.size() > file_bytes || next_dts_ > kLatestDts)
      return failure("a fragment is malformed");
  }
  return {};
}

void SampleTable::write(BoxWriter& out) const {
  out.open("stts", 0);
  write_runs(out, samples_, &Sample::duration);
  out.close();
  if (!std::ranges::all_of(samples_, &Sample::key)) {
    out.open("stss", 0);
    out.number(static_cast<uint64_t>(std::ranges::count_if(samples_, &Sample::key)));
    for (size_t each = 0; each < samples_.size(); ++each) {
      if (samples_[each].key) out.number(each + 1);
    }
    out.close();
  }
  if (std::ranges::any_of(samples_, [](const Sample& sample) { return sample.lead != 0; })) {
    out.open("ctts", std::ranges::min(samples_, {}, &Sample::lead).lead < 0 ? 1 : 0);
    write_runs(out, samples_, &Sample::lead);
    out.close();
  }
  out.open("stsc", 0);
  out.number(chunks_.size());
  for (size_t each = 0; each < chunks_.size(); ++each) {
    for (const uint64_t number : {each + 1, size_t{chunks_[each].samples}, size_t{1}}) out.number(number);
  }
  out.close();
  out.open("stsz", 0);
  out.number(0);
  out.number(samples_.size());
  for (const Sample& sample : samples_) out.number(sample.size);
  out.close();
  out.open("co64", 0);
  out.number(chunks_.size());
  for (const Chunk& chunk : chunks_) out.number(chunk.offset, 8);
  out.close();
}

}  // namespace framealign::media
