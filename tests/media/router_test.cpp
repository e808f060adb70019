#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "media/common/sound_syntax.h"
#include "media/common/video_syntax.h"
#include "media/out/silence.h"
#include "media/out/ts/ts_batcher.h"
#include "media/router/doorkeeper.h"
#include "media/router/splicer.h"
#include "testbed/world/world.h"

namespace framealign::media {
namespace {

using std::string_view_literals::operator""sv;
using testing::HasSubstr;

constexpr int64_t kTicksPerFrame = 1500;

ClusterTime exposure(int64_t number) { return ClusterTime(100s + number * 1'000'000'000ns / 60); }

// A camera whose frame N is exposed at exposure(N).
struct Encoder {
  Camera camera;
  int b_frames = 0;
  int gop = 13;  // a keyframe and whole bundles, or only whole bundles if it is open
  bool open = false;
  Codec codec = Codec::h264;
  std::string_view key_units = "\0\0\1\x65\x80"sv;  // an IDR slice

  // The frames that an output gives for decoding in the group of that exposure.
  void add_to(Group& group, int number) const {
    const int size = b_frames + 1;
    const int place = open ? number % size : (number % gop + size - 1) % size;
    if (!open && number % gop == 0) return add(group, number, number, number, 1, true);
    const int first = number - place;
    const int last = first + b_frames;
    if (place == 0) add(group, last, first, first, size, open && last % gop == b_frames);
    if (number != last) add(group, number, number + 1, first, size, false);
  }

  void add(Group& group, int seq, int index, int first, int size, bool key) const {
    EntryHeader header{1, static_cast<uint64_t>(index), static_cast<uint64_t>(seq), exposure(first)};
    header.instant = header.tick = header.capture = exposure(seq);
    header.decode_lead_us = static_cast<uint32_t>((seq - index + (b_frames > 0 ? 1 : 0)) * 16'667);
    header.format = static_cast<uint32_t>(codec);
    header.key = key;
    header.bundle_offset = static_cast<uint8_t>(index - first);
    header.bundle_size = static_cast<uint8_t>(size);
    group.to_decode.push_back(
        {&camera, header, Bytes::copy_of(bytes_of(fmt::format("{} {} {}", camera.name, seq, key ? key_units : "")))});
  }
};

struct Shown {
  std::string camera;
  int number = 0;
  Sample sample;
  bool was_held_back = false;
};

// In decode order, as a destination sends it. The output has the new camera's frames so many groups `ahead`.
std::vector<Shown> cut(const Encoder& from, const Encoder& to, int routed_at, int ahead) {
  sim::World world;
  TsTimeline timeline;
  TsBatcher batcher(
      {"program"}, [](const Camera& /*camera*/) { return Selection::Place{}; }, timeline,
      world.add_computer("router").start_process());
  Splicer splicer(from.camera.name);
  std::vector<Shown> shown;
  for (int number = 0; number < routed_at + 60; ++number) {
    if (number == routed_at) splicer.point_at(to.camera.name);
    Group group{.instant = exposure(number)};
    from.add_to(group, number);
    to.add_to(group, number);
    Group later;
    for (int step = 1; step <= ahead; ++step) to.add_to(later, number + step);
    std::vector<EntryHeader> coming(later.to_decode.size());
    std::ranges::transform(later.to_decode, coming.begin(), &Frame::header);
    const auto emit = [&](const std::string& camera, const Group& frames) {
      const bool was_held_back = std::ranges::any_of(frames.to_decode, [&](const Frame& frame) {
        return frame.header.bundle_offset == 0 && !frame.header.key && frame.header.bundle_time < group.instant;
      });
      for (const auto& [program, sample] : batcher.take(frames, {}).value_or(TsBatch()).samples) {
        const int its_number = std::stoi(std::string(text_of(sample.payload.view()).substr(camera.size())));
        shown.push_back({camera, its_number, sample, was_held_back});
      }
    };
    EXPECT_TRUE(splicer.take(group, true, emit, coming));
  }
  EXPECT_TRUE(splicer.settled());
  return shown;
}

// `first_usable` is the first exposure after those that readers were sent before the new camera showed itself.
void expect_a_true_cut(const Encoder& from, const Encoder& to, int routed_at, int ahead) {
  SCOPED_TRACE(fmt::format("GOPs of {} and {}, at {}, {} ahead", from.gop, to.gop, routed_at, ahead));
  Group before_route;
  for (int number = 0; number < routed_at + (ahead == 0 ? 1 : 0); ++number) from.add_to(before_route, number);
  int first_usable = 0;
  for (const Frame& frame : before_route.to_decode)
    first_usable = std::max(first_usable, static_cast<int>(frame.header.seq) + 1);

  const std::vector<Shown> shown = cut(from, to, routed_at, ahead);
  const auto first_new = std::ranges::find(shown, "new", &Shown::camera);
  ASSERT_NE(first_new, shown.end());
  ASSERT_TRUE(first_new->sample.key);
  ASSERT_LT(first_new->number, std::max(first_usable, routed_at + (to.open ? to.b_frames : 0)) + to.gop);
  std::set<int> numbers;
  for (auto each = shown.begin(); each != shown.end(); ++each) {
    ASSERT_EQ(each->camera == "new", each >= first_new);
    ASSERT_EQ(each->camera == "new", each->number >= first_new->number);
    ASSERT_TRUE(each == shown.begin() || each->sample.dts > std::prev(each)->sample.dts);
    ASSERT_LE(each->sample.dts, each->sample.pts);
    ASSERT_EQ(each->sample.pts, 9'000'000 + each->number * kTicksPerFrame);
    ASSERT_TRUE(numbers.insert(each->number).second);
    ASSERT_FALSE(each->was_held_back && ahead > from.b_frames + 1);
  }
  for (int number = routed_at - 20; number < routed_at + 50; ++number) {
    const bool may_be_left_out = number < first_new->number && number >= first_new->number - from.b_frames;
    ASSERT_TRUE(numbers.contains(number) || may_be_left_out) << number;
  }
}

TEST(Splicer, EveryCutIsAtTheNextKeyframeAndKeepsEachExposureInItsPlace) {
  const std::vector<Encoder> kinds{
      {.gop = 7}, {.b_frames = 3}, {.b_frames = 2, .gop = 10}, {.b_frames = 3, .gop = 8, .open = true}};
  for (Encoder from : kinds) {
    for (Encoder to : kinds) {
      from.camera.name = "old";
      to.camera.name = "new";
      for (int routed_at = 100; routed_at < 200 && !HasFailure(); ++routed_at) {
        for (const int ahead : {0, 2, 8}) expect_a_true_cut(from, to, routed_at, ahead);
      }
    }
  }
}

// A picture's stamp is a tick of its own rate, so the earlier of two pictures can have the later stamp.
TEST(Splicer, ACutBetweenFreeRunningCamerasOfAnyRatesLeavesEachPictureItsTick) {
  const Camera old{"old"};
  const Camera wanted{"new"};
  const auto frames_of = [](const Camera& camera, uint32_t fps, Duration phase) {
    std::vector<Frame> frames;
    for (uint64_t index = 0; index < 2 * uint64_t{fps}; ++index) {
      const ClusterTime tick(100s + 1'000'000'000ns * static_cast<int64_t>(index) / fps);
      EntryHeader header{1, index, index, tick + phase, tick + phase, tick, tick + phase};
      header.rate = {fps, 1};
      header.format = static_cast<uint32_t>(Codec::h264);
      header.key = index % (fps / 5) == 0;
      frames.push_back({&camera, header, Bytes::copy_of(bytes_of("\0\0\1\x65\x80"sv))});
    }
    return frames;
  };
  for (const auto& [from, to] : {std::pair(60U, 60U), {25, 60}, {60, 25}, {50, 25}}) {
    for (int phases = 0; phases < 400; ++phases) {
      std::vector<Frame> frames = frames_of(old, from, phases / 20 * 2ms);
      std::ranges::move(frames_of(wanted, to, phases % 20 * 2ms + 1us), std::back_inserter(frames));
      std::ranges::sort(frames, {}, [](const Frame& frame) { return frame.header.instant; });
      Splicer splicer("old");
      SlotPicker picker;
      std::vector<ClusterTime> slots;
      const auto emit = [&](const std::string& /*camera*/, const Group& passed) {
        for (const Frame& frame : passed.to_decode) slots.push_back(picker.pick(frame.header));
      };
      for (const Frame& frame : frames) {
        if (frame.header.instant > exposure(30)) splicer.point_at("new");
        ASSERT_TRUE(splicer.take({.instant = frame.header.instant, .to_decode = {frame}}, true, emit));
      }
      ASSERT_EQ(splicer.on_air(), "new") << from << " " << to << " " << phases;
      ASSERT_EQ(std::ranges::adjacent_find(slots, std::greater_equal()), slots.end())
          << from << " " << to << " " << phases;
    }
  }
}

TEST(Splicer, IgnoresALeadInAndRefusesWhatReadersCouldNotFollow) {
  const Encoder old{{"old"}};
  const Encoder added{{"added"}};
  const Encoder hevc{.camera = {"hevc"}, .codec = Codec::hevc};
  Splicer splicer("old");
  const auto take = [&](const Encoder& other, int its_number, int number, bool has_readers) {
    Group group{.instant = exposure(number)};
    old.add_to(group, number);
    other.add_to(group, its_number);
    splicer.point_at(other.camera.name);
    return splicer.take(group, has_readers, [](const std::string& /*camera*/, const Group& /*frames*/) {});
  };
  EXPECT_TRUE(take(added, 0, 5, true));
  EXPECT_EQ(splicer.on_air(), "old");
  EXPECT_THAT(take(hevc, 13, 13, true).error(), HasSubstr("hevc has another codec than old"));
  const Encoder open{.camera = {"open"}, .key_units = "\0\0\1\6\6\1\x80\x80\0\0\1\x41\x80"sv};  // a recovery point
  EXPECT_THAT(take(open, 13, 13, true).error(), HasSubstr("open has open GOPs"));
  EXPECT_TRUE(splicer.settled());
  EXPECT_TRUE(take(hevc, 26, 26, false));
  EXPECT_EQ(splicer.on_air(), "hevc");
}

TEST(Splicer, PointedAtWhatItWantsItNeedsNoOtherCamera) {
  Splicer splicer("wide");
  splicer.point_at(splicer.wanted());
  EXPECT_TRUE(splicer.settled());
  EXPECT_EQ(splicer.cameras(), std::set<std::string>{"wide"});
}

TEST(Splicer, MarksEverySliceOfAnOpenHevcKeyframeAsABrokenLink) {
  const auto marked = hevc_with_broken_link(bytes_of("\0\0\1\x40\1*\0\0\1\x2a\1*\0\0\1\x2a\1*"sv));
  EXPECT_EQ(text_of(marked), "\0\0\1\x40\1*\0\0\1\x20\1*\0\0\1\x20\1*"sv);
}

TEST(Silence, IsMadeInEachFormatOfSound) {
  const auto format = [](Codec codec) { return static_cast<uint32_t>(codec); };
  const std::map<std::string_view, uint32_t> headers{{"\xff\xf1\x4c\x80\x10\x1f\xfc"sv, format(Codec::aac)},
                                                     {"\xff\xfd\x94\x00"sv, format(Codec::mpeg_audio)},
                                                     {"\xff\xfb\x90\xc0"sv, format(Codec::mpeg_audio)},
                                                     {"\x0b\x77\x00\x00\x14\x40\x40"sv, format(Codec::ac3)},
                                                     {"\xf4"sv, opus_format(2)}};
  for (const auto& [header, its_format] : headers) {
    std::string frame(header);
    frame.resize(1000);
    const Bytes silence = silence_like({nullptr, {.format = its_format}, Bytes::copy_of(bytes_of(frame))});
    const std::optional<SoundHead> head = read_sound_head(its_format, silence.view());
    ASSERT_TRUE(head) << testing::PrintToString(header);
    EXPECT_EQ(head->size, silence.size());
    EXPECT_EQ(head->rate, read_sound_head(its_format, bytes_of(frame))->rate);
  }
  EXPECT_TRUE(silence_like({nullptr, {.format = format(Codec::aac)}, Bytes::copy_of(bytes_of("noise"))}).empty());
}

// The start of a frame of every rate, length and set of channels that `ingest` takes.
std::vector<std::pair<uint32_t, std::vector<unsigned>>> every_form_of_sound() {
  std::vector<std::pair<uint32_t, std::vector<unsigned>>> all;
  const auto add = [&](Codec codec, const std::vector<unsigned>& start) {
    all.emplace_back(static_cast<uint32_t>(codec), start);
  };
  for (unsigned each = 0; each < 13 * 7; ++each) {
    const unsigned channels = each % 7 + 1;
    add(Codec::aac, {0xff, 0xf1, 0x40 | each / 7 << 2 | channels >> 2, (channels & 3) << 6, 0x10, 0x1f, 0xfc});
  }
  // Two pairs and a low channel, which only a list can state.
  add(Codec::aac, {0xff, 0xf1, 0x4c, 0x00, 0xfa, 0x1f, 0xfc, 0xa0, 0x98, 0x80, 0xa0, 0x04, 0x22, 0x00, 0x00});
  for (const unsigned version_and_layer : {0xfd, 0xfb, 0xfc, 0xfa, 0xf5, 0xf3, 0xe5, 0xe3}) {
    for (unsigned each = 0; each < 3 * 2; ++each)
      add(Codec::mpeg_audio, {0xff, version_and_layer, 0x62 | each / 2 << 2, each % 2 * 0xc0});
  }
  for (unsigned each = 0; each < 3 * 256; ++each)
    add(Codec::ac3, {0x0b, 0x77, 0, 0, each / 256 << 6 | 0x14, 0x40, each % 256});
  for (int channels = 1; channels <= 8; ++channels) {
    for (unsigned frames = 1; frames <= 6; ++frames) {
      for (const unsigned mode : {0xe3, 0xeb, 0xf3, 0xfb})
        all.emplace_back(opus_format(channels), std::vector{mode, frames});
    }
  }
  return all;
}

// Zero if it cannot be decoded, or is not silent.
uint32_t silent_samples_in(const TrackFormat& track, ByteView bytes) {
  const Owned<AVCodecParameters> parameters(avcodec_parameters_alloc());
  track.describe(*parameters);
  const AVCodec* codec = avcodec_find_decoder(parameters->codec_id);
  const Owned<AVCodecContext> decoder(avcodec_alloc_context3(codec));
  avcodec_parameters_to_context(decoder.get(), parameters.get());
  decoder->err_recognition = AV_EF_EXPLODE;
  decoder->request_sample_fmt = AV_SAMPLE_FMT_FLTP;
  const Owned<AVFrame> frame(av_frame_alloc());
  if (avcodec_open2(decoder.get(), codec, nullptr) < 0 ||
      avcodec_send_packet(decoder.get(), packet_of(bytes).get()) < 0 ||
      avcodec_receive_frame(decoder.get(), frame.get()) < 0 ||
      frame->ch_layout.nb_channels != parameters->ch_layout.nb_channels)
    return 0;
  const auto format = static_cast<AVSampleFormat>(frame->format);
  for (uint8_t* plane : std::span(frame->extended_data, static_cast<size_t>(frame->ch_layout.nb_channels))) {
    for (int at = 0; at < frame->nb_samples; ++at) {
      const float level = format == AV_SAMPLE_FMT_FLTP ? reinterpret_cast<float*>(plane)[at]
                                                       : static_cast<float>(reinterpret_cast<int16_t*>(plane)[at]);
      if (std::abs(level) > 1e-5F) return 0;
    }
  }
  return static_cast<uint32_t>(frame->nb_samples);
}

TEST(Silence, IsMadeForEveryRateLengthAndSetOfChannels) {
  for (const auto& [format, start] : every_form_of_sound()) {
    std::vector<std::byte> frame(2000);
    std::ranges::transform(start, frame.begin(), [](unsigned each) { return static_cast<std::byte>(each); });
    const Bytes silence = silence_like({nullptr, {.format = format}, Bytes::copy_of(frame)});
    SCOPED_TRACE(fmt::format("{:x} {::x}", format, start));
    ASSERT_FALSE(silence.empty());
    const TrackFormat track = TrackFormat::of(format, {}, frame).value();
    EXPECT_EQ(silent_samples_in(track, silence.view()), track.rate.seconds);
  }
}

TEST(Doorkeeper, AdmitsAKeyOnlyToWhatItCovers) {
  const Issuer issuer = Issuer::for_new_cluster();
  const Key coach = *issuer.issue({"coach", Role::output, {"red-*", "stage", "hidden"}});
  const Secret router = issuer.issue({"router", Role::node})->secret;
  Doorkeeper doorkeeper(router, {"red-*", "blue-*", "stage"});
  const auto admit = [&](const Grant& grant, const std::string& name) {
    return doorkeeper.admit(*stream_id_of(grant, name));
  };
  EXPECT_THAT(admit(coach.grant, "red-1").error(), HasSubstr("has not answered"));

  doorkeeper.update({}, {{"ours", "red-1"}, {"red-monitor", "blue-1"}});
  for (const std::string name : {"red-1", "red-a:b", "stage", "ours"}) {
    EXPECT_EQ(admit(coach.grant, name).value().name, name);
    EXPECT_EQ(admit(coach.grant, name).value().passphrase, srt_passphrase(router, coach.grant.id()));
  }
  for (const std::string name : {"blue-1", "red-monitor", "hidden", "", "red-\n"})
    EXPECT_FALSE(admit(coach.grant, name));
  for (const char* id : {"", "red-1", ":red-1", "AAAA:red-1", "!:red-1"}) EXPECT_FALSE(doorkeeper.admit(id));
  for (const Role role : {Role::agent, Role::viewer, Role::admin})
    EXPECT_FALSE(admit(issuer.issue({"other", role})->grant, "red-1"));
  EXPECT_EQ(tracks_covered(coach.grant.identity, "stage"), 1);
  EXPECT_EQ(tracks_covered(coach.grant.identity, "red-1"), kMaxTracks);

  const Secret stolen = issuer.issue({"other", Role::node})->secret;
  EXPECT_NE(admit(coach.grant, "red-1").value().passphrase, srt_passphrase(stolen, coach.grant.id()));

  Grant widened = coach.grant;
  widened.identity.cameras = {"*"};
  EXPECT_NE(admit(widened, "blue-1").value().passphrase, srt_passphrase(router, coach.grant.id()));
  widened.identity.cameras.assign(100, "camera");
  EXPECT_THAT(stream_id_of(widened, "red-1").error(), HasSubstr("wildcards"));

  doorkeeper.update({coach.grant.id()}, {});
  EXPECT_THAT(admit(coach.grant, "red-1").error(), HasSubstr("revoked"));
}

TEST(Splicer, FillsMissingSoundBeforeAnyCut) {
  const Camera track{"stage.audio"};
  std::string payload("\xff\xf1\x4c\x80\x10\x1f\xfc"sv);
  payload.resize(128);
  EntryHeader header{.format = static_cast<uint32_t>(Codec::aac)};
  header.rate = read_sound_head(header.format, bytes_of(payload))->rate;
  header.capture = header.instant = exposure(0);
  Splicer splicer("stage");
  size_t frames = 0;
  for (int number = 0; number <= 60; ++number) {
    Group group{.instant = exposure(number)};
    if (number == 0) group.to_decode.push_back({&track, header, Bytes::copy_of(bytes_of(payload))});
    EXPECT_TRUE(splicer.take(
        group, true, [&](const std::string& /*camera*/, const Group& passed) { frames += passed.to_decode.size(); }));
  }
  EXPECT_EQ(frames, 45);  // a second, less the 20 ms that it waits
}

}  // namespace
}  // namespace framealign::media
