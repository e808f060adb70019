#include <algorithm>
#include <charconv>
#include <map>
#include <numeric>
#include <ranges>

#include "base/files/descriptor.h"
#include "media/out/record/destination.h"
#include "media/out/record/record_state.h"
#include "media/out/timecode.h"
#include "media/project/project.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;

constexpr int kFramesSampledForRate = 256;
constexpr int64_t kMostReordering = 16;  // frames, between a picture's decoding and its showing
constexpr uint32_t kTimecodeTrack = four_characters("tmcd");
constexpr AVRational kFlick{1, Flicks::period::den};

// By the commonest step, since holes and stills would spoil a mean.
int64_t usual_step_of(AVStream& pictures) {
  std::map<int64_t, int> steps;
  for (int each = 1; each < std::min(avformat_index_get_entries_count(&pictures), kFramesSampledForRate); ++each)
    ++steps[avformat_index_get_entry(&pictures, each)->timestamp -
            avformat_index_get_entry(&pictures, each - 1)->timestamp];
  steps.try_emplace(pictures.duration, 0);
  return std::ranges::max_element(steps, {}, [](const auto& each) { return each.second; })->first;
}

// A camera may send only every second frame, say, so the timecode's track tells the rate. But that counts 23.976 as 24.
FrameRate rate_of(AVStream& pictures, AVRational counted) {
  if (counted.num <= 0 || counted.den <= 0) return {0, 1};
  const int64_t step = usual_step_of(pictures);
  const int64_t frames = av_rescale_q(step, pictures.time_base, av_inv_q(counted));
  const FrameRate of_timecode{static_cast<uint32_t>(counted.num), static_cast<uint32_t>(counted.den)};
  if (frames <= 0 || step % frames != 0) return of_timecode;
  const int64_t common = std::gcd<int64_t>(pictures.time_base.den, step / frames);
  const FrameRate rate{static_cast<uint32_t>(pictures.time_base.den / common),
                       static_cast<uint32_t>(step / frames / common)};
  return plausible_rate(rate) && timecode_rate(rate) == of_timecode ? rate : of_timecode;
}

// Only the first picture's own header tells of its fields.
Scanning scan_of(AVFormatContext& movie, const AVStream& pictures) {
  Scanning scan;
  if (const AVRational shape = pictures.sample_aspect_ratio; shape.num > 0 && shape.den > 0)
    std::tie(scan.pixel_width, scan.pixel_height) = std::tie(shape.num, shape.den);
  const std::unique_ptr<AVCodecParserContext, decltype(&av_parser_close)> parser(
      av_parser_init(pictures.codecpar->codec_id), av_parser_close);
  const Owned<AVCodecContext> codec(avcodec_alloc_context3(nullptr));
  const Owned<AVPacket> packet(av_packet_alloc());
  invariant(codec != nullptr && packet != nullptr);
  if (!parser || avcodec_parameters_to_context(codec.get(), pictures.codecpar) < 0) return scan;
  while (av_read_frame(&movie, packet.get()) >= 0 && packet->stream_index != pictures.index)
    av_packet_unref(packet.get());
  if (packet->size == 0) return scan;
  parser->flags = PARSER_FLAG_COMPLETE_FRAMES;
  uint8_t* frame = nullptr;
  int size = 0;
  av_parser_parse2(parser.get(), codec.get(), &frame, &size, packet->data, packet->size, 0, 0, 0);
  if (parser->field_order == AV_FIELD_TT) scan.fields = Scanning::Fields::upper_first;
  if (parser->field_order == AV_FIELD_BB) scan.fields = Scanning::Fields::lower_first;
  return scan;
}

// Earlier releases stated none, and counted at the default rate.
FrameRate rate_of_sound_alone(const AVFormatContext& movie) {
  constexpr std::string_view kOpening = "timecode at ";
  const AVDictionaryEntry* description = av_dict_get(movie.metadata, "description", nullptr, 0);
  std::string_view text = description != nullptr ? description->value : "";
  if (!text.starts_with(kOpening)) return {};
  text.remove_prefix(kOpening.size());
  uint16_t whole = 0;
  const char* end = std::from_chars(text.begin(), text.end(), whole).ptr;
  return *end == '.' ? FrameRate{(whole + 1U) * 1000, 1001} : FrameRate{whole, 1};
}

Result<int64_t> frame_of(std::string_view timecode, WallTime near, FrameRate rate) {
  return parse_time(timecode, near, [&](WallTime /*about*/) { return rate; }).map([&](WallTime time) {
    return frame_number_at(time, rate);
  });
}

// A row of gaps.csv names no file, and another of its camera's may have those pictures.
bool has_hole(AVStream& pictures, FrameRate rate, int64_t first, int64_t frames) {
  const auto all = std::views::iota(0, avformat_index_get_entries_count(&pictures));
  const auto frame_at = [&](int each) {
    return av_rescale_q(avformat_index_get_entry(&pictures, each)->timestamp, pictures.time_base,
                        {static_cast<int>(rate.seconds), static_cast<int>(rate.frames)});
  };
  const auto first_from = [&](int64_t frame) {
    return static_cast<int>(std::ranges::lower_bound(all, frame, {}, frame_at) - all.begin());
  };
  const int before = std::max(first_from(first - kMostReordering) - 1, 0);
  const int after = std::min(first_from(first + frames + kMostReordering), static_cast<int>(all.size()) - 1);
  return before < after && 2 * (frame_at(after) - frame_at(before) - (after - before)) >= frames;
}

void add_holes(Footage& footage, AVStream& pictures, const std::string& gaps, WallTime near) {
  for (const GapIndex::Hole& hole : GapIndex::holes_in(gaps, footage.camera)) {
    const int64_t first = frame_of(hole.timecode, near, footage.rate).value_or(0) - footage.first_frame;
    if (first >= 0 && has_hole(pictures, footage.rate, first, hole.frames))
      footage.holes.push_back({flicks_of(first, footage.rate), flicks_of(hole.frames, footage.rate)});
  }
  std::ranges::sort(footage.holes, {}, &Footage::Hole::from);
}

Result<Footage> read_footage(const fs::path& file, const std::string& gaps,
                             const std::map<half_frames::FileKey, half_frames::Shifts>& shifts, WallTime near) {
  AVFormatContext* opened = nullptr;
  const int code =
      avformat_open_input(&opened, ("file:" + file.string()).c_str(), av_find_input_format("mp4"), nullptr);
  if (Result<> readable = check(code, "read it"); !readable) return tl::unexpected(readable.error());
  const auto close = [](AVFormatContext* context) { avformat_close_input(&context); };
  const std::unique_ptr<AVFormatContext, decltype(close)> movie(opened, close);

  Footage footage{camera_of_file(file), file};
  const AVDictionaryEntry* timecode = av_dict_get(movie->metadata, "comment", nullptr, 0);
  AVStream* pictures = nullptr;
  AVRational counted{};
  for (AVStream* stream : std::span(movie->streams, movie->nb_streams)) {
    const AVCodecParameters& format = *stream->codecpar;
    const Flicks length(av_rescale_q(std::max<int64_t>(stream->duration, 0), stream->time_base, kFlick));
    if (format.codec_type == AVMEDIA_TYPE_VIDEO) {
      std::tie(footage.width, footage.height, footage.length) = std::tie(format.width, format.height, length);
      pictures = stream;
      timecode = av_dict_get(stream->metadata, "timecode", nullptr, 0);
    } else if (format.codec_type == AVMEDIA_TYPE_AUDIO) {
      ++footage.sound_tracks;
      footage.sound_channels += format.ch_layout.nb_channels;
      footage.sample_rate = format.sample_rate;
      if (footage.width == 0) footage.length = std::max(footage.length, length);
    } else if (format.codec_tag == kTimecodeTrack) {
      counted = av_mul_q(stream->avg_frame_rate, {1, 1});  // in its lowest terms
    }
  }
  footage.rate = pictures != nullptr ? rate_of(*pictures, counted) : rate_of_sound_alone(*movie);
  if (timecode == nullptr || !plausible_rate(footage.rate)) return failure("it has no timecode");
  return frame_of(timecode->value, near, footage.rate).map([&](int64_t first_frame) {
    footage.first_frame = first_frame;
    footage.timecode = count_of_timecode(timecode->value, footage.rate);
    if (const auto its = shifts.find({footage.camera, timecode->value}); its != shifts.end())
      footage.shifts = its->second;
    if (pictures != nullptr) {
      add_holes(footage, *pictures, gaps, near);
      footage.scan = scan_of(*movie, *pictures);
    }
    return std::move(footage);
  });
}

Result<std::string> read_if_present(const fs::path& file) {
  if (std::error_code error; !fs::exists(file, error) && !error) return {};
  return read_file(file);
}

// A timecode has no date. Those of a recording are within 23 hours after its start.
WallTime time_near(const fs::path& folder) {
  const Result<std::string> saved = read_file(folder / kStateFile);
  const std::optional<Checkpoint> state = saved ? decode_checkpoint(bytes_of(*saved)) : std::nullopt;
  if (state && state->asked_from != WallTime{}) return state->asked_from + 11h;
  std::error_code reported_by_listing;
  return WallTime(std::chrono::file_clock::to_sys(fs::last_write_time(folder, reported_by_listing)).time_since_epoch());
}

}  // namespace

Result<Project> read_project(const fs::path& folder, const std::function<void(const std::string&)>& warn) {
  std::error_code error;
  const fs::path place = fs::canonical(folder, error);
  std::vector<fs::path> files;
  for (auto each = error ? fs::directory_iterator() : fs::directory_iterator(place, error);
       !error && each != fs::directory_iterator(); each.increment(error)) {
    if (each->path().extension() == ".mp4" || each->path().extension() == ".mov") files.push_back(each->path());
  }
  if (error) return failure("cannot read {}: {}", folder.string(), error.message());
  Result<ShowNotes> notes = load_notes(place);
  if (!notes) return tl::unexpected(notes.error());
  const WallTime near = time_near(place) + notes->move_to_this_time_zone();
  const Result<std::string> gaps = read_if_present(place / GapIndex::kFileName);
  if (!gaps) return tl::unexpected(gaps.error());
  const auto shifts = read_if_present(place / half_frames::kFileName).map(half_frames::parse);
  if (!shifts) return tl::unexpected(shifts.error());
  auto air = read_if_present(place / on_air::kFileName).map(on_air::parse);
  if (!air) return tl::unexpected(air.error());

  std::vector<Result<Footage>> read(files.size());
  do_side_by_side(files.size(), [&](size_t each) { read[each] = read_footage(files[each], *gaps, *shifts, near); });
  std::vector<Footage> footage;
  for (size_t each = 0; each < files.size(); ++each) {
    if (!read[each]) warn(fmt::format("{} is left out: {}", files[each].string(), read[each].error()));
    if (read[each]) footage.emplace_back(*read[each]).air = std::move((*air)[files[each].filename()]);
  }
  return plan_project(place.filename(), std::move(footage), *notes).map_error([&](const std::string& why) {
    return fmt::format("cannot export {}: {}", folder.string(), why);
  });
}

}  // namespace framealign::media
