#include "media/in/encoder_commands.h"

#include <algorithm>

namespace framealign::media {
namespace {

using Kind = Endpoint::Kind;

std::string shell_word(std::string_view text) {
  std::string word = "'";
  for (const char letter : text) word += letter == '\'' ? std::string("'\\''") : std::string(1, letter);
  return word + "'";
}

uint32_t frames_a_second(FrameRate rate) { return std::max((rate.frames + rate.seconds / 2) / rate.seconds, 1U); }

std::string ffmpeg_destination(const Endpoint& from) {
  if (from.kind == Kind::rtp) return "-start_time_realtime 1 -f rtp " + shell_word(from.url());
  const std::string muxer = "-f mpegts -mpegts_copyts 1 -muxdelay 0 -omit_video_pes_length 0 -flush_packets 1 ";
  if (from.kind == Kind::pipe) return muxer + (from.path.empty() ? "-" : "-y " + shell_word(from.url()));
  if (from.kind == Kind::udp) return muxer + shell_word(from.url() + "?pkt_size=1316");
  return muxer + (from.srt.passphrase.empty() ? "" : "-passphrase \"$PASSPHRASE\" ") +
         shell_word(fmt::format("{}?mode={}&latency={}", from.url(), from.srt.call ? "listener" : "caller",
                                from.srt.latency / 1us));
}

}  // namespace

Result<std::string> ffmpeg_command(const IngestOptions& options) {
  const Kind kind = options.input.from.kind;
  if (options.timing.reads_sei())
    return failure("ffmpeg writes no times into SEI; the manual's recipes have a command that does");
  if (kind == Kind::rtsp || kind == Kind::rtmp || kind == Kind::sdp) {
    return failure("there is a command only for a pipe, udp://, srt:// or rtp://");
  }
  const FrameRate stated = options.timing.rate.value_or(FrameRate{});
  const std::string rate = fmt::format("{}/{}", stated.frames, stated.seconds);
  const std::string encoder = options.input.codec == Codec::hevc
                                  ? fmt::format("libx265 -preset ultrafast -x265-params fps={}:open-gop=0", rate)
                                  : fmt::format("libx264 -preset veryfast -x264-params fps={}:force-cfr=1", rate);
  return fmt::format(
      "ffmpeg -f lavfi -i testsrc2=s=640x360:r={},realtime,settb=AVTB,setpts=RTCTIME \\\n"
      "  -copyts -fps_mode passthrough -enc_time_base 1:90000 \\\n"
      "  -c:v {} -b:v 8M -g {} \\\n"
      "  {}",
      rate, encoder, frames_a_second(stated), ffmpeg_destination(options.input.from));
}

Result<std::string> gstreamer_command(const IngestOptions& options) {
  if (options.timing.reads_sei()) return failure("the manual's recipes have a command that writes times into SEI");
  if (options.input.from.kind != Kind::rtp) return failure("GStreamer can state capture times only over rtp://");
  const FrameRate stated = options.timing.rate.value_or(FrameRate{});
  const uint32_t gop = frames_a_second(stated);
  const std::string encoder =
      options.input.codec == Codec::hevc
          ? fmt::format("x265enc speed-preset=ultrafast bitrate=8000 key-int-max={} ! rtph265pay", gop)
          : fmt::format("x264enc speed-preset=veryfast bitrate=8000 key-int-max={} ! rtph264pay", gop);
  const Address& to = options.input.from.address;
  return fmt::format(
      "gst-launch-1.0 rtpbin name=r rtcp-sync-send-time=false ntp-time-source={} \\\n"
      "  videotestsrc is-live=true ! video/x-raw,format=I420,width=640,height=360,framerate={}/{} ! queue \\\n"
      "  ! {} config-interval=-1 ! r.send_rtp_sink_0 \\\n"
      "  r.send_rtp_src_0 ! udpsink host={} port={} sync=false async=false \\\n"
      "  r.send_rtcp_src_0 ! udpsink host={} port={} sync=false async=false",
      options.timing.time_from ? "ntp" : "clock-time", stated.frames, stated.seconds, encoder, to.host, to.port,
      to.host, to.port + 1);
}

}  // namespace framealign::media
