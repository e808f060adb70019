"""No machine holds up a recording, and repeating the command picks up whatever came later."""
import csv
import signal
import subprocess
import time
import unittest
from datetime import datetime, timedelta

from cluster import PATIENCE, Cluster, wait_until
from studio import FPS, Camera, Machine, Studio, numbers_in


class LateFramesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.cluster.environment["XDG_STATE_HOME"] = str(self.cluster.folder)
        self.studio = Studio(self.cluster)
        self.take = self.cluster.folder / "take"

    def start_booth(self) -> Machine:
        self.booth = self.studio.shell("exec framealign agent --name booth --socket booth.sock --data booth")
        wait_until((self.cluster.folder / "booth.sock").exists, "the second agent listens")
        return Machine(self.cluster.folder / "booth.sock")

    def start(self, camera: Camera) -> None:
        self.studio.log_file(camera.name).unlink(missing_ok=True)
        self.studio.start_ingest(camera)
        wait_until(lambda: "waiting for a keyframe" in self.studio.log_of(camera.name), "it listens")
        self.studio.start_encoder(camera)

    def record(self, cameras: str, to: str = "take") -> "subprocess.Popen[bytes]":
        return self.studio.shell(f"exec framealign record --name {to} --to {to} {cameras} 2>{to}.log")

    def wait_until_it_has(self, name: str, number: int) -> None:
        file = self.take / name
        wait_until(lambda: file.exists() and max(numbers_in(file), default=0) >= number, f"{name} has {number}")

    def pending(self) -> set[str]:
        rows = csv.DictReader((self.take / "gaps.csv").read_text().splitlines())
        return {row["camera"] for row in rows if row["reason"] == "pending"}

    def test_a_spare_is_written_at_once_and_the_first_machines_file_goes_on_when_that_returns(self) -> None:
        first, spare, other = Camera("cam", machine=self.start_booth()), Camera("cam"), Camera("other")
        self.studio.start_exposing([first, spare, other])
        self.start(first)
        self.start(other)
        self.studio.wait_until_aligned(["cam", "other"])
        first_encoder = self.studio.encoders["cam"]
        recorder = self.record("cam other")
        self.wait_until_it_has("cam.mp4", self.studio.number_now())
        self.studio.signal(self.booth, signal.SIGSTOP)
        paused = self.studio.number_now()
        time.sleep(3)
        self.start(spare)
        self.wait_until_it_has("cam.2.mp4", self.studio.number_now())
        self.wait_until_it_has("other.mp4", self.studio.number_now())
        self.studio.signal(first_encoder, signal.SIGKILL)
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 2)
        self.assertIn("a silent machine has captured: booth", (self.cluster.folder / "take.log").read_text())
        self.assertEqual(self.pending(), {"cam"})

        self.studio.signal(self.booth, signal.SIGCONT)
        recorder = self.record("cam other")
        self.wait_until_it_has("cam.mp4", paused + 2 * FPS)
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        self.assertEqual(self.pending(), set())
        self.assertEqual({file.name for file in self.take.iterdir()} - {"on-air.tsv"},
                         {"cam.mp4", "cam.2.mp4", "other.mp4", "gaps.csv", "record.state"})
        for name in ("cam.mp4", "cam.2.mp4", "other.mp4"):
            numbers = numbers_in(self.take / name)[:-Camera.b_frames - 1]
            self.assertEqual(numbers, list(range(numbers[0], numbers[0] + len(numbers))), name)

    def test_a_dead_machine_fails_only_a_recording_that_it_could_have_had_a_camera_for(self) -> None:
        self.studio.roll([Camera("cam"), Camera("unrelated", machine=self.start_booth())])
        self.studio.wait_until_aligned(["cam", "unrelated"])
        by_pattern, by_name = self.record("'cam*'"), self.record("cam", "named")
        self.wait_until_it_has("cam.mp4", self.studio.number_now())
        self.studio.signal(self.booth, signal.SIGKILL)
        self.wait_until_it_has("cam.mp4", self.studio.number_now() + 12 * FPS)
        last = self.studio.number_now() - FPS // 2
        for recorder in by_pattern, by_name:
            recorder.terminate()
        self.assertEqual((by_pattern.wait(10), by_name.wait(10)), (2, 0))
        self.assertIn("a silent machine has captured: booth", (self.cluster.folder / "take.log").read_text())
        self.assertGreater(numbers_in(self.take / "cam.mp4")[-1], last)
        clipped = self.cluster.run("clip", "cam", "unrelated", "--last-s", "30", "--to", f"{self.take}-clip")
        self.assertEqual(clipped.returncode, 0, clipped.stderr)
        self.assertIn("may have more of unrelated;", clipped.stderr)

    def test_a_recording_that_lacks_a_whole_camera_fails(self) -> None:
        key = self.cluster.run("key", "issue", "red", "--role", "output", "--cameras", "red*").stdout.strip()
        self.cluster.start_cameras(1)
        self.studio.roll([Camera("red"), Camera("blue")])
        self.studio.wait_until_aligned(["red", "blue"])
        recorders = {"take": self.record(f"red blue --key {key}"), "codec": self.record("red cam-0", "codec")}
        self.wait_until_it_has("red.mp4", self.studio.number_now() + 2 * FPS)
        for recorder in recorders.values():
            recorder.terminate()
        for name, complaint in (("take", "lack blue, which this key"), ("codec", "lack cam-0, whose frames no")):
            self.assertEqual(recorders[name].wait(PATIENCE), 2, name)
            self.assertIn(complaint, (self.cluster.folder / f"{name}.log").read_text())
            self.assertGreater(len(numbers_in(self.cluster.folder / name / "red.mp4")), FPS)

    def test_a_replay_or_clip_of_what_does_not_exist_fails_and_says_what_does(self) -> None:
        self.studio.roll([Camera("cam")])
        self.studio.wait_until_aligned(["cam"])
        time.sleep(4)

        def ago(seconds: int) -> str:
            return (datetime.now() - timedelta(seconds=seconds)).strftime("%H:%M:%S")

        for number, words in enumerate([["serve", "cam", "--start", ago(3600), "--end", ago(3590)],
                                        ["serve", "cam", "--start", ago(3600)],
                                        ["serve", "cam", "typo", "--start", ago(3), "--end", ago(1)],
                                        ["clip", "cam", "--start", ago(3600), "--end", ago(3590)],
                                        ["clip", "typo", "--last-s", "2"]]):
            done = self.cluster.run(*words, *["--to", f"{self.take}{number}"] * (words[0] == "clip"))
            self.assertEqual((done.returncode, done.stdout), (2, ""), words)
            self.assertRegex(done.stderr, r"no pictures .* goes back to \d\d:\d\d:\d\d, and has cam\n")
        for command in (["record"], ["clip", "--last-s", "2"]):
            done = self.cluster.run(*command, "cam", "--to", "ftp://show/day1")
            self.assertNotEqual(done.returncode, 0)
            self.assertIn("is a URL", done.stderr)


if __name__ == "__main__":
    unittest.main()
