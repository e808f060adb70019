"""Frames that a muxer or SRT still holds when the picture stands still, or the take ends."""
import shlex
import socket
import subprocess
import time
import unittest

from cluster import PATIENCE, Cluster, wait_until
from small_show import groups_in
from studio import FFMPEG, TS_MUXER, Studio, free_port

SOURCE = f"{shlex.join(FFMPEG)} -v error -f lavfi -i testsrc2=s=64x36:r=30"
X264 = "-fps_mode passthrough -c:v libx264 -threads 1 -sc_threshold 0 -tune zerolatency -g 300"
PICTURE_START = b"\x47\x41\x00"
SOUND_START = b"\x47\x41\x01"


class HeldFramesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.studio = Studio(self.cluster)

    def ingest(self, options: str) -> "subprocess.Popen[bytes]":
        ingest = self.studio.shell(
            f"exec framealign ingest cam {options} --declared-delay-ms 50 2>{self.studio.log_file('cam')}")
        wait_until(lambda: "waiting for a keyframe" in self.studio.log_of("cam"), "it listens")
        return ingest

    def saved(self, track: str) -> int:
        """How many of its frames a replay gives or names one by one."""
        groups = groups_in(self.cluster.run("watch", track, "--rewind", "300", "--json", "--for", "5").stdout)
        gaps = [int(gap["last_seq"]) - int(gap["first_seq"]) + 1 for group in groups for gap in group.get("gaps", ())]
        return sum(len(group.get("frames", ())) for group in groups) + sum(size for size in gaps if size < 10_000)

    def test_sound_that_waited_for_the_picture_after_a_still_is_saved(self) -> None:
        port, tape = free_port(), self.cluster.folder / "tape.ts"
        ingest = self.ingest(f"--from udp://127.0.0.1:{port}")
        self.studio.shell(f"{SOURCE} -f lavfi -i sine=r=48000 -t 13 {X264} -vf \"select='not(between(n,60,329))'\" "
                          f"-c:a mp2 -b:a 32k {TS_MUXER} {tape}").wait(PATIENCE)
        stream = tape.read_bytes()
        packets = range(0, len(stream), 188)
        starts = [0, *[at for at in packets if stream.startswith(PICTURE_START, at)][1:], len(stream)]
        starts[60] = next(at for at in packets if at > starts[59] and stream.startswith(SOUND_START, at))
        began = time.monotonic()
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for index, (start, end) in enumerate(zip(starts, starts[1:])):
                time.sleep(max(began + (index + (270 if index >= 60 else 0)) / 30 - time.monotonic(), 0))
                for at in range(start, end, 1316):
                    sender.sendto(stream[at:min(at + 1316, end)], ("127.0.0.1", port))
        ingest.terminate()
        self.assertEqual(ingest.wait(PATIENCE), 0)
        wait_until(lambda: self.saved("cam.audio") > 12 * 48000 / 1152, "the still's sound is saved")

    def test_pictures_that_wait_out_srts_latency_when_the_encoder_hangs_up_are_saved(self) -> None:
        source = f"srt://127.0.0.1:{free_port()}"
        self.ingest(f"--from {source} --srt-latency-ms 1000")
        self.studio.shell(
            f"({SOURCE},realtime {X264} -frames:v 120 {TS_MUXER} -; sleep 0.1) | {shlex.join(FFMPEG)} -v error "
            "-probesize 32 -analyzeduration 1 -f data -raw_packet_size 1316 -i - -map 0 -c copy -flush_packets 1 "
            f"-f data '{source}?latency=1000000&linger=5'").wait(PATIENCE)
        # The encoder may hang up before it has sent its last few.
        wait_until(lambda: self.saved("cam") > 105, "the last second is saved")


if __name__ == "__main__":
    unittest.main()
