"""Complete outputs and a show's recordings wait for what an encoder or a pipe may still bring."""
import shlex
import signal
import subprocess
import time
import unittest
from typing import Any

from cluster import PATIENCE, Cluster, processes_under, wait_until
from small_show import groups_in
from studio import FFMPEG, TS_MUXER, Studio, free_port

FPS = 30
STILL = "select=\"'not(between(n,127,846))'\","  # of 24 s


class ExpectedFramesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.cluster.environment["XDG_STATE_HOME"] = str(self.cluster.folder)
        self.studio = Studio(self.cluster)
        self.folder = self.cluster.folder

    def write_show(self, to: str, camera: str = "") -> None:
        (self.folder / "show.toml").write_text(
            f'[[camera]]\nname = "screen"\nmachine = "stage"\nfree_running = true\n{camera}\n'
            f'[[output]]\nname = "iso"\nmachine = "truck"\nrun = "record"\nto = "{to}"\ncameras = ["screen"]\n')

    def begin(self, camera: str = "") -> None:
        self.write_show("first", camera)
        self.cluster.agent.send_signal(signal.SIGHUP)
        self.gateway = self.cluster.start(self.cluster.program, "gateway", "--name", "truck", "--listen",
                                          f"unix:{self.folder}/g")
        self.studio.shell("exec framealign watch screen --complete --json >groups")
        wait_until(lambda: self.holds() == 2, "the output and the recording have begun")

    def encode(self, seconds: int, filters: str = "", to: str = "-y cameras/screen.ts") -> "subprocess.Popen[bytes]":
        """x264 holds about ten pictures."""
        return self.studio.shell(
            f"exec {shlex.join(FFMPEG)} -v error -f lavfi -i testsrc2=s=64x36:r={FPS}:d={seconds},realtime,{filters}"
            "settb=AVTB,setpts=RTCTIME -copyts -fps_mode passthrough -enc_time_base 1:90000 -c:v libx264 -threads 1 "
            f"-preset veryfast -x264-params fps={FPS}:force-cfr=1 -g {FPS} {TS_MUXER} {to}")

    def groups(self) -> list[Any]:
        return groups_in((self.folder / "groups").read_text().rpartition("\n")[0])

    def runs(self) -> set[int]:
        return {each["run"] for group in self.groups() for each in (*group.get("frames", ()), *group.get("gaps", ()))}

    def holds(self) -> int:
        return len(self.cluster.status()["holds"])

    def move_the_recording(self) -> None:
        self.write_show("second")
        self.gateway.send_signal(signal.SIGHUP)

    def assert_safe_with_nothing_late(self) -> None:
        finished = self.cluster.run("finish", "--timeout", "25")
        self.assertEqual(finished.returncode, 0, finished.stdout)
        self.assertNotIn("late", [gap["reason"] for group in self.groups() for gap in group.get("gaps", ())])

    def test_a_long_still_costs_no_frame_and_a_new_folder_in_it_leaves_no_hold(self) -> None:
        self.begin()
        encoder = self.encode(32, STILL)
        wait_until(self.runs, "it has begun")
        time.sleep(15)  # into the still, until `ingest` has ended the run
        self.move_the_recording()
        self.assertEqual(encoder.wait(PATIENCE), 0)
        wait_until(lambda: len(self.runs()) > 1, "the output has gone on")
        self.assert_safe_with_nothing_late()
        self.assertEqual(self.holds(), 2)

    def test_nor_does_an_agent_that_is_stopped_for_a_while(self) -> None:
        self.begin()
        encoder = self.encode(20)
        wait_until(self.runs, "it has begun")
        self.cluster.agent.terminate()
        self.assertEqual(self.cluster.agent.wait(PATIENCE), 0)
        time.sleep(6)
        self.cluster.start(self.cluster.program, "agent", "--name", "stage")
        self.assertEqual(encoder.wait(PATIENCE), 0)
        wait_until(lambda: len(self.runs()) > 1, "the output has gone on")
        self.assert_safe_with_nothing_late()

    def test_pictures_that_wait_long_in_the_pipe_keep_their_times(self) -> None:
        self.begin()
        encoder = self.encode(26)
        wait_until(self.runs, "it has begun")
        self.cluster.agent.terminate()
        self.assertEqual(self.cluster.agent.wait(PATIENCE), 0)
        time.sleep(16)
        self.cluster.start(self.cluster.program, "agent", "--name", "stage")
        self.assertEqual(encoder.wait(PATIENCE), 0)
        self.assert_safe_with_nothing_late()
        # A new agent's clock cannot vouch for the oldest of them, so only the recording has them all.
        times = sorted(map(float, subprocess.check_output(
            ["ffprobe", "-v", "fatal", "-select_streams", "v", "-show_entries", "packet=pts_time", "-of",
             "default=nw=1:nk=1", self.folder / "first/screen.mp4"]).split()))
        self.assertGreater(times[-1] - times[0], 20)
        self.assertLess(max(later - earlier for earlier, later in zip(times, times[1:])), 5)

    def test_nothing_waits_for_an_encoder_that_has_closed_its_pipe(self) -> None:
        self.begin()
        encoder = self.encode(60)
        wait_until(self.runs, "it has begun")
        encoder.kill()
        time.sleep(7)  # it would be expected by now
        self.move_the_recording()
        wait_until((self.folder / "second/record.state").exists, "the new recording has begun")
        wait_until(lambda: len(processes_under(self.gateway.pid)) == 1, "the old one has ended")

    def test_finish_waits_for_an_encoder_that_may_be_dead_until_its_camera_is_off(self) -> None:
        address = f"udp://127.0.0.1:{free_port()}"
        self.begin(f'from = "{address}"')
        encoder = self.encode(60, to=f"'{address}?pkt_size=1316'")
        wait_until(self.runs, "it has begun")
        encoder.kill()
        time.sleep(10)  # until `ingest` has ended the run
        self.write_show("second", f'from = "{address}"')
        self.gateway.send_signal(signal.SIGHUP)
        wait_until(lambda: self.holds() == 3, "the new recording has begun")
        self.assertIn("the encoder of screen may still hold", self.cluster.run("finish", "--timeout", "3").stdout)
        self.write_show("second", f'from = "{address}"\noff = true')
        self.cluster.agent.send_signal(signal.SIGHUP)
        self.gateway.send_signal(signal.SIGHUP)
        self.assert_safe_with_nothing_late()
        wait_until(lambda: self.holds() == 2, "the old recording has ended")


if __name__ == "__main__":
    unittest.main()
