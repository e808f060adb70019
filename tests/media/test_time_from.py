"""Encoders that give their own capture times, beside an anchored camera, judged by the decoded pictures.

scripts/far-encoders runs this with the encoders in a network namespace of their own."""
import os
import shlex
import signal
import sys
import time
import unittest
from collections import defaultdict
from pathlib import Path

import clocked_encoders
import framealign
import numbered_loops
from cluster import LIBRARY_PYTHON, PATIENCE, Cluster, wait_until
from rtsp_camera import RtspCamera
from studio import FPS, Studio, free_port
from test_inputs import with_numbers

HERE = os.environ.get("INGEST_HOST", "127.0.0.1")
ELSEWHERE = shlex.split(os.environ.get("ENCODERS_PREFIX", ""))
SECONDS = int(os.environ.get("SECONDS_EACH", 3))
# The way, the loop, the delay, and how far the clock is ahead.
ENCODERS = {"pts": ("pts", "h264-b", 30, 0.8), "timecode": ("timecode", "hevc-b", 400, -0.8),
            "misb": ("misb", "h264", 700, -0.8), "rtcp": ("rtcp", "h264-b", 150, 0.8),
            "rtsp": ("rtcp", "h264", 60, 0), "other-zone": ("timecode", "hevc-b", 30, 3_600_000),
            "unread": ("misb", "h264", 30, 0)}
WELL_TIMED = ["pts", "timecode", "misb", "rtcp", "rtsp"]


class TimeFromTest(unittest.TestCase):
    def start_show(self, cluster: Cluster, studio: Studio) -> int:
        """Returns the encoders' process."""
        plans = []
        for name, (way, loop, delay_ms, ahead_ms) in ENCODERS.items():
            port = free_port()
            plans.append(f"{way}:{numbered_loops.make_loop(cluster.folder, loop)}:{port}:{delay_ms}:{ahead_ms}")
            address = f"{'rtp' if way == 'rtcp' else 'udp'}://{HERE}:{port}"
            if name == "rtsp":
                camera = RtspCamera([port], "v=0\nm=video 0 RTP/AVP 96\na=rtpmap:96 H264/90000\n", "a:b", HERE)
                self.addCleanup(camera.close)
                address = f"rtsp://a:b@{HERE}:{camera.port}/"
            options = "" if name == "unread" else f"--time-from {way} --clock-error-ms 1"
            studio.shell(f"exec framealign ingest {name} --from {address} --genlocked {options} "
                         f"2>{studio.log_file(name)}")
        # The exposures are 5 ms after their timecodes, which only the beat can tell.
        first_exposure = time.time_ns() // 10**9 * 10**9 - 10**9 + 5_000_000
        on_monotonic = first_exposure - min(-time.monotonic_ns() + time.time_ns() for _ in range(9))
        cluster.start(*LIBRARY_PYTHON, numbered_loops.__file__, studio.machine.socket, str(on_monotonic), "0",
                      f"local:{numbered_loops.make_loop(cluster.folder, 'h264')}:20:0")
        return cluster.start(*ELSEWHERE, sys.executable, Path(clocked_encoders.__file__), str(first_exposure), HERE,
                             *plans).pid

    def test_each_way_is_aligned_with_a_local_camera_and_stays_so_on_a_slower_path(self) -> None:
        cluster = self.enterContext(Cluster())
        studio = Studio(cluster)
        encoders = self.start_show(cluster, studio)
        studio.wait_until_aligned(WELL_TIMED)
        names = ["local", *WELL_TIMED]
        frames: dict[str, list[framealign.Frame]] = defaultdict(list)
        with framealign.Subscriber(names, settings=cluster.settings, complete=True, decode_order=True) as subscriber:
            for enough in (SECONDS * FPS, 2 * SECONDS * FPS):
                deadline = time.monotonic() + SECONDS + PATIENCE
                while len(frames["local"]) < enough:
                    self.assertLess(time.monotonic(), deadline)
                    for frame in group.to_decode if (group := subscriber.next(1)) else ():
                        frames[frame.camera].append(frame)
                os.kill(encoders, signal.SIGUSR1)

        shown = {name: {frame.instant_ns: number for number, frame in with_numbers(frames[name])} for name in names}
        instants = sorted(shown["local"])[FPS:-FPS // 4]
        for name in WELL_TIMED:
            self.assertEqual([shown[name].get(instant) for instant in instants],
                             [shown["local"][instant] for instant in instants], studio.log_of(name))
            self.assertEqual({frame.basis for frame in frames[name]}, {"declared"})
            print(f"{name}: {len(instants)} pictures match; bound {(frames[name][-1].bound_ns or 0) / 1e6:.2f} ms")

        wait_until(lambda: "another time zone" in studio.log_of("other-zone"), "the wrong zone is named")
        self.assertIn("a MISB time, which is not being used", studio.log_of("unread"))


if __name__ == "__main__":
    unittest.main()
