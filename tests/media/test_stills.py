"""Clips and replays that start while a screen stands still."""
import shlex
import subprocess
import time
import unittest
from datetime import datetime
from pathlib import Path

from cluster import PATIENCE, Cluster, wait_until
from studio import FFMPEG, TS_MUXER, Studio

FPS = 30
BEFORE = 6 * FPS  # pictures, so the still ends with a keyframe


def pictures_in(file: Path) -> list[tuple[float, str]]:
    """The time and the hash of each."""
    listing = subprocess.check_output([*FFMPEG, "-v", "fatal", "-i", file, "-fps_mode", "passthrough", "-enc_time_base",
                                       "1:1000", "-f", "framemd5", "-"], text=True)
    rows = [line.split(",") for line in listing.splitlines() if not line.startswith("#")]
    return [(int(row[2]) / 1000, row[-1]) for row in rows]


class StillsTest(unittest.TestCase):
    def test_a_long_still_that_ends_with_a_keyframe_is_shown_from_any_moment_in_it(self) -> None:
        self.check_a_still(14)

    def test_a_short_still_is_shown_from_any_moment_in_it(self) -> None:
        self.check_a_still(7)

    def check_a_still(self, seconds: int) -> None:
        cluster = self.enterContext(Cluster())
        folder = cluster.folder
        sender = Studio(cluster).shell(
            f"{shlex.join(FFMPEG)} -v error -f lavfi -i testsrc2=s=64x36:r={FPS}:d={6 + seconds + 5},realtime,"
            f"select=\"'not(between(n,{BEFORE},{BEFORE + seconds * FPS - 1}))'\",settb=AVTB,setpts=RTCTIME -copyts "
            "-fps_mode passthrough -c:v libx264 -threads 1 -sc_threshold 0 -tune zerolatency -enc_time_base 1:90000 "
            f"-x264-params fps={FPS}:force-cfr=1 -g {FPS} {TS_MUXER} - | tee sent.ts | framealign ingest screen")
        wait_until(lambda: sender.poll() is not None, "the screen has moved again")
        sent = pictures_in(folder / "sent.ts")
        still, first_moving = sent[BEFORE - 1][1], sent[BEFORE][1]
        moved = self.time_of_day_of(folder / "sent.ts", BEFORE)

        def run(command: str, start: float, end: float, to: str) -> None:
            times = [datetime.fromtimestamp(moved + each).strftime("%H:%M:%S.%f") for each in (start, end)]
            done = Studio(cluster).shell(f"exec framealign {command} screen --start {times[0]} --end {times[1]} {to}")
            self.assertEqual(done.wait(PATIENCE), 0)

        run("clip", -4, 2, "--to across")
        across = pictures_in(folder / "across/screen.mp4")
        self.assertEqual([picture for _, picture in across[:2]], [still, first_moving])
        self.assertAlmostEqual(across[1][0] - across[0][0], 4, delta=1)
        run("clip", -4, -2, "--to within")
        self.assertEqual(pictures_in(folder / "within/screen.mp4"), [(0, still)])
        run("serve", -4, 2, ">replay.ts")
        replayed = [picture for _, picture in pictures_in(folder / "replay.ts")]
        self.assertEqual(replayed[:replayed.index(first_moving)][-1:], [still])

    @staticmethod
    def time_of_day_of(stream: Path, picture: int) -> float:
        stamps = subprocess.check_output(["ffprobe", "-v", "fatal", "-show_entries", "packet=pts", "-of",
                                          "default=nw=1:nk=1", stream]).split()
        now = time.time()
        return now - (int(now * 90000) - int(stamps[picture])) % 2**33 / 90000


if __name__ == "__main__":
    unittest.main()
