#include "media/transport/rtp_stream.h"

#include <algorithm>
#include <utility>

#include "media/common/bit_reader.h"
#include "media/common/sound_syntax.h"

namespace framealign::media {
namespace {

constexpr int kTimestampBits = 32;
constexpr unsigned kFirstDynamicType = 96;
constexpr int64_t kSecondsFrom1900To1970 = 2'208'988'800;
constexpr Duration kFirstReportWithin = 7s;  // GStreamer's can take 3 s, and then they come about every 5 s
constexpr size_t kMaxWaitingPackets = 1 << 16;
constexpr Duration kSilentAfter = 250ms;
constexpr int kMostUnreadablePackets = 32;
constexpr Duration kMostSlew = 20us;  // for each packet
constexpr Duration kMostToSlew = 40ms;
constexpr std::string_view kNoReports =
    "no RTCP sender reports come on the next port up, or in the RTSP session; send them there, or declare the "
    "encoder's delay";
constexpr std::string_view kStrangersReports =
    "RTCP sender reports have come, but none with this stream's SSRC; mend the sender, or declare the encoder's delay";

// GStreamer can put its pipeline's clock in the NTP fields. Anything else is a time of day, which wraps in 2036.
Stamp stamp_of(uint32_t ntp_seconds, Duration fraction) {
  const Duration since_boot = std::chrono::seconds(ntp_seconds) + fraction;
  if (std::chrono::abs(since_boot - read_clock(SenderClock::monotonic)) < 24h) {
    return {.clock = SenderClock::monotonic, .reading = since_boot};
  }
  const int64_t now = read_clock(SenderClock::wall) / 1s;
  const auto ahead = static_cast<int32_t>(ntp_seconds - static_cast<uint32_t>(now + kSecondsFrom1900To1970));
  return {.reading = std::chrono::seconds(now + ahead) + fraction};
}

// Each codec's commonest packets start with a byte that the other's never do.
std::optional<Codec> codec_shown_by(ByteView payload) {
  const unsigned first = byte_at(payload, 0);
  const unsigned h264_type = first & 0x1f;
  if (first >= 0x80 || payload.size() < 2) return std::nullopt;
  if (h264_type == 24 || h264_type == 28 || h264_type % 2 == 1) return Codec::h264;
  constexpr unsigned kH264Sei = 6;
  if (first != kH264Sei && byte_at(payload, 1) >= 1 && byte_at(payload, 1) < 8) return Codec::hevc;
  return std::nullopt;
}

std::string description_of(unsigned payload_type, Codec codec) {
  std::string media = fmt::format("m=video 5004 RTP/AVP {}\n", payload_type);
  if (payload_type < kFirstDynamicType) return media;
  return fmt::format("{}a=rtpmap:{} {}/90000\n", media, payload_type, codec == Codec::hevc ? "H265" : "H264");
}

}  // namespace

// How far a track's timeline is from its leader's, by the reports of both.
struct RtpStream::TieToLeader {
  MachineTime leader{};  // when that source was first heard
  Duration offset{};
  // How many reports each had had when they began to give quite another offset.
  std::optional<std::pair<uint64_t, uint64_t>> disputed_since;
};

struct RtpStream::Source {
  uint32_t id = 0;
  unsigned payload_type = 0;
  MachineTime first_heard{};
  MachineTime last_heard{};
  std::optional<bool> holds_transport_stream;
  RtpOrder order;
  std::deque<RtpPacket> ordered;

  std::optional<Codec> shown_codec;
  std::optional<Demuxer> depacketiser;
  std::optional<TrackReader> reader;
  ByteView unread;  // by the depacketiser
  bool lost = false;
  int unreadable_packets = 0;  // in a row

  std::optional<TickCounter> counter;
  // When the PTS was zero: by the packets' arrival, and by the sender's clock.
  MachineTime zero_arrived{};
  std::optional<Duration> zero_read;
  uint64_t reports_read = 0;  // by the stream, when that was set
  std::optional<TieToLeader> tie;
  std::optional<Report> report;  // its latest
};

RtpStream::RtpStream(Options options, PieceSink& sink, TsReader& transport_stream)
    : options_(std::move(options)), sink_(sink), transport_stream_(transport_stream) {}

RtpStream::~RtpStream() = default;

void RtpStream::add(ByteView datagram, MachineTime now) {
  const std::optional<RtpHeader> header = RtpHeader::parse(datagram);
  if (!header) return add_report(datagram);
  if (!source_ || header->source != source_->id || header->payload_type != source_->payload_type) {
    // Another kind of packet beside ours, such as error correction, is no restart.
    if (source_ && header->payload_type != source_->payload_type && now - source_->last_heard < kSilentAfter) return;
    tend(MachineTime::max());
    if (source_ && source_->reader && options_.leader == nullptr) sink_.end_of_stream();
    const std::optional<Report> last = source_ ? source_->report : std::nullopt;
    source_ = std::make_unique<Source>();
    for (const std::optional<Report>& report : {strangers_report_, last}) {
      if (report && report->source == header->source) source_->report = report;
    }
    source_->id = header->source;
    source_->payload_type = header->payload_type;
    source_->first_heard = now;
  }
  source_->last_heard = now;
  if (!source_->holds_transport_stream && !header->payload.empty()) {
    source_->holds_transport_stream = header->holds_transport_stream();
  }
  source_->order.add(header->sequence, {{datagram.begin(), datagram.end()}, now}, source_->ordered);
  tend(now);
}

std::optional<TickCounter> RtpStream::counter() const {
  return source_ && source_->counter ? source_->counter : options_.counter;
}

void RtpStream::add_report(ByteView datagram) {
  if (!is_sender_report(datagram)) return;
  BitReader bits(datagram);
  const uint32_t source = bits.skip(32).bits(32);
  const uint32_t seconds = bits.bits(32);
  const Duration fraction(bits.bits(32) * int64_t{1'000'000'000} >> 32);
  const bool is_ours = source_ && source_->id == source;
  (is_ours ? source_->report : strangers_report_) = {source, bits.bits(32), stamp_of(seconds, fraction), ++reports_};
}

void RtpStream::tend(MachineTime now) {
  if (!source_) return;
  std::deque<RtpPacket>& ordered = source_->ordered;
  source_->order.release(now, ordered);
  const bool awaits_report = options_.expect_reports && source_->holds_transport_stream != true && !source_->report &&
                             now < source_->first_heard + kFirstReportWithin && ordered.size() < kMaxWaitingPackets;
  for (; !awaits_report && !ordered.empty(); ordered.pop_front()) pass(ordered.front());
}

void RtpStream::pass(const RtpPacket& packet) {
  Source& source = *source_;
  const RtpHeader header = RtpHeader::parse(packet.datagram).value_or(RtpHeader{});
  if (source.holds_transport_stream == true) {
    if (packet.after_loss) transport_stream_.note_loss();
    return transport_stream_.add_from_rtp(header.payload, {packet.arrival});
  }
  source.lost = source.lost || packet.after_loss;
  // After a loss, the old one may hold part of a frame, or distrust the new numbers.
  if (packet.after_loss) source.depacketiser.reset();
  if (header.payload.empty() || !open_depacketiser(header) || !source.depacketiser || !source.reader) return;
  const AVStream& stream = *source.depacketiser->context().streams[0];
  source.unread = packet.datagram;
  Piece piece{.track = stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO ? std::max<size_t>(options_.track, 1) : 0,
              .timing = timing_of(header.ticks, packet.arrival),
              .arrival = {packet.arrival},
              .end = header.marker ? Piece::End::of_sending : Piece::End::unknown,
              .with_pictures = options_.with_pictures};
  // Some cameras send AAC as they would write it to a file, whatever they describe.
  if (stream.codecpar->codec_id == AV_CODEC_ID_AAC && is_one_adts_frame(header.payload)) {
    piece.bytes = header.payload;
    piece.after_loss = std::exchange(source.lost, false);
    return source.reader->pass(*stream.codecpar, {}, piece, sink_);
  }
  ++source.unreadable_packets;
  while (const AVPacket* unpacked = source.depacketiser->next()) {
    source.unreadable_packets = 0;
    piece.after_loss = std::exchange(source.lost, false);
    source.reader->pass(stream, *unpacked, piece, sink_);
    piece.timing.reset();
  }
  source.unreadable_packets = std::min(source.unreadable_packets, kMostUnreadablePackets);
  if (piece.track > 0 && source.unreadable_packets == kMostUnreadablePackets)
    sink_.refuse(piece.track, "the sound is not packed in RTP as its description says; --no-audio ignores it");
}

bool RtpStream::open_depacketiser(const RtpHeader& header) {
  Source& source = *source_;
  if (options_.description.empty() && !source.shown_codec) {
    source.shown_codec = codec_shown_by(header.payload);
    if (source.shown_codec.value_or(options_.codec) != options_.codec) source.depacketiser.reset();
  }
  if (source.depacketiser) return true;
  const std::string text =
      "v=0\nc=IN IP4 127.0.0.1\n" +
      (options_.description.empty() ? description_of(header.payload_type, source.shown_codec.value_or(options_.codec))
                                    : options_.description);
  source.unread = bytes_of(text);
  const auto read = [&source](std::span<std::byte> into) {
    const ByteView bytes = std::exchange(source.unread, {});
    if (bytes.empty() || bytes.size() > into.size()) return AVERROR_EOF;
    std::ranges::copy(bytes, into.begin());
    return static_cast<int>(bytes.size());
  };
  Demuxer& demuxer = source.depacketiser.emplace();
  if (!demuxer.open("sdp", read, {{"sdp_flags", "custom_io"}, {"reorder_queue_size", "0"}}) ||
      demuxer.context().nb_streams == 0) {
    source.depacketiser.reset();
    sink_.refuse(options_.track, fmt::format("RTP of payload type {} cannot be read", header.payload_type));
    return false;
  }
  demuxer.read_datagrams();
  const AVStream& stream = *demuxer.context().streams[0];
  if (!source.reader) source.reader.emplace();
  if (source.counter) return true;
  const TickCounter fresh(std::max(stream.time_base.den, 1), kTimestampBits);
  const std::optional<TickCounter> last = std::exchange(options_.counter, std::nullopt);
  source.counter = last && last->tick() == fresh.tick() ? *last : fresh;
  return true;
}

Timing RtpStream::timing_of(uint32_t ticks, MachineTime arrival) {
  Source& source = *source_;
  Timing timing{.stamp = {.fault = strangers_report_ ? kStrangersReports : kNoReports, .source = TimeSource::rtcp}};
  if (!source.counter) return timing;
  timing.pts = source.counter->unwrap(ticks);
  if (source.zero_arrived == MachineTime{}) source.zero_arrived = arrival - timing.pts.time_since_epoch();
  if (const std::optional<Report>& report = source.report) {
    const Duration since = source.counter->between(report->ticks, ticks);
    timing.stamp = {report->stamp.clock, report->stamp.reading + since, "", TimeSource::rtcp, std::chrono::abs(since)};
    source.zero_read = timing.stamp.reading - timing.pts.time_since_epoch();
    source.reports_read = report->number;
  }
  if (!options_.fault.empty()) timing.stamp.fault = options_.fault;
  tie_to_leader(timing);
  return timing;
}

// Each track has a clock of its own, which the reports follow. A step of the sender's time of day shows in one track's
// reports before another's, so the offset only slews, until later reports of both tracks bear out the change.
void RtpStream::tie_to_leader(Timing& timing) {
  Source& source = *source_;
  const Source* leader = options_.leader == nullptr ? nullptr : options_.leader->source_.get();
  if (leader == nullptr || !leader->counter) return;
  if (!leader->zero_read || !source.zero_read) {
    timing.pts += source.zero_arrived - leader->zero_arrived;
    timing.tie_is_guessed = true;
    return;
  }
  const Duration offset = *source.zero_read - *leader->zero_read;
  const auto disputed = source.tie ? source.tie->disputed_since : std::nullopt;
  const bool is_refuted = disputed && source.reports_read > disputed->first && leader->reports_read > disputed->second;
  if (!source.tie || source.tie->leader != leader->first_heard || is_refuted)
    source.tie = {leader->first_heard, offset};
  TieToLeader& tie = *source.tie;
  tie.offset = std::clamp(offset, tie.offset - kMostSlew, tie.offset + kMostSlew);
  if (std::chrono::abs(offset - tie.offset) < kMostToSlew) {
    tie.disputed_since.reset();
  } else if (!tie.disputed_since) {
    tie.disputed_since = {source.reports_read, leader->reports_read};
  }
  timing.pts += tie.offset;
}

}  // namespace framealign::media
