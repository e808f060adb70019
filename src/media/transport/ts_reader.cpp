#include "media/transport/ts_reader.h"

#include <algorithm>
#include <utility>

#include "base/core/limits.h"

namespace framealign::media {
namespace {

constexpr Duration kTablesWithin = 1s;  // the standard has them at least twice a second
constexpr Duration kProgramWithin = 3s;
constexpr size_t kBytesToRecognise = 2048;
constexpr Duration kPausedAfter = 100ms;
constexpr Duration kSilentAfter = kLongSilence - 2s;
// A muxer that runs each DTS ahead of the PCR may have added twice as much to every stamp, as ffmpeg does by default.
constexpr Duration kHarmlessMuxDelay = 250us;
constexpr Duration kMuxDelayShowsWithin = 3s;
constexpr std::string_view kMuxDelay =
    "the muxer has a delay, which may move every PTS by twice as much; give ffmpeg -mpegts_copyts 1 -muxdelay 0";

// A new demuxer gives nothing until enough packets have shown it their size, which one small picture does not.
ByteView null_packets() {
  static const std::vector<std::byte> packets = [] {
    constexpr size_t kCount = 16;
    constexpr std::array kHeader{kTsSync, std::byte{0x1f}, std::byte{0xff}, std::byte{0x10}};
    std::vector<std::byte> bytes(kCount * kTsPacketBytes, std::byte{0xff});
    for (size_t at = 0; at < bytes.size(); at += kTsPacketBytes) std::ranges::copy(kHeader, &bytes[at]);
    return bytes;
  }();
  return packets;
}

std::span<const unsigned> streams_of(const AVProgram& program) {
  return {program.stream_index, program.nb_stream_indexes};
}

bool has(const AVFormatContext& demuxer, const AVProgram& program, AVMediaType type) {
  return std::ranges::any_of(streams_of(program),
                             [&](unsigned index) { return demuxer.streams[index]->codecpar->codec_type == type; });
}

// The first that can be carried, or else the first.
const AVStream* picture_of(const AVFormatContext& demuxer, const AVProgram& program) {
  const AVStream* first = nullptr;
  for (const unsigned index : streams_of(program)) {
    const AVStream* stream = demuxer.streams[index];
    if (can_carry_picture(*stream->codecpar)) return stream;
    if (first == nullptr && stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO) first = stream;
  }
  return first;
}

// The demuxer calls a PES packet corrupt if its length is wrong at all. But a loss that the counters do not show takes
// sixteen packets, so one that is short by less than a packet is its muxer's mistake.
bool is_whole(const AVPacket& packet, const TsCleaner::PesNotes& notes) {
  if (!notes.has_length && notes.cut_short) return false;
  if ((packet.flags & AV_PKT_FLAG_CORRUPT) == 0) return true;
  const bool was_ended = notes.padded || notes.is_followed;
  return was_ended && notes.bytes_to_come > 0 && std::cmp_less(notes.bytes_to_come, kTsPacketBytes);
}

std::string not_a_transport_stream(std::vector<std::byte> start) {
  const auto size = static_cast<int>(start.size());
  start.resize(start.size() + AVPROBE_PADDING_SIZE);
  const AVProbeData probe{.filename = "", .buf = reinterpret_cast<unsigned char*>(start.data()), .buf_size = size};
  const AVInputFormat* format = av_probe_input_format(&probe, 1);
  if (format == nullptr || format->long_name == nullptr || std::string_view(format->name).starts_with("mpegts")) {
    return "bytes come, but they hold no MPEG-TS program with H.264, HEVC or sound; for RTP, use rtp://";
  }
  return fmt::format("the stream is {}, and only MPEG-TS is read here", format->long_name);
}

}  // namespace

void TsReader::run(const Pump& pump) {
  bool has_begun = false;
  for (ended_ = false; !ended_;) {
    cleaner_.start_reading();
    lead_in_ = null_packets();
    Demuxer demuxer;
    const auto opened = demuxer.open("mpegts", [&](std::span<std::byte> into) { return read(into, pump); },
                                     {{"max_packet_size", std::to_string(kMaxFrameBytes)}, {"scan_all_pmts", "0"}});
    while (const AVPacket* packet = opened ? demuxer.next() : nullptr) pass(demuxer.context(), *packet);
    has_begun |= std::exchange(first_heard_, std::nullopt).has_value();
    if (std::exchange(fell_silent_, false) && !ended_) {
      sink_.note_silence();
      continue;
    }
    for (Track& track : tracks_) track.pid = 0;
    has_program_ = false;
    if (std::exchange(has_begun, false)) sink_.end_of_stream();
  }
  cleaner_ = {};
}

int TsReader::read(std::span<std::byte> into, const Pump& pump) {
  if (const size_t size = std::min(lead_in_.size(), into.size()); size > 0) {
    std::ranges::copy(lead_in_.first(size), into.begin());
    lead_in_ = lead_in_.subspan(size);
    return static_cast<int>(size);
  }
  while (true) {
    if (const size_t size = cleaner_.read(into); size > 0) {
      if (has_program_) puzzled_since_.reset();  // a still may leave only tables and other programs
      return static_cast<int>(size);
    }
    if (ended_ || fell_silent_ || cleaner_.at_break()) return AVERROR_EOF;
    const MachineTime heard = last_heard_;
    ended_ = !pump();
    cleaner_.push_out_packets(host_.now() - kPausedAfter);
    const Duration silence = host_.now() - std::max(heard, last_connected_);
    const bool is_silent = first_heard_ && last_heard_ == heard && silence > kSilentAfter;
    // The demuxer would hand over the start of that picture as a whole one.
    fell_silent_ = is_silent && !cleaner_.may_be_inside_pes(tracks_[0].pid);
    if (!std::exchange(is_silent_, is_silent) && is_silent && !fell_silent_) sink_.note_silence();
  }
}

void TsReader::note_connected() {
  last_connected_ = host_.now();
  sink_.note_connected();
}

void TsReader::add(ByteView bytes, Arrival arrival) {
  note_bytes(bytes, arrival.time);
  is_bare_udp_ = false;
  cleaner_.add(bytes, arrival);
}

void TsReader::add_from_rtp(ByteView bytes, Arrival arrival) {
  note_bytes(bytes, arrival.time);
  is_bare_udp_ = false;
  cleaner_.add_from_rtp(bytes, arrival);
}

void TsReader::add_datagram(ByteView bytes, Arrival arrival) {
  note_bytes(bytes, arrival.time);
  is_bare_udp_ = true;
  cleaner_.add_datagram(bytes, arrival);
}

void TsReader::note_bytes(ByteView bytes, MachineTime now) {
  if (!first_heard_) first_heard_ = now;
  if (!puzzled_since_ || now - last_heard_ > kTablesWithin) {
    puzzled_since_ = now;
    first_bytes_.clear();
  }
  last_heard_ = now;
  const ByteView wanted = bytes.first(std::min(bytes.size(), kBytesToRecognise - first_bytes_.size()));
  first_bytes_.insert(first_bytes_.end(), wanted.begin(), wanted.end());
  if (now - *puzzled_since_ < kProgramWithin) return;
  puzzled_since_ = now;
  sink_.refuse(0,
               wanted_ ? fmt::format("the stream has no program {}", *wanted_) : not_a_transport_stream(first_bytes_));
}

// The first with a picture, or else the first with sound.
const AVProgram* TsReader::choose_program(const AVFormatContext& demuxer) {
  const std::span programs(demuxer.programs, demuxer.nb_programs);
  if (wanted_) {
    const auto found = std::ranges::find(programs, *wanted_, &AVProgram::id);
    return found == programs.end() ? nullptr : *found;
  }
  const bool early = last_heard_ - first_heard_.value_or(last_heard_) < kTablesWithin;
  for (const AVMediaType type : {AVMEDIA_TYPE_VIDEO, AVMEDIA_TYPE_AUDIO}) {
    for (const AVProgram* program : programs) {
      if (program->pmt_version < 0 && early) return nullptr;
      if (!has(demuxer, *program, type)) continue;
      if (std::ranges::count_if(programs, &AVProgram::nb_stream_indexes) > 1) {
        sink_.remark(fmt::format("the stream has several programs; taking {}, unless given --program", program->id));
      }
      return program;
    }
  }
  return nullptr;
}

void TsReader::pass(const AVFormatContext& demuxer, const AVPacket& packet) {
  const AVStream& stream = *demuxer.streams[packet.stream_index];
  const std::optional<TsCleaner::PesNotes> notes = cleaner_.take(stream.id, packet.pos - std::ssize(null_packets()));
  const AVProgram* program = choose_program(demuxer);
  has_program_ &= program != nullptr && program->nb_stream_indexes > 0;
  if (program == nullptr) return;

  std::optional<size_t> number;
  const AVStream* picture = picture_of(demuxer, *program);
  size_t sounds = 0;
  for (const unsigned index : streams_of(*program)) {
    const AVStream* other = demuxer.streams[index];
    const AVMediaType type = other->codecpar->codec_type;
    if (type == AVMEDIA_TYPE_AUDIO) ++sounds;
    if (type == AVMEDIA_TYPE_AUDIO && other == &stream) number = sounds;
  }
  if (picture == &stream) number = 0;
  if (!number) return;
  if (*number >= kMaxTracks) return sink_.remark(fmt::format("only {} tracks of sound are carried", kMaxSoundTracks));
  puzzled_since_.reset();
  has_program_ = true;

  if (*number == 0 && notes && notes->after_restart) sink_.end_of_stream();
  Track& track = tracks_[*number];
  if (std::exchange(track.pid, stream.id) != stream.id) {
    track.reader.emplace();
    track.lost = true;
  }
  if (!notes || !is_whole(packet, *notes)) {
    if (notes && notes->bytes_to_come < 0)
      sink_.remark("PES packets are longer than they say, so they are left out; have the muxer state no length");
    track.lost = true;
    return;
  }
  Piece piece{.track = *number,
              .arrival = notes->arrival,
              .end = notes->has_length || notes->padded ? Piece::End::of_sending : Piece::End::unknown,
              .after_loss = std::exchange(track.lost, false) || notes->after_loss,
              .may_hide_loss = is_bare_udp_,
              .near_loss = notes->near_loss,
              .tables_came = notes->tables_came,
              .with_pictures = picture != nullptr && can_carry_picture(*picture->codecpar)};
  if (packet.pts != AV_NOPTS_VALUE) piece.timing = timing_of(packet, *notes);
  if (track.reader) track.reader->pass(stream, packet, piece, sink_);
}

Timing TsReader::timing_of(const AVPacket& packet, const TsCleaner::PesNotes& notes) {
  const auto pts = static_cast<uint64_t>(packet.pts);
  const uint64_t dts = packet.dts == AV_NOPTS_VALUE ? pts : static_cast<uint64_t>(packet.dts);
  if (notes.pcr && counter_.between(*notes.pcr, dts) > kHarmlessMuxDelay) {
    mux_delay_until_ = notes.arrival.time + kMuxDelayShowsWithin;
  }
  const auto second = std::chrono::floor<std::chrono::seconds>(read_clock(SenderClock::wall));
  const Duration time_of_day =
      second + counter_.between(static_cast<uint64_t>(second.count()) * kVideoTicksPerSecond, pts);
  return {.pts = counter_.unwrap(pts),
          .decode_lead = counter_.between(dts, pts),
          .stamp = {.reading = time_of_day,
                    .fault = notes.arrival.time < mux_delay_until_ ? kMuxDelay : "",
                    .source = TimeSource::pts},
          .has_dts = true};
}

}  // namespace framealign::media
