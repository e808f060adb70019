"""Stock ffmpeg decodes `framealign serve` into a mosaic."""
import subprocess
import time
import unittest
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy

from cluster import PATIENCE, Cluster, wait_until
from studio import (FFMPEG, FPS, NUMBER_BITS, Camera, Studio, free_port, number_reader, raw_now, read_numbers,
                    take_precedence)


def setUpModule() -> None:
    take_precedence()


class ServeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.studio = Studio(self.cluster, punctual=True)

    def go_on_air(self, cameras: Sequence[Camera]) -> str:
        self.studio.roll(cameras)
        self.studio.wait_until_aligned([camera.name for camera in cameras])
        return "framealign serve " + " ".join(camera.name for camera in cameras)

    def mosaic(self, before: str, source: str, tiles: int, pictures: int,
               midway: Callable[[], None] = lambda: None) -> Any:
        """Checks that the decoder saw no error, and that the pictures came evenly."""
        luma, times, log = (self.studio.folder / name for name in ("luma", "times", "log"))
        luma.write_bytes(b"")
        inputs = "".join(f"[0:p:{program + 1}:v]" for program in range(tiles))
        output = f"-fps_mode passthrough -enc_time_base 1:90000 -frames:v {pictures} -flush_packets 1"
        decoder = self.studio.shell(
            f"{before} ffmpeg -y -v error -filter_complex_threads 1 -threads 1 -analyzeduration 1500000 {source} "
            f"-filter_complex '{inputs}hstack={tiles},{number_reader(tiles)},split[a][b]' "
            f"-map '[a]' {output} -f rawvideo {luma} -map '[b]' {output} -f framecrc {times} 2>{log}")
        wait_until(lambda: luma.stat().st_size > 2 * FPS * tiles * NUMBER_BITS, "pictures come")
        midway()
        self.assertEqual(decoder.wait(PATIENCE), 0)
        self.assertEqual(log.read_text(), "")
        ticks = [int(line.split(",")[2]) for line in times.read_text().splitlines() if not line.startswith("#")]
        self.assertEqual(len(ticks), pictures)
        self.assertLess(numpy.abs(numpy.diff(ticks) - 90000 / FPS).max(), 90, numpy.diff(ticks))
        return read_numbers(luma.read_bytes(), tiles)

    def assert_equal_and_unbroken(self, numbers: Any) -> None:
        first = numbers[0, 0]
        self.assertEqual(numbers.tolist(), [[first + picture] * numbers.shape[1] for picture in range(len(numbers))])

    def test_eight_encoders_show_equal_numbers_while_a_node_is_killed(self) -> None:
        machines = [self.studio.add_machine(f"rack{ppm}", ppm) for ppm in (-200, -60, 90, 200)]
        encoders = [("pipe", "h264", 0, 0), ("udp", "h264", 50, 3), ("srt", "h264", 20, 2), ("rtp", "h264", 35, 1),
                    ("gstreamer", "h264", 10, 3), ("gstreamer", "h264", 45, 0), ("udp", "hevc", 8, 3),
                    ("pipe", "h264", 55, 3)]
        cameras = [Camera(f"cam-{index}", *encoder, gop=55 + index, machine=machines[index % 4], audio=index == 0)
                   for index, encoder in enumerate(encoders)]
        serve = self.go_on_air(cameras)
        conductor = self.cluster.nodes[self.cluster.status()["conductor"]]
        self.assert_equal_and_unbroken(self.mosaic(f"{serve} | tee served.ts |", "-i -", 8, 8 * FPS, conductor.kill))

        streams = subprocess.run(["ffprobe", "-v", "fatal", "-show_entries", "program=program_id:stream=codec_name",
                                  "-of", "csv=p=0", self.studio.folder / "served.ts"], capture_output=True, text=True)
        self.assertRegex(streams.stdout, r"^1,h264\s+aac\s+2,h264")

    def test_free_running_cameras_give_one_steady_mosaic_over_srt_and_udp(self) -> None:
        cameras = [Camera(f"cam-{index}", phase=phase) for index, phase in enumerate((0, 0, 0, 0.2, 0.45, 0.8))]
        serve = self.go_on_air(cameras)
        (self.studio.folder / "passphrase").write_text("a long passphrase\n")
        udp_port = free_port()
        srt, udp = f"srt://127.0.0.1:{free_port()}", f"udp://127.0.0.1:{udp_port}"
        self.studio.shell(f"exec {serve} --to {srt} --passphrase-file passphrase")
        time.sleep(2)
        over_srt = self.mosaic("", f"-passphrase 'a long passphrase' -connect_timeout {PATIENCE * 1000} "
                               f"-i {srt}?latency=40000", 6, 3 * FPS)
        await_reader = f"until grep -q ' 0100007F:{udp_port:04X} ' /proc/net/udp; do sleep 0.1; done"
        over_udp = self.mosaic(f"({await_reader}; exec {serve} --to {udp}) & trap 'kill $!' EXIT;",
                               f"-i '{udp}?localaddr=127.0.0.1'", 6, 3 * FPS)
        for numbers in (over_srt, over_udp):
            self.assertTrue((numpy.diff(numbers, axis=0) == 1).all())
            exposures = numbers[0] + [camera.phase for camera in cameras]
            self.assertLess(numpy.ptp(exposures), 1.06)

    def test_cameras_served_apart_start_at_a_picture_with_or_without_sound(self) -> None:
        cameras = [Camera("with-sound", audio=True, lookahead=20, gop=50), Camera("silent", "udp", b_frames=0, gop=37)]
        self.go_on_air(cameras)

        def read(name: str, start: int) -> tuple[float, float]:
            """In frames, against the exposure: when stock ffmpeg shows a picture if it plays from the stream's start,
            and the picture's own PTS."""
            time.sleep(start * 0.37)
            with subprocess.Popen([self.cluster.program, "serve", name], env=self.cluster.environment,
                                  stdout=subprocess.PIPE) as serve:
                assert serve.stdout
                stream = serve.stdout.read(188)
                while stream[-187:-185] != b"\x41\x00" and stream[-187:-185] != b"\x41\x01":
                    stream += serve.stdout.read(188)
                arrival = raw_now()
                stream += serve.stdout.read(188 * 400)
                serve.stdout.close()

            def first_picture(*options: str) -> bytes:
                return subprocess.run([*FFMPEG, "-v", "fatal", *options[1:], "-i", "-", "-vf", number_reader(),
                                       "-fps_mode", "passthrough", "-enc_time_base", "1:90000", "-frames:v", "1",
                                       "-map", "0" if options[0] == "framecrc" else "0:v", "-f", options[0], "-"],
                                      input=stream, stdout=subprocess.PIPE, check=True).stdout

            def pts(*options: str) -> float:
                rows = first_picture("framecrc", *options).decode().splitlines()
                return int(next(row for row in rows if row.startswith("0,")).split(",")[2]) * FPS / 90000

            number = int(read_numbers(first_picture("rawvideo"))[0, 0])
            self.assertEqual(pts(), 0)
            return (arrival - self.studio.exposure_ns(number)) * FPS / 1e9, pts("-copyts") - number

        with ThreadPoolExecutor(40) as pool:
            starts = [[pool.submit(read, camera.name, start) for camera in cameras] for start in range(20)]
        shown, stamped = numpy.abs([numpy.subtract(one.result(), other.result()) for one, other in starts]).T
        print(f"out of step by {max(shown) * 1000 / FPS:.1f} ms at worst when played from their arrival")
        self.assertLess(numpy.median(shown), 1)
        self.assertLess(max(stamped), 0.1)

    def test_bad_destinations_and_delays_are_refused(self) -> None:
        cases = {"needs --passphrase-file": ["--to", f"srt://0.0.0.0:{free_port()}"],
                 "the delay must be from 110": ["--to", f"srt://127.0.0.1:{free_port()}", "--delay-ms", "100"],
                 "not a named pipe": ["--to", str(self.cluster.settings)],
                 "not a udp, srt, rtp, rtsp or rtmp address": ["--to", "ftp://127.0.0.1:1"],
                 "named twice": ["cam"]}
        for reason, options in cases.items():
            with self.subTest(reason):
                result = self.cluster.run("serve", "cam", *options)
                self.assertEqual(result.returncode, 2)
                self.assertIn(reason, result.stderr)


if __name__ == "__main__":
    unittest.main()
