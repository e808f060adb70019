#include "apps/show/starter.h"

#include "base/toml_reader/table_reader.h"

namespace framealign::show {

std::string starter_file(const std::string& capture_machine, const std::string& output_machine) {
  constexpr auto kText =
      R"toml(# What each machine of the show runs. Take the # off the blocks that you want, and check with `framealign show`.
# Copy it beside framealign.toml on each capture and output machine, and reload that machine's agent or gateway.
# The other keys of a block are its command's options, with _ for -. The manual is show.md.

# Four test pictures. For a real camera, replace the first line of the command.
#[[camera]]
#name = "cam-{{1..4}}"
#machine = {0}
#free_running = true
#encoder = '''
#ffmpeg -v warning -f lavfi -i testsrc2=s=640x360:r=30,realtime,settb=AVTB,setpts=RTCTIME \
#  -copyts -fps_mode passthrough -enc_time_base 1:90000 \
#  -c:v libx264 -preset veryfast -tune zerolatency -x264-params fps=30:force-cfr=1 -b:v 2M -g 30 \
#  -f mpegts -mpegts_copyts 1 -muxdelay 0 -omit_video_pes_length 0 -flush_packets 1 -
#'''

# A block with no machine changes cameras above it.
#[[camera]]
#name = "cam-2"
#offset_ms = 20

#[[output]]
#name = "recording"
#machine = {1}
#run = "record"
#cameras = ["cam-*"]
#to = "/srv/show/take-1"

# For switchers, over SRT. This and the multiview check their readers' keys, and so need a node's key.
#[[output]]
#name = "switchers"
#machine = {1}
#run = "router"
#listen = "0.0.0.0:9000"
#destination = {{ program = "cam-1", preview = "cam-2" }}

#[[output]]
#name = "operators"
#machine = {1}
#run = "multiview"
#listen = "0.0.0.0:8480"
)toml";
  return fmt::format(kText, toml_string(capture_machine), toml_string(output_machine));
}

}  // namespace framealign::show
