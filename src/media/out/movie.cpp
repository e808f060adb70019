#include "media/out/movie.h"

#include <algorithm>
#include <utility>

#include "base/files/durable.h"
#include "media/out/timecode.h"

namespace framealign::media {
namespace {

constexpr int64_t kLeastTimescale = 12000;  // libavformat changes a smaller one

int64_t scale_of(FrameRate rate) { return (kLeastTimescale + rate.frames - 1) / rate.frames; }

Result<> start(Muxer& muxer, const MovieLayout& layout, bool with_timecode, Dictionary::Entries options) {
  AVStream& picture = muxer.add_track(layout.picture, layout.picture_tick());
  if (layout.picture.codec == Codec::hevc) picture.codecpar->codec_tag = MKTAG('h', 'v', 'c', '1');
  if (layout.has_sound) muxer.add_track(layout.sound, layout.sound_tick());
  const std::string timecode = with_timecode ? timecode_of(layout.first_frame, layout.picture.rate) : "";
  if (!timecode.empty()) av_dict_set(&picture.metadata, "timecode", timecode.c_str(), 0);
  options["movie_timescale"] = std::to_string(layout.picture_tick().den);  // so that edits are exact
  return muxer.start(options);
}

Result<> write_sample(Muxer& muxer, const Sample& sample) {
  if (!sample.sound) return muxer.write(0, sample, sample.payload.view());
  const std::optional<AdtsFrame> frame = first_adts_frame(sample.payload.view());
  return frame ? muxer.write(1, sample, frame->raw) : Result<>();
}

class MemoryFile {
 public:
  MemoryFile() { invariant(avio_open_dyn_buf(&io_) == 0); }
  ~MemoryFile() { take(); }
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;

  AVIOContext& io() { return *io_; }
  Bytes take(int64_t from = 0) {
    uint8_t* data = nullptr;
    const int size = avio_close_dyn_buf(std::exchange(io_, nullptr), &data);
    const ByteView all = std::as_bytes(std::span(data, static_cast<size_t>(size)));
    return {std::shared_ptr<void>(data, av_free), all.subspan(static_cast<size_t>(from))};
  }

 private:
  AVIOContext* io_ = nullptr;
};

int64_t first_dts(std::span<const Sample> samples, bool sound) {
  const auto first = std::ranges::find(samples, sound, &Sample::sound);
  return first == samples.end() ? 0 : first->dts;
}

}  // namespace

int64_t MovieLayout::ticks_per_frame() const { return picture.rate.seconds * scale_of(picture.rate); }
AVRational MovieLayout::picture_tick() const {
  return {1, static_cast<int>(picture.rate.frames * scale_of(picture.rate))};
}

Result<std::unique_ptr<Movie>> Movie::create(const std::filesystem::path& file, Container container,
                                             const MovieLayout& layout) {
  AVIOContext* io = nullptr;
  const Result<> opened =
      check(avio_open(&io, ("file:" + file.string()).c_str(), AVIO_FLAG_WRITE), "create " + file.string());
  if (!opened) return tl::unexpected(opened.error());
  auto movie = std::make_unique<Movie>(file, Owned<AVIOContext>(io), container);
  return start(movie->muxer_, layout, true, {{"use_editlist", "1"}}).map([&] { return std::move(movie); });
}

Result<> Movie::write(std::span<const Sample> samples) {
  for (const Sample& sample : samples) {
    if (auto written = write_sample(muxer_, sample); !written) return written;
  }
  return {};
}

Result<> Movie::finish() {
  return muxer_.finish()
      .and_then([this] {
        avio_flush(file_.get());
        return check(file_->error, "write " + path_.string());
      })
      .and_then([this] { return sync_file(path_); });
}

// Each fragment has a muxer of its own, so going on after a crash is no special case.
Result<Bytes> Fragments::next(Container container, const MovieLayout& layout, std::span<const Sample> samples) {
  const bool first = count++ == 0;
  if (first) {
    first_picture_dts = first_dts(samples, false);
    first_sound_dts = first_dts(samples, true);
  }
  MemoryFile memory;
  Muxer muxer(name_of(container), memory.io());
  // The header's edit list starts each track's own time at its first DTS. Later fragments state that time outright.
  const std::string flags = "frag_custom+default_base_moof+skip_trailer+";
  Result<> result = start(muxer, layout, first,
                          {{"movflags", flags + (first ? "delay_moov" : "empty_moov+frag_discont")},
                           {"use_editlist", first ? "1" : "0"},
                           {"fragment_index", std::to_string(count)}});
  const int64_t header_bytes = first ? 0 : avio_tell(&memory.io());
  for (auto next = samples.begin(); result && next != samples.end(); ++next) {
    Sample sample = *next;
    const int64_t origin = sample.sound ? first_sound_dts : first_picture_dts;
    sample.pts -= first ? 0 : origin;
    sample.dts -= first ? 0 : origin;
    result = write_sample(muxer, sample);
  }
  return result.and_then([&] { return muxer.finish(); }).map([&] { return memory.take(header_bytes); });
}

}  // namespace framealign::media
