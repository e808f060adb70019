"""Pictures that pause, and sound that starts late, drifts or is withheld."""
import re
import shlex
import signal
import subprocess
import time
import unittest
from pathlib import Path

import numpy

from cluster import PATIENCE, Cluster, wait_until
from small_show import groups_in
from studio import FFMPEG, TS_MUXER, Camera, Studio, free_port, raw_now
from switcher import ROUTER_DELAY_NS, Decoder, Router

PICTURE_PES, SOUND_PES = b"\0\0\1\xe0", b"\0\0\1\xc0"


def packets(file: Path, kind: str) -> int:
    return subprocess.run(["ffprobe", "-v", "quiet", "-select_streams", kind, "-show_entries", "packet=size", "-of",
                           "flat", file], capture_output=True).stdout.count(b".size=")


class PausesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.studio = Studio(self.cluster)
        self.folder = self.cluster.folder

    def wait_until_live(self, camera: str) -> None:
        wait_until(lambda: any(group["frames"] for group in groups_in(
            self.cluster.run("watch", camera, "--json", "--for", "4").stdout)), f"{camera} is live")

    def test_a_long_still_picture_costs_no_frame(self) -> None:
        ingest = self.studio.shell(
            f"{shlex.join(FFMPEG)} -v error -re -f lavfi -i testsrc2=s=64x36:r=30:d=24 -re -f lavfi -i anoisesrc=d=24 "
            "-vf \"select='not(between(t,4.2,21))'\" -fps_mode passthrough -c:v libx264 -tune zerolatency -g 200 "
            f"-sc_threshold 0 -c:a aac -max_interleave_delta 100000 {TS_MUXER} - | tee sent.ts | "
            "framealign ingest screen --declared-delay-ms 50 --fps 30 --free-running 2>ingest.log")
        self.assertEqual(ingest.wait(24 + PATIENCE), 0)
        sent = self.folder / "sent.ts"
        saved = re.search(r"(\d+) of \1 frames are saved", (self.folder / "ingest.log").read_text())
        assert saved
        # Sound starts once the first picture is whole, which the second one shows.
        before_pictures = b"".join(sent.read_bytes().split(PICTURE_PES)[:2]).count(SOUND_PES)
        self.assertLessEqual(packets(sent, "v") + packets(sent, "a") - int(saved[1]), before_pictures)

    def test_a_long_still_with_no_sound_over_udp_costs_no_picture(self) -> None:
        source = f"udp://127.0.0.1:{free_port()}"
        self.studio.shell(f"exec framealign ingest screen --from {source} --declared-delay-ms 50 --fps 30 2>ingest.log")
        recorder = self.studio.shell("exec framealign record screen --to take")
        log = self.folder / "ingest.log"
        wait_until(lambda: log.exists() and "waiting for a keyframe" in log.read_text(), "it listens")
        wait_until(lambda: self.cluster.status()["outputs"], "the recorder has the time")
        encoder = self.studio.shell(
            f"exec {shlex.join(FFMPEG)} -v error -re -f lavfi -i testsrc2=s=64x36:r=30:d=18 "
            "-vf \"select='not(between(n,90,479))'\" -fps_mode passthrough -c:v libx264 -tune zerolatency -g 200 "
            f"-sc_threshold 0 {TS_MUXER} {source}")
        self.assertEqual(encoder.wait(18 + PATIENCE), 0)
        time.sleep(1)
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        self.assertEqual(packets(self.folder / "take/screen.mp4", "v"), 150)

    def test_sound_that_drifts_beside_a_picture_is_not_aligned(self) -> None:
        self.studio.roll([Camera("cam", audio=True, lookahead=0, b_frames=0,
                                 mistakes={"arealtime": "arealtime=speed=0.99"})])
        wait_until(lambda: "cam.audio: not aligned: the timestamps count samples" in self.studio.log_of("cam"),
                   "the drift is found")

    def test_a_replay_and_a_clip_get_sound_that_starts_later(self) -> None:
        wide, close = Camera("wide"), Camera("close", audio=True)
        self.studio.start_exposing([wide, close])
        for camera in (wide, close):
            self.studio.start_ingest(camera)
        self.studio.start_encoder(wide)
        self.studio.wait_until_aligned(["wide"])
        time.sleep(3)
        start, end = (time.strftime("%H:%M:%S", time.localtime(time.time() + offset)) for offset in (-2, 20))
        commands = [self.studio.shell(f"exec framealign {command} wide close --start {start} --end {end} {to}")
                    for command, to in (("serve", ">replay.ts"), ("clip", "--to clip"))]
        time.sleep(8)
        self.studio.start_encoder(close)
        for command in commands:
            self.assertEqual(command.wait(12 + PATIENCE), 0)
        self.assertGreater(packets(self.folder / "clip/close.mp4", "a"), 100)
        self.assertGreater((self.folder / "replay.ts").read_bytes().count(SOUND_PES), 100)

    def test_a_reader_gets_silence_for_sound_that_its_key_does_not_cover(self) -> None:
        self.studio.roll([Camera("stage", audio=True), Camera("crane", audio=True)])
        for name in ("stage", "crane"):
            wait_until(lambda: f"{name}.audio: assumed" in self.studio.log_of(name), f"{name} has sound")
        router = Router(self.studio, "--destination program=stage")
        key = self.cluster.run("key", "issue", "desk", "--role", "output", "--cameras", "stage,stage.audio,crane")
        self.studio.shell(f"exec {shlex.join(FFMPEG)} -v error -analyzeduration 300000 "
                          f"-i '{router.url('program', Path(key.stdout.strip()))}' -vn -flush_packets 1 -f s16le sound")
        sound, second = self.folder / "sound", 2 * 48000

        def last_two_seconds_after(seconds: int) -> numpy.ndarray:
            size = (sound.stat().st_size if sound.exists() else 0) + seconds * second
            wait_until(lambda: sound.exists() and sound.stat().st_size >= size, "sound comes")
            return numpy.abs(numpy.frombuffer(sound.read_bytes()[size - 2 * second:size], numpy.int16))

        self.assertGreater(last_two_seconds_after(3).max(), 2000)
        self.assertEqual(router.route("program", "crane").returncode, 0)
        self.assertEqual(last_two_seconds_after(5).max(), 0)

    def test_a_route_from_a_camera_that_never_came_starts_at_the_cut(self) -> None:
        self.studio.roll([Camera("crane", audio=True, gop=180)])
        self.studio.wait_until_aligned(["crane"])
        router = Router(self.studio, "--destination program=absent")
        decoder = Decoder(self.studio, router.url("program"))
        wait_until(lambda: "joined" in router.log.read_text(), "the reader joins")
        self.wait_until_live("crane")
        self.assertEqual(router.route("program", "crane").returncode, 0)
        returned = raw_now()
        decoder.wait_for(1)
        self.assertLess(self.studio.exposure_ns(decoder.pictures[0].number) + ROUTER_DELAY_NS, returned + 1e9)

    def test_a_reader_of_serve_plays_on_when_sound_changes_its_codec(self) -> None:
        camera = Camera("stage", audio=True, mistakes={"-c:a aac": "-c:a aac -ac 2"})  # and then to fewer channels
        self.studio.roll([camera])
        wait_until(lambda: "stage.audio: assumed" in self.studio.log_of("stage"), "it has sound")
        reader = self.studio.shell(
            "framealign serve stage | tee served.ts | gst-launch-1.0 -q fdsrc ! tsdemux name=d "
            "d. ! queue ! h264parse ! fakesink d. ! queue ! aacparse ! filesink location=heard buffer-mode=unbuffered")
        served, heard = self.folder / "served.ts", self.folder / "heard"

        def wait_until_it_plays() -> None:
            for _ in range(10):
                size = heard.stat().st_size if heard.exists() else 0
                wait_until(lambda: reader.poll() is not None or heard.exists() and heard.stat().st_size > size, "sound")
                self.assertIsNone(reader.poll())

        wait_until_it_plays()
        for codec, start_of_frame in (("mp2", b"\x47\x49\x01"), ("ac3", b"\0\0\1\xbd")):
            self.studio.signal(self.studio.encoders["stage"], signal.SIGKILL)
            self.studio.encoders["stage"].wait()
            camera.mistakes = {"-c:a aac": f"-c:a {codec}"}
            self.studio.start_encoder(camera)
            wait_until(lambda: reader.poll() is not None or served.read_bytes().count(start_of_frame) > 50, codec)
            wait_until_it_plays()

    def test_a_route_to_another_codec_of_sound_gives_silence_to_old_readers_only(self) -> None:
        self.studio.roll([Camera("stage", audio=True), Camera("crane", audio=True, mistakes={"-c:a aac": "-c:a mp2"})])
        for name in ("stage", "crane"):
            wait_until(lambda: f"{name}.audio: assumed" in self.studio.log_of(name), f"{name} has sound")
        router = Router(self.studio, "--destination program=stage")

        def read(name: str) -> Path:
            self.studio.shell(f"exec {shlex.join(FFMPEG)} -v error -analyzeduration 300000 "
                              f"-i '{router.url('program')}' -vn -flush_packets 1 -f s16le {name}")
            wait_until((self.folder / name).exists, "it reads")
            return self.folder / name

        def loudest_soon(sound: Path) -> int:
            size = sound.stat().st_size + 8 * 48000
            wait_until(lambda: sound.stat().st_size >= size, "sound comes")
            return int(numpy.abs(numpy.frombuffer(sound.read_bytes()[size - 4 * 48000:size], numpy.int16)).max())

        old = read("old")
        self.wait_until_live("crane")
        self.assertEqual(router.route("program", "crane").returncode, 0)
        self.assertEqual(loudest_soon(old), 0)
        self.assertGreater(loudest_soon(read("new")), 2000)


if __name__ == "__main__":
    unittest.main()
