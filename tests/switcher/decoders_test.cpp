#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <random>

#include "media/pictures/picture_decoder.h"
#include "switcher/receiver/sound_decoder.h"

namespace framealign::switcher {
namespace {

using media::Codec;
using media::converted;
using media::Owned;
using media::Picture;
using media::PictureDecoder;

constexpr int kWidth = 130;  // neither is a whole number of blocks
constexpr int kHeight = 74;
constexpr int kPictures = 24;

int shade_of(uint64_t number) { return 30 + 8 * static_cast<int>(number); }

// Each entry's `seq` is its PTS.
void encode(AVCodecContext& encoder, const AVFrame* input, uint32_t format, std::vector<Entry>& entries) {
  ASSERT_EQ(avcodec_send_frame(&encoder, input), 0);
  const Owned<AVPacket> packet(av_packet_alloc());
  while (avcodec_receive_packet(&encoder, packet.get()) == 0)
    entries.push_back(
        {{.seq = static_cast<uint64_t>(packet->pts), .format = format}, Bytes::copy_of(media::view_of(*packet))});
}

std::vector<Entry> h264_with_b_frames(AVPixelFormat pixels) {
  const Owned<AVCodecContext> encoder(avcodec_alloc_context3(avcodec_find_encoder_by_name("libx264")));
  encoder->width = kWidth;
  encoder->height = kHeight;
  encoder->pix_fmt = pixels;
  encoder->time_base = {1, 60};
  encoder->thread_count = 1;
  media::Dictionary options(
      media::Dictionary::Entries{{"x264-params", "bframes=3:b-adapt=0:scenecut=0:keyint=12:qp=10"}});
  invariant(avcodec_open2(encoder.get(), nullptr, options.get()) == 0);
  std::vector<Entry> entries;
  for (int number = 0; number < kPictures; ++number) {
    const Owned<AVFrame> grey(av_frame_alloc());
    grey->width = kWidth;
    grey->height = kHeight;
    grey->format = AV_PIX_FMT_GRAY8;
    grey->pts = number;
    invariant(av_frame_get_buffer(grey.get(), 0) == 0);
    std::memset(grey->data[0], shade_of(static_cast<uint64_t>(number)),
                static_cast<size_t>(grey->linesize[0]) * kHeight);
    encode(*encoder, converted(*grey, pixels).get(), static_cast<uint32_t>(Codec::h264), entries);
  }
  encode(*encoder, nullptr, static_cast<uint32_t>(Codec::h264), entries);
  return entries;
}

void expect_own_picture(PictureDecoder& decoder, const Entry& entry) {
  const Picture picture = decoder.decode(entry).value_or(nullptr);
  ASSERT_NE(picture, nullptr);
  EXPECT_EQ(std::pair(picture->width, picture->height), std::pair(kWidth, kHeight));
  EXPECT_NE(picture->format, AV_PIX_FMT_YUV444P10LE);
  EXPECT_NEAR(converted(*picture, AV_PIX_FMT_GRAY8)->data[0][0], shade_of(entry.header.seq), 3);
}

Entry damaged(const Entry& entry, std::mt19937& random) {
  std::vector<std::byte> bytes(entry.payload.view().begin(), entry.payload.view().end());
  for (int flips = 0; flips < 3; ++flips) bytes[random() % bytes.size()] = static_cast<std::byte>(random());
  if (random() % 4 == 0) bytes.resize(random() % bytes.size());
  return {entry.header, Bytes::adopt(std::move(bytes))};
}

TEST(PictureDecoder, GivesEachFramesOwnPictureAtOnceInAnyPixelFormat) {
  PictureDecoder decoder;
  for (const AVPixelFormat pixels : {AV_PIX_FMT_YUV420P, AV_PIX_FMT_YUV422P10LE, AV_PIX_FMT_YUV444P10LE}) {
    const std::vector<Entry> entries = h264_with_b_frames(pixels);
    ASSERT_EQ(entries[1].header.seq, 4);
    for (const Entry& entry : entries) expect_own_picture(decoder, entry);
  }
}

TEST(PictureDecoder, RecoversAtAKeyframeFromDamageAndFromUnknownFormats) {
  const std::vector<Entry> entries = h264_with_b_frames(AV_PIX_FMT_YUV420P);
  av_log_set_level(AV_LOG_QUIET);
  PictureDecoder decoder;
  EXPECT_THAT(decoder.decode({{}, entries[0].payload}).error(), testing::HasSubstr("neither H.264 nor HEVC"));
  std::mt19937 random(1);
  for (int round = 0; round < 20; ++round) {
    for (const Entry& entry : entries) static_cast<void>(decoder.decode(damaged(entry, random)));
    EXPECT_EQ(decoder.decode({entries[0].header, {}}), Picture());
    for (const Entry& entry : entries) expect_own_picture(decoder, entry);
  }
}

struct SoundCase {
  const char* encoder;
  uint32_t format;
  int rate;
  int channels;
  const char* layout = nullptr;  // if it is not the usual one
};

void wrap_in_adts(const AVCodecContext& encoder, std::vector<Entry>& entries) {
  for (Entry& entry : entries) {
    AVFormatContext* muxer = nullptr;
    invariant(avformat_alloc_output_context2(&muxer, nullptr, "adts", nullptr) == 0);
    invariant(avcodec_parameters_from_context(avformat_new_stream(muxer, nullptr)->codecpar, &encoder) == 0);
    invariant(avio_open_dyn_buf(&muxer->pb) == 0 && avformat_write_header(muxer, nullptr) >= 0);
    invariant(av_write_frame(muxer, media::packet_of(entry.payload.view()).get()) == 0);
    uint8_t* bytes = nullptr;
    const auto size = static_cast<size_t>(avio_close_dyn_buf(muxer->pb, &bytes));
    entry.payload = Bytes::copy_of(std::as_bytes(std::span(bytes, size)));
    av_free(bytes);
    avformat_free_context(muxer);
  }
}

// Ten seconds of silence, or of samples with this in each byte.
std::vector<Entry> sound_of(const SoundCase& kind, int byte = 0) {
  const AVCodec* codec = avcodec_find_encoder_by_name(kind.encoder);
  const Owned<AVCodecContext> encoder(avcodec_alloc_context3(codec));
  encoder->sample_fmt = codec->sample_fmts[0];
  encoder->sample_rate = kind.rate;
  encoder->time_base = {1, kind.rate};
  encoder->bit_rate = 192'000;
  av_channel_layout_default(&encoder->ch_layout, kind.channels);
  if (kind.layout != nullptr) invariant(av_channel_layout_from_string(&encoder->ch_layout, kind.layout) == 0);
  invariant(avcodec_open2(encoder.get(), nullptr, nullptr) == 0);
  const Owned<AVFrame> block(av_frame_alloc());
  block->format = encoder->sample_fmt;
  block->nb_samples = encoder->frame_size;
  block->ch_layout = encoder->ch_layout;
  invariant(av_frame_get_buffer(block.get(), 0) == 0);
  av_samples_set_silence(block->extended_data, 0, block->nb_samples, kind.channels, encoder->sample_fmt);
  std::memset(block->data[0], byte, static_cast<size_t>(block->linesize[0]));
  std::vector<Entry> entries;
  for (block->pts = kind.rate; block->pts < int64_t{11} * kind.rate; block->pts += block->nb_samples)
    encode(*encoder, block.get(), kind.format, entries);
  if (codec->id == AV_CODEC_ID_AAC) wrap_in_adts(*encoder, entries);
  return entries;
}

TEST(SoundDecoder, ResamplesEachCodecToAClockThatDriftsWithNoBreak) {
  constexpr double kDrift = 1.003;
  SoundDecoder decoder;
  SwitcherTime start(1h);
  std::mt19937 random(1);
  av_log_set_level(AV_LOG_QUIET);
  for (const SoundCase& kind : {SoundCase{"mp2", static_cast<uint32_t>(Codec::mpeg_audio), 48000, 2},
                                SoundCase{"libmp3lame", static_cast<uint32_t>(Codec::mpeg_audio), 44100, 1},
                                SoundCase{"ac3", static_cast<uint32_t>(Codec::ac3), 32000, 6},
                                SoundCase{"libopus", media::opus_format(2), 48000, 2}}) {
    SCOPED_TRACE(kind.encoder);
    const std::vector<Entry> entries = sound_of(kind);
    const double length = static_cast<double>(entries[1].header.seq - entries[0].header.seq) * kSampleRate / kind.rate;
    std::optional<SwitcherTime> end;
    for (const Entry& entry : entries) {
      const SwitcherTime wanted = start + from_seconds(static_cast<double>(entry.header.seq) / kind.rate * kDrift);
      const Result<Sound> sound = decoder.decode(entry, wanted);
      ASSERT_TRUE(sound) << sound.error();
      ASSERT_EQ(sound->channels, kind.channels);
      ASSERT_NEAR(static_cast<double>(sound->length().count()), length, 30);
      ASSERT_LT(std::chrono::abs(sound->time - wanted), 4ms);
      ASSERT_LE(std::chrono::abs(sound->time - end.value_or(sound->time)), 1ns);
      end = sound->time + std::chrono::round<Duration>(sound->length());
    }
    for (const Entry& entry : entries) static_cast<void>(decoder.decode(damaged(entry, random), *end));
    start += 1min;
  }
}

TEST(SoundDecoder, PlaysNothingFromBeforeABreakAfterIt) {
  const SoundCase kind{"mp2", static_cast<uint32_t>(Codec::mpeg_audio), 48000, 2};
  SoundDecoder decoder;
  ASSERT_TRUE(decoder.decode(sound_of(kind, 0x30)[5], SwitcherTime(1h)));
  const Result<Sound> after = decoder.decode(sound_of(kind)[5], SwitcherTime(1h + 2s));
  ASSERT_TRUE(after);
  EXPECT_LT(std::ranges::max(after->samples), 0.01);
}

TEST(SoundDecoder, PlaysAacThatListsItsChannels) {
  av_log_set_level(AV_LOG_QUIET);
  for (const auto& [layout, channels] :
       {std::pair("5.1(side)", 6), {"6.1", 7}, {"octagonal", 8}, {"hexadecagonal", 16}}) {
    SoundDecoder decoder;
    const std::vector<Entry> entries =
        sound_of({"aac", static_cast<uint32_t>(Codec::aac), 8000, channels, layout}, 0x3e);
    float loudest = 0;
    for (int place = 0; place < 8; ++place) {
      const Result<Sound> sound = decoder.decode(entries[place], SwitcherTime(1h + 128ms * place));
      ASSERT_TRUE(sound) << layout << ": " << sound.error();
      loudest = std::max(loudest, std::ranges::max(sound->samples));
    }
    EXPECT_GT(loudest, 0.01) << layout;
  }
}

}  // namespace
}  // namespace framealign::switcher
