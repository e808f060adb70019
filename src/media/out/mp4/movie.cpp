#include "media/out/mp4/movie.h"

#include <fcntl.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "media/common/bit_reader.h"
#include "media/common/sound_syntax.h"
#include "media/out/mp4/boxes.h"
#include "media/out/timecode.h"

namespace framealign::media {
namespace {

constexpr int64_t kLeastTimescale = 12000;  // libavformat changes a smaller one

int64_t scale_of(FrameRate rate) { return (kLeastTimescale + rate.frames - 1) / rate.frames; }

// libavformat puts Opus only in MP4, which readers of MOV know as well.
const char* muxer_for(Container container, const MovieLayout& layout) {
  const auto is_opus = [](const MovieLayout::Track& track) { return track.format.codec == Codec::opus; };
  return name_of(std::ranges::any_of(layout.tracks, is_opus) ? Container::mp4 : container);
}

}  // namespace

const TrackFormat* MovieLayout::format_of(size_t track) const {
  const auto found = std::ranges::find(tracks, track, &Track::number);
  return found == tracks.end() ? nullptr : &found->format;
}

FrameRate MovieLayout::rate() const {
  const TrackFormat* picture = format_of(0);
  return picture == nullptr ? rate_without_picture : picture->rate;
}

int64_t MovieLayout::ticks_per_frame() const { return rate().seconds * scale_of(rate()); }

AVRational MovieLayout::tick_of(size_t track) const {
  return {1, static_cast<int>(track == 0 ? rate().frames * scale_of(rate()) : format_of(track)->rate.frames)};
}

MovieMuxer::MovieMuxer(Container container, const MovieLayout& layout, AVIOContext& into)
    : layout_(layout), muxer_(muxer_for(container, layout), into) {}

Result<> MovieMuxer::start(const TrackIds& ids, bool with_timecode, Dictionary::Entries options) {
  const std::string timecode = with_timecode ? timecode_of(layout_.first_frame, layout_.rate()) : "";
  for (const auto& [number, format, look] : layout_.tracks) {
    if (ids[number] == 0) continue;
    AVStream& stream = muxer_.add_track(format, layout_.tick_of(number));
    stream.id = ids[number];
    look.describe(stream);
    indexes_[number] = stream.index;
    if (format.codec == Codec::hevc) stream.codecpar->codec_tag = four_characters(sets_vary_ ? "hev1" : "hvc1");
    if (format.codec == Codec::h264 && sets_vary_) stream.codecpar->codec_tag = four_characters("avc3");
    if (number != 0 || timecode.empty()) continue;
    av_dict_set(&stream.metadata, "timecode", timecode.c_str(), 0);
    // The muxer uses this rate only for the timecode's track.
    const FrameRate counted = timecode_rate(format.rate);
    stream.avg_frame_rate = {static_cast<int>(counted.frames), static_cast<int>(counted.seconds)};
  }
  // A timecode track must belong to a picture.
  const bool has_picture = ids[0] != 0 && layout_.format_of(0) != nullptr;
  if (!has_picture && !timecode.empty()) {
    const std::string rate =
        fmt::format("timecode at {:.4g} fps", 1 / to_seconds(timecode_rate(layout_.rate()).period()));
    av_dict_set(&muxer_.context().metadata, "comment", timecode.c_str(), 0);
    av_dict_set(&muxer_.context().metadata, "description", rate.c_str(), 0);
  }
  options["movie_timescale"] = std::to_string(layout_.tick_of(0).den);  // so that edits are exact
  options["use_stream_ids_as_track_ids"] = "1";
  return muxer_.start(options);
}

Result<> MovieMuxer::write(const Sample& sample) {
  const Codec codec = layout_.format_of(sample.track)->codec;
  ByteView bytes = sample_for_movie(codec, sample.payload.view());
  // Earlier releases saved some cameras' AAC with two headers, and the muxer refuses a sample that starts with one.
  while (codec == Codec::aac && byte_at(bytes, 0) == 0xff && byte_at(bytes, 1) >> 4 == 0xf)
    bytes = sample_for_movie(codec, bytes);
  return muxer_.write(indexes_[sample.track], sample, bytes);
}

Result<std::unique_ptr<Movie>> Movie::create(const std::filesystem::path& file, Container container,
                                             const MovieLayout& layout, bool sets_vary) {
  AVIOContext* io = nullptr;
  const Result<> opened =
      check(avio_open(&io, ("file:" + file.string()).c_str(), AVIO_FLAG_WRITE), "create " + file.string());
  if (!opened) return tl::unexpected(opened.error());
  auto movie = std::make_unique<Movie>(file, Owned<AVIOContext>(io), container, layout);
  if (sets_vary) movie->muxer_.let_sets_vary();
  MovieMuxer::TrackIds ids{};
  std::iota(ids.begin(), ids.end(), 1);
  return movie->muxer_.start(ids, true, {{"use_editlist", "1"}}).map([&] { return std::move(movie); });
}

Result<> Movie::write(const Sample& sample) {
  if (sample.track == 0 && sample.pts < 0) has_lead_in_ = true;
  if (sample.track == 0 && sample.pts >= 0) first_shown_ = std::min(sample.pts, first_shown_.value_or(sample.pts));
  return muxer_.write(sample);
}

Result<> Movie::finish() {
  const int64_t header_at = avio_tell(file_.get());
  const auto flush = [this] {
    avio_flush(file_.get());
    return check(file_->error, "write " + path_.string());
  };
  const auto read_header = [&](const Descriptor& open) {
    return open.read_at(static_cast<uint64_t>(header_at), static_cast<size_t>(avio_size(file_.get()) - header_at));
  };
  return muxer_.finish()
      .and_then(flush)
      .and_then([&] { return Descriptor::open(path_, O_RDONLY).and_then(read_header); })
      .and_then([&](std::vector<std::byte> header) {
        if (const int64_t hole = first_shown_.value_or(0); has_lead_in_ && hole > 0)
          header = with_empty_start(header, hole);
        mend_lengths(header);
        avio_seek(file_.get(), header_at, SEEK_SET);
        avio_write(file_.get(), reinterpret_cast<const uint8_t*>(header.data()), static_cast<int>(header.size()));
        return flush();
      })
      .and_then([this] { return sync_file(path_); });
}

}  // namespace framealign::media
