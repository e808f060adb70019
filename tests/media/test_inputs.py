"""Stock ffmpeg and GStreamer into `framealign ingest`."""
import hashlib
import json
import shlex
import signal
import subprocess
import time
import unittest
from collections import defaultdict
from collections.abc import Sequence

import numpy

import framealign
from cluster import PATIENCE, Cluster, wait_until
from studio import (BEEPS, FFMPEG, FPS, KEEP_STAMPS, RTPBIN, TS_MUXER, WALL_CLOCK_INPUT, Camera, Machine, Studio,
                    free_port, number_reader, read_numbers, shifted_clocks)

Frames = dict[int, framealign.Frame]  # by the number in the picture
TS_WRAP_S = 2**33 / 90000


def with_numbers(frames: list[framealign.Frame]) -> list[tuple[int, framealign.Frame]]:
    """Takes decodable frames in decode order."""
    codec = "hevc" if frames[0].format.to_bytes(4, "little") == b"HEVC" else "h264"
    luma = subprocess.run([*FFMPEG, "-v", "fatal", "-f", codec, "-i", "-", "-vf", number_reader(), "-fps_mode",
                           "passthrough", "-f", "rawvideo", "-"], input=b"".join(frame.data for frame in frames),
                          stdout=subprocess.PIPE, check=True).stdout
    shown = sorted(frames, key=lambda frame: (frame.run, frame.seq))
    return list(zip(read_numbers(luma)[:, 0].tolist(), shown, strict=True))


def numbered(frames: list[framealign.Frame]) -> Frames:
    return dict(with_numbers(frames))


class InputTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.studio = Studio(self.cluster)

    def watch(self, names: Sequence[str], seconds: float, rewind: float = 0) -> dict[str, list[framealign.Frame]]:
        """Each camera's aligned frames, in decode order."""
        frames = defaultdict(list)
        deadline = time.monotonic() + seconds + PATIENCE
        with framealign.Subscriber(names, settings=self.cluster.settings, complete=True, decode_order=True,
                                   rewind=rewind) as subscriber:
            instants: list[int] = []
            while not instants or instants[-1] - instants[0] < seconds * 1e9:
                self.assertLess(time.monotonic(), deadline)
                if group := subscriber.next(1):
                    instants.append(group.instant_ns)
                    for frame in group.to_decode:
                        frames[frame.camera].append(frame)
        return frames

    def true_captures(self, last: int) -> dict[int, int]:
        """The cluster time of each exposure, by way of a camera whose anchors are exact."""
        with framealign.Publisher(settings=self.cluster.settings) as publisher:
            reference = publisher.open_camera("reference", FPS, ticks_per_second=10**9)
            for number in range(last + 1):
                exposure = self.studio.exposure_ns(number)
                reference.anchor(exposure, exposure)
                reference.send(number.to_bytes(4, "little"), exposure, key=True)
            self.assertTrue(publisher.finish(PATIENCE))
        rewind = self.studio.number_now() / FPS
        frames = self.watch(["reference"], last / FPS, rewind)["reference"]
        return {int.from_bytes(frame.data, "little"): frame.capture_ns for frame in frames}

    def errors_ms(self, cameras: Sequence[Camera], frames: dict[str, list[framealign.Frame]]) -> list[dict[int, float]]:
        truth = self.true_captures(self.studio.number_now())
        return [{number: (frame.capture_ns - truth[number]) / 1e6 - camera.phase * 1000 / FPS
                 for number, frame in numbered(frames[camera.name]).items() if number in truth} for camera in cameras]

    def test_four_encoders_through_two_agents_leave_in_one_group_byte_for_byte(self) -> None:
        machines = [self.studio.add_machine("fast", 200), self.studio.add_machine("slow", -200)]
        cameras = [Camera(f"cam-{index}", lookahead=lookahead, b_frames=b_frames, gop=60, machine=machines[index % 2])
                   for index, (lookahead, b_frames) in enumerate([(5, 1), (20, 2), (40, 3), (55, 3)])]
        names = [camera.name for camera in cameras]
        self.studio.roll(cameras)
        self.studio.wait_until_aligned(names)
        frames = self.watch(names, 5)

        by_number = [numbered(frames[name]) for name in names]
        for number in range(max(min(shown) for shown in by_number), min(max(shown) for shown in by_number) - 4):
            self.assertEqual(len({camera[number].instant_ns for camera in by_number}), 1, number)
        for camera, shown in zip(cameras, by_number):
            self.assertGreater(len(shown), 3 * FPS)
            self.assertNotEqual(frames[camera.name], list(shown.values()), "no frame was reordered")
            probe = subprocess.run(["ffprobe", "-v", "fatal", "-show_entries", "packet=data_hash", "-show_data_hash",
                                    "md5", "-of", "json", self.studio.folder / f"{camera.stream_port}.ts"],
                                   stdout=subprocess.PIPE, check=True)
            sent = [packet["data_hash"].removeprefix("MD5:") for packet in json.loads(probe.stdout)["packets"]]
            received = [hashlib.md5(frame.data).hexdigest() for frame in frames[camera.name]]
            self.assertEqual(received, sent[sent.index(received[0]):][:len(received)])

    def test_every_input_recovers_capture_time_within_a_millisecond(self) -> None:
        inputs = [(via, "h264") for via in ("pipe", "udp", "srt", "rtp", "gstreamer")]
        inputs += [(via, "hevc") for via in ("udp", "rtp", "gstreamer")]
        cameras = [Camera(f"{via}-{codec}", via, codec, lookahead=20, phase=index / len(inputs))
                   for index, (via, codec) in enumerate(inputs)]
        names = [camera.name for camera in cameras]
        self.studio.roll(cameras)
        self.studio.wait_until_aligned(names)
        for name, errors in zip(names, self.errors_ms(cameras, self.watch(names, 6))):
            median, p99, worst = numpy.percentile(numpy.abs(list(errors.values())), [50, 99, 100])
            print(f"{name}: {len(errors)} frames, error median {median:.2f}, p99 {p99:.2f}, worst {worst:.2f} ms")
            with self.subTest(name):
                self.assertGreater(len(errors), 4 * FPS)
                self.assertLess(p99, 1)

    def test_a_declared_delay_is_met_from_the_first_frame_whatever_the_transport_holds(self) -> None:
        unstamped = {WALL_CLOCK_INPUT: f"-framerate {FPS}", KEEP_STAMPS: ""}
        inputs: dict[str, tuple[str, dict[str, str]]]
        inputs = {"rtsp": ("rtsp", unstamped), "rtmp": ("rtmp", unstamped), "stamped": ("udp", {}),
                  "no-lengths": ("udp", {**unstamped, "-omit_video_pes_length 0": ""})}
        inputs |= {f"srt-{ms}": ("srt", {**unstamped, "latency=40000": f"latency={ms}000"}) for ms in (40, 120, 500)}
        cameras = [Camera(name, via, lookahead=6, b_frames=0, phase=index / len(inputs), mistakes=mistakes,
                          ingest_options=f"--declared-delay-ms {6 * 1000 / FPS + 1} --free-running")
                   for index, (name, (via, mistakes)) in enumerate(inputs.items())]
        self.studio.roll(cameras)
        self.studio.wait_until_aligned(list(inputs))
        rewind = self.studio.number_now() / FPS
        for name, errors in zip(inputs, self.errors_ms(cameras, self.watch(list(inputs), rewind + 5, rewind))):
            sizes = numpy.abs(list(errors.values()))
            print(f"{name}: {len(errors)} frames, error median {numpy.median(sizes):.2f}, worst {max(sizes):.2f} ms")
            with self.subTest(name):
                self.assertGreater(len(errors), 4 * FPS)
                self.assertLess(max(sizes), 4)

    def test_wrong_defaults_are_refused_with_their_cause(self) -> None:
        plain = {WALL_CLOCK_INPUT: f"-framerate {FPS}", KEEP_STAMPS: ""}
        cases: list[tuple[str, int, dict[str, str], str]] = [
            ("pipe", 6, {**plain, "-mpegts_copyts 1 -muxdelay 0": ""}, "-muxdelay 0"),
            ("pipe", 6, plain, "not this machine's time of day"),
            ("pipe", 6, {"-mpegts_copyts 1 -muxdelay 0": ""}, "-muxdelay 0"),
            ("pipe", 100, {"-mpegts_copyts 1 -muxdelay 0": ""}, "-muxdelay 0"),
            ("pipe", 20, {"-mpegts_copyts 1 -muxdelay 0": "-muxdelay 0.1"}, "-muxdelay 0"),
            ("udp", 6, {"-mpegts_copyts 1 -muxdelay 0": "-muxdelay 0.005"}, "-muxdelay 0"),
            ("rtp", 20, {**plain, "-s 128x72": "-r 60000/1001 -s 128x72", "-start_time_realtime 1": ""},
             "whole number of frames"),
            ("rtmp", 6, plain, "--declared-delay-ms"),
            ("rtsp", 6, {}, "--declared-delay-ms"),
            ("pipe", 6, {"-framerate 90000": f"-framerate {FPS}"}, "whole number of frames"),
            ("pipe", 6, {"-enc_time_base 1:90000": f"-enc_time_base 1:{FPS}"}, "whole number of frames"),
            ("rtp", 20, {**plain, "-start_time_realtime 1": ""}, "whole number of frames"),
            ("rtp", 6, {"-start_time_realtime 1": ""}, "not this machine's time of day"),
            ("rtp", 6, {"-f rtp": "-rtpflags skip_rtcp -f rtp"}, "no RTCP sender reports"),
            ("gstreamer", 20, {RTPBIN: "", " sync=false async=false r.send_rtcp": " r.send_rtcp"},
             "rtcp-sync-send-time"),
        ]
        cameras = [Camera(f"cam-{index}", via, lookahead=lookahead, gop=max(lookahead, 30), mistakes=mistakes)
                   for index, (via, lookahead, mistakes, _) in enumerate(cases)]
        self.studio.roll(cameras)
        for camera, (*_, cause) in zip(cameras, cases):
            with self.subTest(camera.mistakes):
                def reason() -> str:
                    return self.studio.log_of(camera.name).partition("this encoder command")[0]
                wait_until(lambda: "not aligned" in reason(), "it is refused")
                self.assertIn(cause, reason())
        rewind = self.studio.number_now() / FPS
        self.assertEqual(list(self.watch([camera.name for camera in cameras], rewind + 1, rewind)), [])

    def test_a_stream_from_beyond_loopback_is_unanchored(self) -> None:
        port = free_port()
        self.studio.shell(f"exec framealign ingest far --from udp://0.0.0.0:{port} 2>{self.studio.log_file('far')}")
        printed = self.cluster.run("ingest", "far", "--from", f"udp://127.0.0.1:{port}", "--print-command", "ffmpeg")
        self.studio.shell(printed.stdout.replace("ffmpeg", "ffmpeg -v fatal").replace("640x360", "128x72"))
        wait_until(lambda: "another host" in self.studio.log_of("far"), "it is refused")
        self.assertNotIn(": aligned", self.studio.log_of("far"))

    def test_printed_commands_give_aligned_cameras(self) -> None:
        (self.studio.folder / "passphrase").write_bytes(b"a long passphrase\r\n")
        secret = ["--passphrase-file", str(self.studio.folder / "passphrase")]
        cases = {"ffmpeg": ["--from", f"srt://127.0.0.1:{free_port()}", *secret],
                 "gstreamer": ["--from", f"rtp://127.0.0.1:{free_port()}", "--fps", "60000/1001"]}
        for tool, options in cases.items():
            self.studio.shell(f"exec framealign ingest {tool} {shlex.join(options)} 2>{self.studio.log_file(tool)}")
            wait_until(lambda: self.studio.log_of(tool), "it listens")
            command = self.cluster.run("ingest", tool, *options, "--print-command", tool).stdout
            small = command.replace("640x360", "128x72").replace("width=640,height=360", "width=128,height=72")
            self.studio.shell(f"exec &>/dev/null; {small}", {"PASSPHRASE": "a long passphrase"})
        self.studio.wait_until_aligned(list(cases))

    def test_a_called_encoder_sound_alone_and_a_camera_that_skips_frames_are_aligned(self) -> None:
        # A late stamp beside a skipped frame is rightly doubted, which costs the rest of its GOP.
        self.studio.punctual = True
        sources = {name: f"{scheme}://127.0.0.1:{free_port()}"
                   for name, scheme in (("called", "srt"), ("commentary", "udp"), ("skips", "udp"), ("ntsc", "rtp"))}
        for name, source in sources.items():
            options = [name, "--from", source, *(["--srt-call"] if name == "called" else [])]
            self.studio.shell(f"exec framealign ingest {shlex.join(options)} 2>{self.studio.log_file(name)}")
            wait_until(lambda: self.studio.log_of(name), "it has started")
            rate = "60000/1001" if name == "ntsc" else "25"
            command = self.cluster.run("ingest", *options, "--fps", rate, "--print-command", "ffmpeg").stdout
            if name == "commentary":
                command = f"ffmpeg {BEEPS} -copyts {TS_MUXER} {source}"
            if name == "skips":
                command = command.replace(",realtime", r",select='gt(random(0)\,0.3)',realtime")
            self.studio.shell(f"exec &>/dev/null; {self.studio.in_real_time(command.replace('640x360', '128x72'))}")
        self.studio.wait_until_aligned(list(sources))
        self.assertIn("aligned at 25 fps", self.studio.log_of("skips"))
        self.assertIn("aligned at 59.94 fps", self.studio.log_of("ntsc"))
        frames = self.watch(["called", "commentary.audio", "skips"], 5)
        for name, rate_hz in (("called", 25), ("commentary.audio", 46), ("skips", 14)):
            self.assertGreater(len(frames[name]), 4 * rate_hz, name)

    def test_restarts_wraps_and_steps_heal_and_a_delay_or_offset_can_be_declared(self) -> None:
        event = time.time() + 7

        def machine(**settings: float) -> Machine:
            return Machine(self.studio.machine.socket, shifted_clocks(wall_step_at_s=event, **settings))

        unstamped = {WALL_CLOCK_INPUT: f"-framerate {FPS}", KEEP_STAMPS: ""}
        cameras = [Camera("wraps", "udp", machine=machine(wall_shift_s=TS_WRAP_S - event % TS_WRAP_S)),
                   Camera("steps-back", "udp", machine=machine(wall_step_s=-0.5)),
                   Camera("steps-ahead", "rtp", machine=machine(wall_step_s=3600)),
                   Camera("restarts", "pipe"), Camera("restarts-srt", "srt"), Camera("restarts-rtp", "rtp"),
                   Camera("offset", "udp", ingest_options="--offset-ms 25"),
                   Camera("declared", "udp", lookahead=12, b_frames=0, mistakes=unstamped,
                          ingest_options=f"--declared-delay-ms {12 * 1000 / FPS + 1}")]
        for index, camera in enumerate(cameras):
            camera.phase = index / len(cameras)
        self.studio.roll(cameras)
        time.sleep(max(event - time.time(), 0))
        at_event = self.studio.number_now()
        for camera in cameras:
            if camera.name.startswith("restarts"):
                self.studio.signal(self.studio.encoders[camera.name], signal.SIGKILL)
                self.studio.encoders[camera.name].wait()
                camera.b_frames, camera.lookahead = 1, 15
                self.studio.start_encoder(camera)
        time.sleep(1)
        self.studio.wait_until_aligned([camera.name for camera in cameras])
        frames = self.watch([camera.name for camera in cameras], (self.studio.number_now() - at_event) / FPS + 10,
                            (self.studio.number_now() - at_event) / FPS + 2)

        for camera, errors in zip(cameras, self.errors_ms(cameras, frames)):
            with self.subTest(camera.name):
                expected = -25 if camera.name == "offset" else 0
                self.assertLess(max(abs(error - expected) for error in errors.values()), 4)
                self.assertLess(min(errors), at_event)
                healed = at_event + (7 * FPS if camera.name.startswith(("restarts", "steps")) else -FPS // 2)
                self.assertLessEqual(set(range(healed, at_event + 7 * FPS + FPS // 2)), set(errors))


if __name__ == "__main__":
    unittest.main()
