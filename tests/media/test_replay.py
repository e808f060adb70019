"""`serve` and `clip` go back to a timecode that a recording's gaps.csv printed."""
import csv
import re
import shlex
import signal
import subprocess
import time
import unittest

import numpy

from cluster import PATIENCE, Cluster, wait_until
from studio import FFMPEG, FPS, TS_MUXER, Camera, Studio, free_port, raw_now
from switcher import TICKS_PER_FRAME, Decoder


def shifted(timecode: str, frames: int) -> str:
    hours, minutes, seconds, frame = map(int, timecode.split(":"))
    seconds, frame = divmod(((hours * 60 + minutes) * 60 + seconds) * FPS + frame + frames, FPS)
    return f"{time.strftime('%H:%M:%S', time.gmtime(seconds))}:{frame:02}"


class ReplayTest(unittest.TestCase):
    def test_sound_that_is_clipped_alone_counts_its_cameras_frames(self) -> None:
        cluster = self.enterContext(Cluster())
        Studio(cluster).shell(
            f"{shlex.join(FFMPEG)} -v error -f lavfi -i 'testsrc2=s=128x72:r=25,realtime[out0];sine=r=48000[out1]' "
            f"-c:v libx264 -tune zerolatency -g 25 -c:a mp2 -max_interleave_delta 1 {TS_MUXER} - | "
            "framealign ingest cam --declared-delay-ms 200 --fps 25")
        wait_until(lambda: cluster.run("clip", "cam.audio", "--last-s", "2", "--to", f"{cluster.folder}/{raw_now()}")
                   and any(cluster.folder.glob("*/*audio.mp4")), "its sound is saved")
        time.sleep(3)
        start, end = (time.strftime("%T", time.localtime(time.time() + offset)) for offset in (-1, 1))
        for place, (name, fraction) in enumerate([("cam", ".8"), ("cam.audio", ".8"), ("cam.audio", ":20")]):
            folder = cluster.folder / f"clip{place}"
            clipped = cluster.run("clip", name, "--start", start + fraction, "--end", end, "--to", str(folder))
            self.assertEqual(clipped.returncode, 0, clipped.stderr)
            file = folder / (name.replace(".", "%2E") + ".mp4")
            said = subprocess.run(["ffprobe", file], capture_output=True, text=True).stderr
            self.assertEqual(set(re.findall(r"\d\d:\d\d:\d\d:\d\d", said)), {start + ":20"}, said)
            self.assertEqual("timecode at 25 fps" in said, name != "cam")

    def test_a_hole_is_clipped_and_replayed_from_another_angle(self) -> None:
        cluster = self.enterContext(Cluster())
        studio = Studio(cluster, punctual=True)
        steady, broken = Camera("steady", audio=True), Camera("broken", "udp", b_frames=0)
        studio.roll([steady, broken])
        studio.wait_until_aligned(["steady", "broken"])
        recorder = studio.shell("exec framealign record broken --to recording")
        recording, index = studio.folder / "recording/broken.mp4", studio.folder / "recording/gaps.csv"
        wait_until(lambda: recording.exists() and recording.stat().st_size > 10000, "it records")
        studio.signal(studio.encoders["broken"], signal.SIGKILL)
        studio.encoders["broken"].wait()
        studio.start_encoder(broken)
        wait_until(lambda: index.exists() and ",hole," in index.read_text(), "the hole is listed")
        recorder.terminate()
        recorder.wait(PATIENCE)
        rows = csv.DictReader(index.read_text().splitlines())
        start = next(row["timecode"] for row in rows if row["reason"] == "hole")
        span = ["--start", start, "--end", shifted(start, FPS)]
        recorded = Decoder(studio, str(recording)).ended()
        missed = next(a.number + 1 for a, b in zip(recorded, recorded[1:]) if b.pts - a.pts > 1.5 * TICKS_PER_FRAME)

        clipped = cluster.run("clip", "steady", "--to", str(studio.folder / "clip"), *span)
        self.assertEqual(clipped.returncode, 0, clipped.stderr)
        clip = str(studio.folder / "clip/steady.mp4")
        self.assertIn(start, subprocess.run(["ffprobe", clip], capture_output=True, text=True).stderr)
        self.assertEqual(Decoder(studio, clip).ended()[0].number, missed)

        for speed, over_srt in ((0.5, True), (1, False), (4, False)):
            with self.subTest(speed=speed):
                to = f"srt://127.0.0.1:{free_port()}" if over_srt else "-"
                began = raw_now()
                serve = cluster.start(cluster.program, "serve", "steady", *span, "--speed", str(speed), "--to", to,
                                      stdout=subprocess.PIPE)
                assert serve.stdout
                decoder = Decoder(studio, f"{to}?connect_timeout=60000" if over_srt else to, serve.stdout.fileno())
                self.assertEqual(serve.wait(PATIENCE), 0)
                self.assertGreater(raw_now() - began, 1e9 / speed)
                pictures = decoder.ended()
                first, last = pictures[0].number, pictures[-1].number
                self.assertEqual([picture.number for picture in pictures], list(range(first, last + 1)))
                self.assertIn(missed - first, range(steady.gop + 1))
                self.assertIn(last - missed - FPS, range(-1, steady.b_frames + 1))
                steps = numpy.diff([picture.pts for picture in pictures]) * speed
                self.assertLess(numpy.abs(steps - TICKS_PER_FRAME).max(), 90)

        for reason, options in {"no pictures then": ["absent", *span], "need --start": ["steady", "--speed", "2"],
                                "no timecode": ["steady", "--start", start[:-2] + "60"],
                                "nor a timecode": ["steady", "--start", "noon"]}.items():
            self.assertIn(reason, cluster.run("serve", *options).stderr)

    def test_sound_that_ingest_refuses_holds_up_no_replay(self) -> None:
        cluster = self.enterContext(Cluster())
        studio = Studio(cluster)
        studio.shell("ffmpeg -v fatal -f lavfi -i 'testsrc2=s=128x72:r=30,realtime[out0];sine=r=48000[out1]' "
                     "-c:v libx264 -tune zerolatency -g 15 -c:a eac3 -max_interleave_delta 1 -muxdelay 0 -f mpegts "
                     "-flush_packets 1 - | framealign ingest cam --declared-delay-ms 200")
        wait_until(lambda: any(each["state"] == "on_air" for each in cluster.status()["cameras"]), "it is on air")

        def plays_promptly() -> bool:
            began = time.time()
            start, end = (time.strftime("%T", time.localtime(began - ago)) for ago in (8, 7))
            played = studio.shell(f"framealign serve cam --start {start} --end {end} >/dev/null 2>&1").wait(PATIENCE)
            return played == 0 and time.time() - began < 5
        wait_until(plays_promptly, "a replay takes less than its patience")


if __name__ == "__main__":
    unittest.main()
