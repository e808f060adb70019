"""Frames that a muxer or SRT still holds when the picture stands still, or the take ends."""
import shlex
import signal
import socket
import subprocess
import time
import unittest
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

from cluster import PATIENCE, Cluster, wait_until
from small_show import groups_in
from studio import FFMPEG, TS_MUXER, Studio, free_port

SOURCE = f"{shlex.join(FFMPEG)} -v error -f lavfi -i testsrc2=s=64x36:r=30"
X264 = "-fps_mode passthrough -c:v libx264 -threads 1 -sc_threshold 0 -tune zerolatency -g 300"
B_FRAMES = ("-fps_mode passthrough -c:v libx264 -threads 1 -sc_threshold 0 -g 300 "
            "-x264-params fps=30:force-cfr=1:rc-lookahead=0:b-adapt=0")
NOISE = "-f lavfi -i anoisesrc=r=48000:d=18 -c:a mp2 -b:a 32k -max_interleave_delta 0"
PICTURE_START = b"\x47\x41\x00"
SOUND_START = b"\x47\x41\x01"


def stamps_in(file: Path, stream: str) -> list[float]:
    """Each frame's PTS, in decode order."""
    listing = subprocess.check_output(["ffprobe", "-v", "fatal", "-select_streams", stream, "-show_entries",
                                       "packet=pts_time", "-of", "default=nw=1:nk=1", file], text=True)
    return [float(line) for line in listing.split()]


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

    def record_a_still(self, options: str, in_hand: int, in_the_still: Callable[[], None] = lambda: None,
                       declared: str = "--declared-delay-ms 5") -> float:
        """Of 11 s, from an encoder that always has so many pictures in hand. The files are sent.ts and take/cam.mp4.

        It gives the time of day of the first picture."""
        port = free_port()
        ingest = self.studio.shell(
            f"exec framealign ingest cam --from udp://127.0.0.1:{port} {declared} 2>{self.studio.log_file('cam')}")
        recorder = self.studio.shell("exec framealign record cam --to take")
        wait_until(lambda: self.cluster.status()["outputs"] and self.studio.log_of("cam"), "both are ready")
        began = time.time() + 3
        # They are the time of day, with a clock's jitter.
        stamps = f"settb=AVTB,setpts=PTS+{round(began * 1e6)}+200*random(0)"
        self.studio.shell(
            f"{SOURCE}:d=18,select=\"'not(between(n,90,419))'\"{'' if declared else f',{shlex.quote(stamps)}'} "
            f"{options} -copyts -enc_time_base:v 1:90000 {TS_MUXER} sent.ts").wait(PATIENCE)
        stream = (self.cluster.folder / "sent.ts").read_bytes()
        starts = [0, *[at for at in range(0, len(stream), 188) if stream.startswith(PICTURE_START, at)][1:]]
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for newest, (start, end) in enumerate(zip(starts, [*starts[1:], len(stream)]), in_hand):
                if newest == 90:
                    time.sleep(3)
                    in_the_still()
                time.sleep(max(began + (newest + (330 if newest >= 90 else 0)) / 30 + 0.005 - time.time(), 0))
                for at in range(start, end, 1316):
                    sender.sendto(stream[at:min(at + 1316, end)], ("127.0.0.1", port))
        for process in (ingest, recorder):
            time.sleep(1)
            process.terminate()
            process.wait(PATIENCE)
        return began

    def assert_recorded_in_place(self, stream: str) -> None:
        sent, recorded = (stamps_in(self.cluster.folder / file, stream) for file in ("sent.ts", "take/cam.mp4"))
        shifts = [saved - when for when, saved in zip(sent, recorded)]
        self.assertGreaterEqual(len(recorded), len(sent) - 1, self.studio.log_of("cam"))
        self.assertLess(max(shifts) - min(shifts), 0.5, self.studio.log_of("cam"))

    def restart_agent(self, stop: int = signal.SIGTERM) -> None:
        self.cluster.agent.send_signal(stop)
        self.cluster.agent.wait(PATIENCE)
        self.cluster.start(self.cluster.program, "agent", "--name", "stage")

    def test_b_frames_that_an_encoder_holds_through_a_still_are_recorded_in_place(self) -> None:
        self.record_a_still(B_FRAMES, in_hand=4, declared="")
        self.assert_recorded_in_place("v")

    def test_so_is_the_sound_that_a_muxer_holds(self) -> None:
        self.record_a_still(f"{NOISE} {X264}", in_hand=1)
        self.assert_recorded_in_place("a")

    def test_a_clip_after_a_crash_in_a_still_has_its_pictures(self) -> None:
        began = self.record_a_still(X264, in_hand=0, in_the_still=lambda: self.restart_agent(signal.SIGKILL))
        start, end = (datetime.fromtimestamp(began + seconds).strftime("%H:%M:%S.%f") for seconds in (15, 17))
        folder = self.cluster.folder / "clip"
        clipped = self.cluster.run("clip", "cam", "--start", start, "--end", end, "--to", str(folder))
        self.assertEqual(clipped.returncode, 0, clipped.stderr)
        self.assertGreaterEqual(len(stamps_in(folder / "cam.mp4", "v")), 59)

    def test_an_agent_that_restarts_in_a_still_costs_no_sound_or_picture(self) -> None:
        self.record_a_still(f"{NOISE} {B_FRAMES}", in_hand=4, in_the_still=self.restart_agent)
        parts = list(self.cluster.folder.glob("take/cam*.mp4"))
        recorded = sum(len(stamps_in(part, "a")) for part in parts)
        self.assertGreaterEqual(recorded, len(stamps_in(self.cluster.folder / "sent.ts", "a")) - 1)
        self.assert_recorded_in_place("v")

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
