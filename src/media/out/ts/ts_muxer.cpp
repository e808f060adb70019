#include "media/out/ts/ts_muxer.h"

#include <algorithm>
#include <utility>

#include "media/common/bit_reader.h"

namespace framealign::media {
namespace {

constexpr size_t kServiceTableBytes = 1000;
constexpr size_t kBytesPerService = 10;
static_assert(kMaxPrograms * kBytesPerService <= kServiceTableBytes);
constexpr size_t kPacketBytes = 188;
constexpr int kTableVersions = 32;
constexpr int kFirstMapPid = 0x1000;  // of the programs' maps
constexpr int kFirstSparePid = 0x1100;
constexpr int kLastSparePid = 0x1fef;
static_assert(kFirstMapPid + kMaxPrograms <= kFirstSparePid);

constexpr int pid_of(size_t program, size_t track, size_t variant) {
  const size_t usual = track < 2 ? 0x100 + 2 * program + track : 0x400 + kMaxSoundTracks * program + track - 2;
  return static_cast<int>(usual + 0x800 * variant);
}
static_assert(pid_of(kMaxPrograms - 1, kMaxTracks - 1, 1) < kFirstMapPid);

// GStreamer's plain pipelines end when a program that they play gets a new version.
bool only_gains_sound(const Program& before, const Program& after) {
  return before.tracks[0].current == after.tracks[0].current &&
         before.tracks[0].is_known() == after.tracks[0].is_known() &&
         std::ranges::any_of(before.tracks, &Program::Track::is_known) ==
             std::ranges::any_of(after.tracks, &Program::Track::is_known);
}

}  // namespace

std::optional<int> PidPlan::assign(size_t program, size_t track, size_t variant) {
  if (variant < 2) return pid_of(program, track, variant);
  if (kFirstSparePid + spares_used_ > kLastSparePid) return std::nullopt;
  return kFirstSparePid + spares_used_++;
}

bool StartGate::admits(const Program& program, const Sample& sample) {
  if (sample.track == 0 && sample.key && !start_) start_ = sample.pts;
  return !program.tracks[0].is_known() || (start_ && sample.pts >= *start_);
}

void TsMuxer::await_keyframes() {
  for (Streams& streams : streams_) streams.gate.close();
}

Result<std::vector<std::byte>> TsMuxer::write(const TsBatch& batch) {
  return write(batch, nullptr).map([this] { return take_packets(); });
}

Result<> TsMuxer::write(const TsBatch& batch, const Take& take) {
  if (const auto before = std::exchange(programs_, batch.programs); before != programs_) {
    if (before && !std::ranges::equal(*before, *programs_, only_gains_sound)) ++version_;
    if (auto started = start_tables(); !started) return started;
  }
  for (const auto& [program, sample] : batch.samples) {
    const Program& announced = (*programs_)[program];
    Streams& streams = streams_[program];
    const Program::Track& track = announced.tracks[sample.track % kMaxTracks];
    const size_t variant = sample.track < kMaxTracks ? track.current : sample.track / kMaxTracks - 1;
    const auto stream = streams.indexes.find(track.variants.at(variant).pid);
    if (!streams.gate.admits(announced, sample) || stream == streams.indexes.end() || !muxer_) continue;
    if (muxer_->write(stream->second, sample, sample.payload.view())) {
      if (take) take(sample, take_packets());
    } else if (sample.track == 0) {
      streams.gate.close();  // a frame that is not what its format says costs only its own GOP
    }
  }
  return {};
}

// New tables need a new muxer, which counts from zero. GStreamer forgets the tables that it has seen at such a break.
std::vector<std::byte> TsMuxer::take_packets() {
  std::vector<std::byte> packets = memory_.take();
  for (size_t at = 0; at + kPacketBytes <= packets.size(); at += kPacketBytes) {
    BitReader header(ByteView(packets).subspan(at));
    uint8_t& counter = counters_[header.skip(11).bits(13)];
    counter = (counter + header.skip(3).bits(1)) & 0xf;  // only those with a payload count
    packets[at + 3] = (packets[at + 3] & std::byte{0xf0}) | std::byte{counter};
  }
  return packets;
}

Result<> TsMuxer::start_tables() {
  streams_.resize(programs_->size());
  if (auto finished = muxer_ ? muxer_->finish() : Result<>(); !finished) return finished;  // it may hold some sound
  Muxer& muxer = muxer_.emplace("mpegts", memory_.io());
  muxer.context().max_delay = static_cast<int>(kDecoderLead / 1us);
  size_t table_bytes = 0;
  for (const Program& program : *programs_) table_bytes += kBytesPerService + 1 + program.name.size();
  for (size_t index = 0; index < programs_->size(); ++index)
    add_program(muxer, index, table_bytes <= kServiceTableBytes);
  return muxer.start({{"mpegts_copyts", "1"},
                      {"omit_video_pes_length", "0"},
                      {"pes_payload_size", "0"},
                      {"mpegts_flags", "initial_discontinuity"},
                      {"tables_version", std::to_string(version_ % kTableVersions)}});
}

void TsMuxer::add_program(Muxer& muxer, size_t index, bool named) {
  const Program& program = (*programs_)[index];
  AVProgram* entry = av_new_program(&muxer.context(), static_cast<int>(index) + 1);
  invariant(entry != nullptr);
  av_dict_set(&entry->metadata, "service_provider", "", 0);
  av_dict_set(&entry->metadata, "service_name", named ? program.name.c_str() : "", 0);
  std::map<int, int>& indexes = streams_[index].indexes;
  for (const Program::Track& track : program.tracks) {
    for (size_t variant = 0; variant < track.variants.size(); ++variant) {
      const auto& [format, pid] = track.variants[variant];
      const bool is_former = variant != track.current;
      // A new ffmpeg chooses the track with the most channels, even a silent one that the table does not list. So a
      // former codec goes on only in a stream that has carried it.
      if (is_former && (is_video(format.codec) || !indexes.contains(pid))) continue;
      AVStream& stream = muxer.add_track(format, kTsTick);
      stream.id = pid;
      indexes[pid] = stream.index;
      // New readers must not choose it, and running ones do not look at the table again.
      if (!is_former) av_program_add_stream_index(&muxer.context(), entry->id, static_cast<unsigned>(stream.index));
    }
  }
}

}  // namespace framealign::media
