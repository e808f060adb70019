#include "media/transport/track_reader.h"

#include <algorithm>
#include <utility>

#include "media/common/bit_reader.h"
#include "media/common/sound_syntax.h"
#include "media/common/video_syntax.h"

namespace framealign::media {
namespace {

constexpr size_t kH264LengthSizeAt = 4;
constexpr size_t kHevcLengthSizeAt = 21;

// libavcodec's filters would also put parameter sets before each slice that comes alone, and so split its picture.
std::optional<std::vector<std::byte>> with_start_codes(ByteView units, size_t length_bytes) {
  std::vector<std::byte> converted;
  converted.reserve(units.size());
  while (!units.empty()) {
    const size_t size = BitReader(units).bits(static_cast<int>(8 * length_bytes));
    if (length_bytes + size > units.size()) return std::nullopt;
    if (size > 0) append_unit(converted, units.subspan(length_bytes, size));
    units = units.subspan(length_bytes + size);
  }
  return converted;
}

std::string refusal_of(const AVCodecParameters& parameters) {
  if (parameters.codec_id == AV_CODEC_ID_OPUS)
    return "the sound is Opus with an unusual map of channels; use -mapping_family 1";
  const AVCodecDescriptor* codec = avcodec_descriptor_get(parameters.codec_id);
  std::string name = "in an unknown format";
  if (codec != nullptr)
    name = codec->long_name == nullptr ? codec->name : fmt::format("{} ({})", codec->long_name, codec->name);
  return parameters.codec_type == AVMEDIA_TYPE_AUDIO
             ? fmt::format(
                   "the sound is {}; only AAC in ADTS, Opus, MP2, MP3 and AC-3 are carried; --no-audio ignores it",
                   name)
             : fmt::format("the picture is {}; only H.264 and HEVC are carried", name);
}

// In MPEG-TS, each Opus packet follows a header that has its length. Empty if there is no whole one.
ByteView take_opus_packet(ByteView& rest) {
  const unsigned flags = byte_at(rest, 1);
  size_t at = 2;
  size_t size = 0;
  for (unsigned byte = 0xff; byte == 0xff; size += byte) byte = byte_at(rest, at++);
  for (const unsigned trim : {0x10U, 0x08U}) at += (flags & trim) != 0 ? 2 : 0;
  if ((flags & 0x04) != 0) at += 1 + byte_at(rest, at);
  if (at + size > rest.size()) return rest = {};
  return std::exchange(rest, rest.subspan(at + size)).subspan(at, size);
}

bool has_opus_control_header(ByteView bytes) { return BitReader(bytes).bits(11) == 0x3ff; }

}  // namespace

class TrackReader::AdtsWrapper {
 public:
  explicit AdtsWrapper(const AVCodecParameters& parameters) {
    AVFormatContext* muxer = nullptr;
    invariant(avformat_alloc_output_context2(&muxer, nullptr, "adts", nullptr) >= 0);
    muxer_.reset(muxer);
    muxer->pb = &memory_.io();
    AVStream* stream = avformat_new_stream(muxer, nullptr);
    invariant(stream != nullptr && avcodec_parameters_copy(stream->codecpar, &parameters) >= 0);
    stream->codecpar->codec_tag = 0;
    stream->codecpar->sample_rate = 1;  // the muxer reads the true one from the setup
    started_ = avformat_write_header(muxer, nullptr) >= 0;
  }

  bool started() const { return started_; }
  std::vector<std::byte> wrap(ByteView frame) {
    const Owned<AVPacket> packet = packet_of(frame);
    packet->pts = packet->dts = frames_++;
    av_write_frame(muxer_.get(), packet.get());
    return memory_.take();
  }

 private:
  MemoryFile memory_;
  Owned<AVFormatContext> muxer_;
  int64_t frames_ = 0;
  bool started_ = false;
};

TrackReader::TrackReader() = default;
TrackReader::~TrackReader() = default;

bool can_carry_picture(const AVCodecParameters& parameters) {
  const std::optional<Codec> codec = codec_of(parameters.codec_id);
  return codec && is_video(*codec);
}

void TrackReader::set_up(const AVCodecParameters& parameters, ByteView setup) {
  const Owned<AVCodecParameters> own(avcodec_parameters_alloc());
  invariant(own && avcodec_parameters_copy(own.get(), &parameters) >= 0);
  set_extradata(*own, setup);
  codec_ = parameters.codec_id;
  format_.reset();
  length_bytes_ = 0;
  to_adts_.reset();
  const std::optional<Codec> codec = codec_of(codec_);
  if (!codec) return;
  format_ = codec == Codec::opus ? opus_format_of(*own) : static_cast<uint32_t>(*codec);
  if (codec == Codec::aac && !setup.empty()) {
    to_adts_ = std::make_unique<AdtsWrapper>(*own);
    if (!to_adts_->started()) format_.reset();
  }
  if (!is_video(*codec)) return;
  // A setup that is not Annex B means that each unit follows its length, as in MP4.
  const bool is_hevc = codec == Codec::hevc;
  const Owned<AVBSFContext> to_annex_b =
      byte_at(setup, 0) != 0 ? open_filter(is_hevc ? "hevc_mp4toannexb" : "h264_mp4toannexb", *own) : nullptr;
  if (to_annex_b) length_bytes_ = (byte_at(setup, is_hevc ? kHevcLengthSizeAt : kH264LengthSizeAt) & 3) + 1;
  const ByteView sets = to_annex_b ? extradata_of(*to_annex_b->par_out) : setup;
  if (std::ranges::equal(sets, parameter_sets_)) return;
  parameter_sets_.assign(sets.begin(), sets.end());
  has_new_sets_ = true;
}

void TrackReader::pass(const AVStream& stream, const AVPacket& packet, Piece piece, PieceSink& sink) {
  piece.bytes = view_of(packet);
  pass(*stream.codecpar, side_data_of(packet, AV_PKT_DATA_NEW_EXTRADATA), piece, sink);
}

void TrackReader::pass(const AVCodecParameters& parameters, ByteView new_setup, Piece piece, PieceSink& sink) {
  if (codec_ != parameters.codec_id || !new_setup.empty()) {
    set_up(parameters, new_setup.empty() ? extradata_of(parameters) : new_setup);
  }
  if (!format_) return sink.refuse(piece.track, refusal_of(parameters));
  piece.format = *format_;
  if (std::exchange(lost_, false)) piece.after_loss = true;
  if (can_carry_picture(parameters)) return pass_picture(piece, sink);
  if (codec_ == AV_CODEC_ID_OPUS) return pass_opus(piece, sink);
  // Some cameras leave each frame's header on.
  const bool needs_header = to_adts_ && !is_one_adts_frame(piece.bytes);
  const std::vector<std::byte> wrapped = needs_header ? to_adts_->wrap(piece.bytes) : std::vector<std::byte>();
  if (needs_header) piece.bytes = wrapped;
  sink.add(piece);
}

void TrackReader::pass_picture(Piece piece, PieceSink& sink) {
  std::optional<std::vector<std::byte>> converted;
  if (length_bytes_ > 0) {
    converted = with_start_codes(piece.bytes, length_bytes_);
    lost_ = !converted;
    if (!converted) return;
    piece.bytes = *converted;
  }
  if (std::exchange(has_new_sets_, false)) piece.parameter_sets = parameter_sets_;
  sink.add(piece);
}

void TrackReader::pass_opus(Piece piece, PieceSink& sink) {
  if (!has_opus_control_header(piece.bytes)) return sink.add(piece);
  for (ByteView rest = piece.bytes; has_opus_control_header(rest);) {
    piece.bytes = take_opus_packet(rest);
    sink.add(piece);
    piece.timing.reset();
    piece.after_loss = false;
  }
}

}  // namespace framealign::media
