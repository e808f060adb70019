#pragma once

#include <memory>

#include "media/transport/rtp_order.h"
#include "media/transport/ts_reader.h"

namespace framealign::media {

// One port's RTP, from one source after another. libavformat unpacks it, and any MPEG-TS goes to `transport_stream`.
class RtpStream {
 public:
  struct Options {
    size_t track = 0;
    std::string description;  // its part of an SDP file, if there is one
    Codec codec = Codec::h264;
    bool expect_reports = true;
    const RtpStream* leader = nullptr;  // of the same sender, whose timeline this one takes
    bool with_pictures = false;
    std::string_view fault;              // if its reports cannot give capture times
    std::optional<TickCounter> counter;  // of the last session, whose clock may go on
  };

  RtpStream(Options options, PieceSink& sink, TsReader& transport_stream);
  ~RtpStream();

  void add(ByteView datagram, MachineTime now);  // RTP or RTCP
  void tend(MachineTime now);                    // MachineTime::max() gives up all that waits
  std::optional<TickCounter> counter() const;

 private:
  struct Source;
  struct TieToLeader;
  struct Report {
    uint32_t source = 0;
    uint32_t ticks = 0;
    Stamp stamp;
    uint64_t number = 0;
  };

  void add_report(ByteView datagram);
  void pass(const RtpPacket& packet);
  bool open_depacketiser(const RtpHeader& header);
  void tie_to_leader(Timing& timing);
  Timing timing_of(uint32_t ticks, MachineTime arrival);

  Options options_;
  PieceSink& sink_;
  TsReader& transport_stream_;
  std::unique_ptr<Source> source_;
  std::optional<Report> strangers_report_;  // a new source's may come before its first packet
  uint64_t reports_ = 0;
};

}  // namespace framealign::media
