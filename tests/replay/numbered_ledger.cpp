#include "replay/numbered_ledger.h"

#include <algorithm>
#include <cmath>
#include <list>

namespace framealign::numbered {
namespace {

using media::Owned;

constexpr int kCellsAcross = 4;
constexpr uint64_t kLongestLeadIn = 120;  // far less than the real reader's, so that tests can pass it

void draw(AVFrame& picture, int number) {
  const int cell = picture.width / kCellsAcross;
  for (int row = 0; row < picture.height; ++row) {
    for (int column = 0; column < picture.width; ++column) {
      const auto bit = static_cast<unsigned>((row / cell * kCellsAcross) + (column / cell));
      picture.data[0][(row * picture.linesize[0]) + column] =
          (static_cast<unsigned>(number) >> bit & 1U) != 0 ? 220 : 30;
      for (const int plane : {1, 2}) picture.data[plane][(row / 2 * picture.linesize[plane]) + (column / 2)] = 128;
    }
  }
}

void take_packets(AVCodecContext& encoder, const AVFrame* input, const EntryHeader& like, std::vector<Entry>& entries) {
  invariant(avcodec_send_frame(&encoder, input) == 0);
  for (const Owned<AVPacket> packet(av_packet_alloc()); avcodec_receive_packet(&encoder, packet.get()) == 0;) {
    EntryHeader header = like;
    header.run = kRun;
    header.index = entries.size();
    header.seq = encoder.codec_type == AVMEDIA_TYPE_VIDEO ? static_cast<uint64_t>(packet->pts) : header.index;
    header.instant = header.tick = header.capture =
        instant_of(0) + static_cast<int64_t>(header.seq) * like.rate.period();
    header.key = (static_cast<unsigned>(packet->flags) & AV_PKT_FLAG_KEY) != 0;
    const ByteView bytes = media::view_of(*packet);
    entries.push_back({header, Bytes::adopt({bytes.begin(), bytes.end()})});
  }
}

std::vector<Entry> bundled(std::vector<Entry> entries) {
  uint64_t first = 0;
  uint64_t latest = 0;
  for (const Entry& last : entries) {
    latest = std::max(latest, last.header.seq);
    if (latest != last.header.index) continue;
    for (uint64_t index = first; index <= latest; ++index) {
      EntryHeader& header = entries[index].header;
      header.bundle_time = instant_of(0) + static_cast<int64_t>(first) * header.rate.period();
      header.bundle_offset = static_cast<uint8_t>(index - first);
      header.bundle_size = static_cast<uint8_t>(latest + 1 - first);
    }
    first = latest + 1;
  }
  return entries;
}

class Ledger final : public LedgerReader {
 public:
  Ledger(Host& host, const History& history, std::function<void()> on_change)
      : host_(host), history_(history), answer_(host.make_timer([this, on_change = std::move(on_change)] {
          for (const auto* names : {&query_.cameras, &query_.companions}) {
            for (const std::string& name : *names) list_track(name);
          }
          listing_.ready = true;
          on_change();
        })) {}

  void list(LedgerQuery query) override {
    query_ = std::move(query);
    listing_ = {.sources = {{1, {.heard = true}}}};
    answer_->set(host_.now() + history_.answers_in);
  }

  void fetch(const std::string& camera, Range entries, Fetched done) override {
    const auto all = std::span(history_.tracks.at(camera)).subspan(entries.first, entries.size());
    fetches_.push_back(host_.make_timer([all, done = std::move(done)] { done({all.begin(), all.end()}); }));
    fetches_.back()->set(host_.now() + history_.answers_in);
  }

  const Listing& listing() const override { return listing_; }
  void set_replay(bool /*replay*/) override {}
  void report(const OutputReport& /*report*/) override {}
  std::optional<ClockReading> now() const override { return ClockReading{.estimate = history_.now()}; }
  const View& view() const override { return view_; }
  uint64_t cluster() const override { return 1; }
  std::optional<bool> continues(uint64_t /*cluster*/) const override { return true; }
  std::string problem() const override { return {}; }

 private:
  void list_track(const std::string& name) {
    listing_.silent_archives = history_.silent_archives;
    if (!history_.tracks.contains(name) || query_.to <= instant_of(0)) return;
    const std::vector<Entry>& entries = history_.tracks.at(name);
    const auto count_before = [&](ClusterTime time) {
      return static_cast<uint64_t>(
          std::ranges::count_if(entries, [&](const Entry& entry) { return entry.header.bundle_time < time; }));
    };
    ListedRun& run = listing_.runs[{name, kRun}] = {.source = 1, .entries = count_before(history_.now() - 200ms)};
    const uint64_t bundle = entries[std::max(count_before(query_.from), uint64_t{1}) - 1].header.bundle_first();
    uint64_t first = bundle;
    while (!entries[first].header.key) --first;
    const Range lost = history_.lost.contains(name) ? history_.lost.at(name) : Range{};
    const uint64_t end = std::min(count_before(query_.to), run.entries);
    for (uint64_t index = bundle - first > kLongestLeadIn ? bundle : first; index < end; ++index) {
      const Standing standing = lost.first <= index && index < lost.end ? Standing::lost : Standing::held;
      const ClusterTime time = entries[index].header.bundle_time;
      if (run.stretches.empty() || run.stretches.back().standing != standing)
        run.stretches.push_back({index, index, standing, time});
      std::tie(run.stretches.back().end, run.stretches.back().latest) = std::pair(index + 1, time + kRate.period());
    }
    if (end == run.entries)
      run.stretches.push_back({end, Stretch::kToEndOfRun, Standing::pending, entries[end - 1].header.bundle_time});
  }

  Host& host_;
  const History& history_;
  LedgerQuery query_;
  Listing listing_;
  View view_;
  std::unique_ptr<Timer> answer_;
  std::list<std::unique_ptr<Timer>> fetches_;
};

}  // namespace

std::vector<Entry> pictures(const Encoding& encoding, int count, int tag) {
  av_log_set_level(AV_LOG_FATAL);
  const bool is_hevc = encoding.codec == media::Codec::hevc;
  const Owned<AVCodecContext> encoder(
      avcodec_alloc_context3(avcodec_find_encoder_by_name(is_hevc ? "libx265" : "libx264")));
  const Owned<AVFrame> picture(av_frame_alloc());
  encoder->width = encoder->height = picture->width = picture->height = encoding.side;
  picture->format = encoder->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder->time_base = {1, kRate.frames};
  // In a picture that is one CTU wide, what x265 writes depends on what the heap held before.
  media::Dictionary options(
      {{"preset", "veryfast"},
       {"x264-params", "scenecut=0:b-adapt=0:threads=1:" + encoding.options},
       {"x265-params", "scenecut=0:b-adapt=0:pools=none:ctu=32:log-level=none:" + encoding.options}});
  invariant(avcodec_open2(encoder.get(), encoder->codec, options.get()) == 0 &&
            av_frame_get_buffer(picture.get(), 0) == 0);
  const EntryHeader like{.rate = kRate, .format = static_cast<uint32_t>(encoding.codec)};
  std::vector<Entry> entries;
  for (int number = 0; number < count; ++number) {
    invariant(av_frame_make_writable(picture.get()) == 0);
    draw(*picture, tag + number);
    picture->pts = number;
    take_packets(*encoder, picture.get(), like, entries);
  }
  take_packets(*encoder, nullptr, like, entries);
  return bundled(std::move(entries));
}

int number_in(const AVFrame& picture) {
  const int cell = picture.width / kCellsAcross;
  unsigned number = 0;
  for (int bit = 0; bit < kCellsAcross * kCellsAcross; ++bit) {
    const int row = (bit / kCellsAcross * cell) + (cell / 2);
    const int column = (bit % kCellsAcross * cell) + (cell / 2);
    if (picture.data[0][(row * picture.linesize[0]) + column] > 128) number |= 1U << static_cast<unsigned>(bit);
  }
  return static_cast<int>(number);
}

std::vector<Entry> sound(int count) {
  const Owned<AVCodecContext> encoder(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_MP2)));
  const Owned<AVFrame> samples(av_frame_alloc());
  encoder->sample_rate = 48000;
  samples->format = encoder->sample_fmt = AV_SAMPLE_FMT_S16;
  for (AVChannelLayout* layout : {&encoder->ch_layout, &samples->ch_layout}) av_channel_layout_default(layout, 1);
  invariant(avcodec_open2(encoder.get(), encoder->codec, nullptr) == 0);
  samples->nb_samples = encoder->frame_size;
  invariant(av_frame_get_buffer(samples.get(), 0) == 0);
  const EntryHeader like{.rate = {48000, 1152}, .format = static_cast<uint32_t>(media::Codec::mpeg_audio)};
  std::vector<Entry> entries;
  for (int number = 0; number < count; ++number) {
    for (int place = 0; place < samples->nb_samples; ++place)
      reinterpret_cast<int16_t*>(samples->data[0])[place] =
          static_cast<int16_t>(9000 * std::sin(place * (0.1 + (number * 1e-3))));
    take_packets(*encoder, samples.get(), like, entries);
  }
  return bundled(std::move(entries));
}

std::unique_ptr<LedgerReader> open_ledger(Host& host, const History& history, std::function<void()> on_change) {
  return std::make_unique<Ledger>(host, history, std::move(on_change));
}

}  // namespace framealign::numbered
