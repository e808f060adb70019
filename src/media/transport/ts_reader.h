#pragma once

#include <functional>
#include <map>

#include "agent/capture/tick_counter.h"
#include "media/transport/demuxer.h"
#include "media/transport/track_reader.h"
#include "media/transport/ts_cleaner.h"

namespace framealign::media {

// Passes on the first picture and the sound of one program of an MPEG-TS.
class TsReader {
 public:
  // Waits a moment, and gives any bytes to add(). False ends the stream.
  using Pump = std::function<bool()>;

  TsReader(std::optional<int> program, PieceSink& sink, Host& host) : wanted_(program), sink_(sink), host_(host) {}

  void run(const Pump& pump);

  void add(ByteView bytes, Arrival arrival);
  void add_datagram(ByteView bytes, Arrival arrival);
  void add_from_rtp(ByteView bytes, Arrival arrival);
  void note_loss() { cleaner_.note_loss(); }
  void note_connected();  // so silence is not the end
  bool between_packets() const { return cleaner_.between_packets(); }

 private:
  struct Track {
    int pid = 0;
    std::optional<TrackReader> reader;
    bool lost = false;
  };

  int read(std::span<std::byte> into, const Pump& pump);
  void note_bytes(ByteView bytes, MachineTime now);
  const AVProgram* choose_program(const AVFormatContext& demuxer);
  void pass(const AVFormatContext& demuxer, const AVPacket& packet);
  Timing timing_of(const AVPacket& packet, const TsCleaner::PesNotes& notes);

  std::optional<int> wanted_;
  PieceSink& sink_;
  Host& host_;
  TsCleaner cleaner_;
  ByteView lead_in_;  // that the demuxer has yet to read
  TickCounter counter_{kVideoTicksPerSecond, 33};
  std::array<Track, kMaxTracks> tracks_;
  MachineTime mux_delay_until_{};
  std::optional<MachineTime> first_heard_;
  MachineTime last_heard_{};
  MachineTime last_connected_{};
  std::optional<MachineTime> puzzled_since_;  // bytes have come since then, and no program
  std::vector<std::byte> first_bytes_;
  bool is_bare_udp_ = false;
  bool has_program_ = false;
  bool is_silent_ = false;
  bool fell_silent_ = false;  // so the demuxer ends
  bool ended_ = false;
};

}  // namespace framealign::media
