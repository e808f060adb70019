"""Stock ffmpeg reads from `framealign router`."""
import re
import shlex
import signal
import subprocess
import unittest
from contextlib import ExitStack
from pathlib import Path

from cluster import PATIENCE, Cluster, wait_until
from studio import FFMPEG, FPS, TS_MUXER, Camera, Studio, free_port, take_precedence
from switcher import ROUTER_DELAY_NS, TICKS_PER_FRAME, Decoder, Router, marked


def setUpModule() -> None:
    take_precedence()


class RouterTest(unittest.TestCase):
    cluster: Cluster
    studio: Studio
    cameras: dict[str, Camera]
    marks: dict[str, int]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster())
        cls.studio = Studio(cls.cluster, punctual=True)
        cameras = [Camera("red-1", audio=True, gop=30), Camera("red-2", "udp", b_frames=0, gop=23, audio=True),
                   Camera("blue-1", b_frames=2, gop=37), Camera("hevc-1", codec="hevc"),
                   Camera("hevc-2", codec="hevc", gop=22)]
        cls.cameras = {camera.name: camera for camera in cameras}
        cls.marks = {name: mark for mark, name in enumerate(cls.cameras, 1)}
        for name, camera in cls.cameras.items():
            camera.mistakes = marked(cls.marks[name], "256:160" if name == "blue-1" else "iw:ih")
        cls.studio.roll(cameras)
        cls.studio.wait_until_aligned(list(cls.cameras))

    def setUp(self) -> None:
        """What a test starts ends with it."""
        (self.studio.folder / "routes").unlink(missing_ok=True)
        self.addCleanup(setattr, self.cluster, "cleanup", self.cluster.cleanup)
        self.cluster.cleanup = self.enterContext(ExitStack())

    def issue(self, name: str, *options: str) -> Path:
        return Path(self.cluster.run("key", "issue", name, *options).stdout.strip())

    def assert_unbroken(self, decoder: Decoder, stamps: dict[int, int]) -> None:
        """Every exposure comes in turn, with the PTS that it has at other readers. A cut may leave out the old
        camera's last B-frames."""
        self.assertEqual(decoder.log.read_text(), "")
        b_frames = {self.marks[name]: camera.b_frames for name, camera in self.cameras.items()}
        pictures = decoder.stamped()
        for last, picture in zip(pictures, pictures[1:]):
            step = picture.number - last.number
            self.assertIn(step - 1, range(1 if picture.mark == last.mark else 1 + b_frames[last.mark]))
            self.assertAlmostEqual(picture.pts - last.pts, step * TICKS_PER_FRAME, delta=90)
            self.assertEqual(stamps.setdefault(picture.number, picture.pts), picture.pts)

    def assert_routes_promptly(self, router: Router, destination: str, camera: str, decoder: Decoder) -> None:
        first, start = router.time_route(destination, camera, self.marks[camera], decoder)
        waited = (self.studio.exposure_ns(first.number) + ROUTER_DELAY_NS - start) / 1e9
        self.assertLess(waited, self.cameras[camera].gop / FPS + 0.1)

    def test_readers_stay_on_one_exposure_through_routes_and_a_power_loss(self) -> None:
        router = Router(self.studio, "--destination program=red-1 --destination other=hevc-1")
        names = ["program", "other", "red-1", "red-1", "red-2", "red-1"]
        program, other, *steady, stalled = decoders = [Decoder(self.studio, router.url(name)) for name in names]
        for decoder in decoders:
            decoder.wait_for(FPS)
        stalled.process.send_signal(signal.SIGSTOP)
        self.studio.shell(f"exec ffmpeg -v error -analyzeduration 300000 -i '{router.url('program')}' -map 0:a "
                          "-enc_time_base 1:48000 -flush_packets 1 -f framecrc sound 2>sound.log")
        conductor = self.cluster.nodes[self.cluster.status()["conductor"]]
        self.addCleanup(conductor.send_signal, signal.SIGCONT)
        conductor.send_signal(signal.SIGSTOP)  # it closes nothing
        program.wait_for(3 * FPS)
        for camera in ("red-2", "blue-1", "red-1", "blue-1", "red-2"):
            self.assert_routes_promptly(router, "program", camera, program)
        for camera in ("hevc-2", "hevc-1"):
            self.assert_routes_promptly(router, "other", camera, other)
        self.assertIn("another codec", router.route("program", "hevc-1").stderr)
        program.wait_for(FPS)

        stamps: dict[int, int] = {}
        for decoder in (*steady, program, other):
            self.assert_unbroken(decoder, stamps)
            self.assertIsNone(decoder.process.poll())
        self.assertEqual([{picture.mark for picture in decoder.pictures} for decoder in steady], [{1}, {1}, {2}])
        rows = (self.studio.folder / "sound").read_text().split("\n")[:-1]
        samples = [int(row.split(",")[2]) for row in rows if not row.startswith("#")]
        self.assertEqual((self.studio.folder / "sound.log").read_text(), "")
        self.assertGreater(samples[-1] - samples[0], 3 * 48000)
        self.assertLess(max(after - before for before, after in zip(samples, samples[1:])), 2 * 1024 + 100)
        wait_until(lambda: "fell silent" in router.log.read_text(), "the stalled reader is dropped")

    def test_a_reader_gets_only_what_its_key_covers(self) -> None:
        router = Router(self.studio, "'red-*' 'blue-*' --destination red-monitor=red-1")
        coach = self.issue("coach", "--role", "output", "--cameras", "red-*")
        mute = self.issue("mute", "--role", "output", "--cameras", "red-1")
        url = router.url("red-1", coach)
        unsealed = re.sub("passphrase=[^&]*", "enforced_encryption=0", url)
        strangers = [router.url("blue-1", coach), router.url("hevc-1"), unsealed, f"srt://{router.at}?streamid=red-1",
                     url.replace("passphrase=", "enforced_encryption=0&passphrase=x"),
                     url.partition("streamid")[0] + "streamid" + router.url("blue-1").partition("streamid")[2]]
        for stranger in strangers:
            self.assertEqual(Decoder(self.studio, stranger).ended(), [])
        self.assertNotIn("has joined", router.log.read_text())
        for key, kinds in ((coach, {"video", "audio"}), (mute, {"video"})):
            probed = subprocess.run(["ffprobe", "-v", "error", "-analyzeduration", "300000", "-show_entries",
                                     "stream=codec_type", "-of", "csv=p=0", router.url("red-1", key)],
                                    capture_output=True, text=True, timeout=PATIENCE)
            self.assertEqual(set(probed.stdout.split()), kinds)

        monitor, camera, director = (Decoder(self.studio, url) for url in (
            router.url("red-monitor", coach), url, router.url("red-monitor")))
        for decoder in (monitor, camera, director):
            decoder.wait_for(1)
        viewer = self.issue("onlooker", "--role", "viewer")
        for key, target in ((coach, "blue-1"), (mute, "red-1"), (viewer, "red-2")):
            self.assertIn("does not cover", router.route("red-monitor", target, "--key", str(key)).stderr)
        self.assertEqual(router.route("red-monitor", "red-2", "--key", str(coach)).returncode, 0)
        monitor.wait_for(FPS // 2)
        router.time_route("red-monitor", "blue-1", self.marks["blue-1"], director)
        self.assertEqual({picture.mark for picture in monitor.ended()}, {1, 2})

        self.assertEqual(self.cluster.run("key", "revoke", "coach").returncode, 0)
        camera.ended()
        self.assertEqual(Decoder(self.studio, url).ended(), [])
        self.assertIn("revoked", router.route("red-monitor", "red-1", "--key", str(coach)).stderr)
        director.wait_for(1)

    def test_a_new_first_camera_overrules_a_route_on_a_reload_and_on_a_restart(self) -> None:
        router = Router(self.studio, "--destination program=red-1")
        self.assertEqual(router.route("program", "blue-1").returncode, 0)
        for first_camera in ("red-2", "red-1"):
            router.process.terminate()
            router.process.wait()
            router.options = f"--destination program={first_camera}"
            router.start()
            self.assertEqual(router.route().stdout, f"program shows {first_camera}\n")
        router.process.terminate()
        router.process.wait()

        def write_show(program: str, more: str = "") -> None:
            (self.studio.folder / "show.toml").write_text(
                f'[[output]]\nname = "r"\nmachine = "truck"\nrun = "router"\nlisten = "{router.at}"\n'
                f'routes = "routes"\ndestination = {{ {more}program = "{program}", preview = "red-1" }}\n')

        write_show("red-1")
        self.addCleanup((self.studio.folder / "show.toml").unlink)
        gateway = self.studio.shell(f"exec framealign gateway --name truck --listen unix:{self.studio.folder}/g")
        wait_until(lambda: router.route("preview", "red-2").returncode == 0, "the gateway's router answers")
        decoder = Decoder(self.studio, router.url("program"))
        decoder.wait_for(1)
        write_show("blue-1")
        gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: decoder.pictures[-1].mark == self.marks["blue-1"], "the reader has the new camera")
        self.assertEqual(router.route().stdout, "preview shows red-2\nprogram shows blue-1\n")
        self.assert_unbroken(decoder, {})

        # A route that is refused leaves a cut waiting for its camera.
        write_show("red-3", 'spare = "red-1", ')
        gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: "spare" in router.route().stdout, "it has reloaded")
        self.assertIn("no live picture", router.route("program", "typo").stderr)
        self.studio.shell(f"{shlex.join(FFMPEG)} -v error -re -f lavfi -i testsrc2=s=128x72:r={FPS} -c:v libx264 "
                          f"-tune zerolatency -g 30 {TS_MUXER} - | "
                          "framealign ingest red-3 --declared-delay-ms 50 --free-running")
        wait_until(lambda: "program shows red-3" in router.route().stdout, "the cut is made")

    def test_routes_survive_a_crash_and_bad_ones_change_nothing(self) -> None:
        router = Router(self.studio, "--destination program=red-1")
        self.assertEqual(router.route("program", "blue-1").returncode, 0)
        for reason, route in {"not a destination": ("red-1", "red-2"), "no live picture": ("program", "red-9")}.items():
            refused = router.route(*route)
            self.assertEqual(refused.returncode, 1)
            self.assertIn(reason, refused.stderr)
        output_key = str(self.issue("plain", "--role", "output"))
        for reason, options in {"in use": ["--listen", router.at], "a node's key": ["--key", output_key],
                                "its first camera": ["--destination", "program"],
                                "not among": ["red-*", "--destination", "program=blue-1"],
                                "not a file of routes": ["--listen", f"127.0.0.1:{free_port()}", "--routes",
                                                         str(self.cluster.settings)]}.items():
            self.assertIn(reason, self.cluster.run("router", *options).stderr)
        router.process.kill()
        router.process.wait()
        router.start()
        self.assertEqual(router.route().stdout, "program shows blue-1\n")
        decoder = Decoder(self.studio, router.url("program"))
        decoder.wait_for(1)
        self.assertEqual(decoder.pictures[0].mark, self.marks["blue-1"])


if __name__ == "__main__":
    unittest.main()
