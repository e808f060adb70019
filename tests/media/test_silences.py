"""Pictures that stand still with no sound, and streams that fall silent for other reasons."""
import re
import shlex
import signal
import socket
import subprocess
import time
import unittest
from contextlib import closing
from datetime import datetime
from pathlib import Path

from cluster import PATIENCE, Cluster, wait_until
from rtsp_camera import RtspCamera
from small_show import groups_in
from studio import FFMPEG, TS_MUXER, Studio, free_port

SOURCE = f"{shlex.join(FFMPEG)} -v error -f lavfi -i testsrc2=s=64x36:r=30"
RTSP_DESCRIPTION = "v=0\nm=video 0 RTP/AVP 96\na=rtpmap:96 H264/90000\n"
X264 = "-fps_mode passthrough -c:v libx264 -threads 1 -sc_threshold 0"


def decoded(file: Path) -> list[str]:
    listing = subprocess.check_output([*FFMPEG, "-v", "fatal", "-i", file, "-fps_mode", "passthrough", "-f", "framemd5",
                                       "-"], text=True)
    return [line.split()[-1] for line in listing.splitlines() if not line.startswith("#")]


class SilencesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.studio = Studio(self.cluster)
        self.folder = self.cluster.folder

    def log_of(self, name: str) -> str:
        log = self.folder / f"{name}.log"
        return log.read_text() if log.exists() else ""

    def ingest(self, name: str, source: str, options: str = "") -> "subprocess.Popen[bytes]":
        ingest = self.studio.shell(
            f"exec framealign ingest {name} --from {source} --declared-delay-ms 50 {options} 2>{name}.log")
        wait_until(lambda: "waiting for a keyframe" in self.log_of(name), f"{name} is awaited")
        return ingest

    def tape(self, name: str, options: str) -> list[bytes]:
        """Each picture's packets, in decode order."""
        self.assertEqual(self.studio.shell(f"{SOURCE} {X264} {options} {TS_MUXER} {name}.ts").wait(PATIENCE), 0)
        stream = (self.folder / f"{name}.ts").read_bytes()
        starts = [at for at in range(0, len(stream), 188) if stream[at + 1:at + 3] == b"\x41\0"][1:]
        return [stream[start:end] for start, end in zip([0, *starts], [*starts, len(stream)])]

    def play(self, began: float, pictures: list[tuple[float, int, bytes]]) -> None:
        """Each has its time, its port and its packets."""
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for when, port, packets in sorted(pictures):
                time.sleep(max(began + when - time.time(), 0))
                for at in range(0, len(packets), 1316):
                    sender.sendto(packets[at:at + 1316], ("127.0.0.1", port))

    def watch(self, name: str) -> "subprocess.Popen[bytes]":
        watch = self.studio.shell(f"exec framealign watch {name} --json >{name}.json")
        wait_until(lambda: self.cluster.status()["outputs"], "the output has the time")
        return watch

    def groups_of(self, name: str) -> list[dict]:
        return groups_in((self.folder / f"{name}.json").read_text().rpartition("\n")[0])

    def test_a_still_keeps_the_rate_of_a_camera_with_b_frames(self) -> None:
        names, pictures = [f"screen-{place}" for place in range(4)], []
        for place, name in enumerate(names):
            port = free_port()
            self.ingest(name, f"udp://127.0.0.1:{port}")
            moving = 40 + place
            tape = self.tape(name, f"-frames:v 110 -vf \"select='not(between(n,{moving},{moving + 299}))'\" -g 200 "
                                   "-x264-params b-adapt=0:rc-lookahead=0:force-cfr=1")
            # The encoder has three pictures in hand when the still begins.
            pictures += [((index + (300 if index >= moving - 3 else 0)) / 30, port, packets)
                         for index, packets in enumerate(tape)]
        self.play(time.time(), pictures)
        for name in names:
            self.assertEqual(set(re.findall(r"aligned at (\S+) fps", self.log_of(name))) - {"30"}, set())
        rates = {camera["name"]: camera["fps"] for camera in self.cluster.status()["cameras"]}
        self.assertEqual(rates, dict.fromkeys(names, 30))

    def test_every_output_goes_on_after_a_still_with_no_keyframe(self) -> None:
        port = free_port()
        self.ingest("screen", f"udp://127.0.0.1:{port}")
        tape = self.tape("screen", "-frames:v 240 -vf \"select='not(between(n,90,419))'\" -tune zerolatency -g 300")
        pictures = [((index + (330 if index >= 90 else 0)) / 30, port, packets) for index, packets in enumerate(tape)]
        self.watch("screen")
        began = time.time()
        self.play(began, pictures[:90])
        time.sleep(3)
        recorder = self.studio.shell("exec framealign record screen --to take")
        self.play(began, pictures[90:])
        time.sleep(1)
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        start, end = (datetime.fromtimestamp(began + seconds).strftime("%H:%M:%S.%f") for seconds in (16, 18))
        self.assertEqual(self.cluster.run("clip", "screen", "--start", start, "--end", end, "--to",
                                          str(self.folder / "clip")).returncode, 0)
        sent = decoded(self.folder / "screen.ts")
        self.assertEqual(decoded(self.folder / "take/screen.mp4")[-150:], sent[90:])
        self.assertLessEqual(set(sent[160:200]), set(decoded(self.folder / "clip/screen.mp4")))
        # Only an earlier gap, as on a busy machine, may make a live output wait for a keyframe.
        reasons = [gap["reason"] for group in self.groups_of("screen") for gap in group.get("gaps", ())]
        self.assertNotEqual(reasons[:1], ["awaiting_keyframe"])

    def record_through_a_crash_in_a_still(self, hangs_first: bool) -> tuple[list[str], list[str]]:
        """The pictures that were sent, and those of a take. If the agent hangs, the take begins in the still."""
        port = free_port()
        self.ingest("screen", f"udp://127.0.0.1:{port}")
        tape = self.tape("screen", "-frames:v 270 -vf \"select='not(between(n,90,569))'\" -tune zerolatency -g 180")
        pictures = [((index + (480 if index >= 90 else 0)) / 30, port, packets) for index, packets in enumerate(tape)]
        record = "exec framealign record screen --to take"
        if not hangs_first:
            recorder = self.studio.shell(record)
            wait_until(lambda: self.cluster.status()["outputs"], "the recorder has the time")
        began = time.time()
        self.play(began, pictures[:80])
        if hangs_first:
            self.cluster.agent.send_signal(signal.SIGSTOP)
        self.play(began, pictures[80:90])
        time.sleep(5)
        self.cluster.agent.kill()
        self.cluster.agent.wait()
        self.cluster.start(self.cluster.program, "agent", "--name", "stage")
        if hangs_first:
            time.sleep(5)
            recorder = self.studio.shell(record)
        self.play(began, pictures[90:])
        time.sleep(3)
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        parts = sorted((self.folder / "take").glob("screen*.mp4"))
        return decoded(self.folder / "screen.ts"), [picture for part in parts for picture in decoded(part)]

    def test_a_crash_in_a_still_costs_no_picture_if_all_were_saved(self) -> None:
        sent, recorded = self.record_through_a_crash_in_a_still(hangs_first=False)
        self.assertEqual(set(sent[90:240]) - set(recorded), set())

    def test_a_still_does_not_go_on_from_pictures_that_died_with_the_agent(self) -> None:
        sent, recorded = self.record_through_a_crash_in_a_still(hangs_first=True)
        self.assertEqual(set(recorded) - set(sent), set())
        self.assertEqual(set(sent[180:240]) - set(recorded), set())

    def test_a_clip_just_after_a_still_decodes_through_the_pictures_that_the_encoder_held(self) -> None:
        port = free_port()
        self.studio.shell(f"exec framealign ingest screen --from udp://127.0.0.1:{port} 2>screen.log")
        wait_until(lambda: "waiting for a keyframe" in self.log_of("screen"), "it listens")
        self.studio.shell(
            f"exec {SOURCE},realtime,select=\"'not(between(n,126,449))'\",settb=AVTB,setpts=RTCTIME -copyts {X264} "
            f"-enc_time_base 1:90000 -x264-params fps=30:force-cfr=1:rc-lookahead=0 -g 900 {TS_MUXER} "
            f"udp://127.0.0.1:{port}")
        wait_until(lambda: self.log_of("screen").count("waiting for a keyframe") > 1, "its run has ended")
        wait_until(lambda: any(camera["mbps"] for camera in self.cluster.status()["cameras"]), "it moves again")
        start, end = (datetime.fromtimestamp(time.time() + seconds).strftime("%H:%M:%S.%f") for seconds in (0, 2))
        clipped = self.cluster.run("clip", "screen", "--start", start, "--end", end, "--to", str(self.folder / "clip"))
        self.assertEqual(clipped.returncode, 0, clipped.stderr)
        self.assertNotIn("undecodable", (self.folder / "clip/gaps.csv").read_text())

    def test_a_path_that_returns_slower_after_an_outage_is_not_aligned(self) -> None:
        port = free_port()
        self.ingest("crane", f"udp://127.0.0.1:{port}")
        tape = self.tape("crane", "-frames:v 540 -tune zerolatency -g 30")
        self.play(time.time(), [(index / 30 + (0.115 if index >= 420 else 0), port, packets)
                                for index, packets in enumerate(tape) if not 150 <= index < 420])
        after_the_outage = self.log_of("crane").rpartition("waiting for a keyframe")[2]
        self.assertIn("not aligned", after_the_outage)
        self.assertNotIn(": aligned", after_the_outage)

    def test_an_encoder_that_restarts_on_a_slower_path_is_aligned(self) -> None:
        port = free_port()
        self.ingest("crane", f"udp://127.0.0.1:{port}")
        first, second = (self.tape(name, f"-frames:v 150 -tune zerolatency -g 30 -output_ts_offset {offset}")
                         for name, offset in (("first", 0), ("second", 6)))
        self.watch("crane")
        self.play(time.time(), [(when + index / 30, port, packets) for when, tape in ((0, first), (6.115, second))
                                for index, packets in enumerate(tape)])
        self.assertNotIn("come later than they did", self.log_of("crane"))
        runs = {frame["run"] for group in self.groups_of("crane") for frame in group.get("frames", ())}
        self.assertEqual(len(runs), 2)

    def rtsp_camera(self, seconds: int, keep: str = "1") -> "tuple[RtspCamera, subprocess.Popen[bytes], str]":
        port = free_port()
        camera = self.enterContext(closing(RtspCamera([port], RTSP_DESCRIPTION, "a:b")))
        ingest = self.ingest("door", f"rtsp://a:b@127.0.0.1:{camera.port}/")
        wait_until(lambda: camera.sessions, "it has called")
        return camera, ingest, (f"exec {SOURCE}:d={seconds},realtime -vf \"select='{keep}'\" {X264} -tune zerolatency "
                                f"-g 200 -f rtp rtp://127.0.0.1:{port} >/dev/null")

    def test_a_still_over_rtsp_costs_no_picture(self) -> None:
        _, ingest, encoder = self.rtsp_camera(12, "not(between(n,90,299))")
        self.assertEqual(self.studio.shell(encoder).wait(12 + PATIENCE), 0)
        time.sleep(1)
        ingest.terminate()
        ingest.wait(PATIENCE)
        self.assertIn("150 of 150 frames are saved", self.log_of("door"))

    def test_a_picture_of_several_slices_does_not_wait_out_a_still_over_rtsp(self) -> None:
        _, ingest, encoder = self.rtsp_camera(4)
        self.assertEqual(self.studio.shell(encoder.replace("-g 200", "-g 200 -slices 3")).wait(4 + PATIENCE), 0)
        time.sleep(1)
        ingest.terminate()
        ingest.wait(PATIENCE)
        self.assertIn("120 of 120 frames are saved", self.log_of("door"))

    def test_an_rtsp_camera_may_be_slow_over_each_answer(self) -> None:
        camera = self.enterContext(closing(RtspCamera([free_port()], RTSP_DESCRIPTION, "a:b")))
        camera.answers_after = 1.5
        self.studio.shell(f"exec framealign ingest door --from rtsp://a:b@127.0.0.1:{camera.port}/")
        wait_until(lambda: camera.sessions, "it plays")

    def test_an_rtsp_session_that_hangs_is_soon_replaced(self) -> None:
        camera, _, encoder = self.rtsp_camera(600)
        self.studio.shell(encoder.replace("-g 200", "-g 30"))

        def pictures_come() -> bool:
            return any(each["mbps"] for each in self.cluster.status()["cameras"])

        wait_until(pictures_come, "pictures come")
        camera.abandon_session()
        abandoned = time.monotonic()
        wait_until(lambda: not pictures_come(), "they stop")
        wait_until(pictures_come, "they come again")
        self.assertLess(time.monotonic() - abandoned, 30)


if __name__ == "__main__":
    unittest.main()
