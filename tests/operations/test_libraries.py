"""The installed libraries, through the examples, and the Python package's own behaviour."""
import itertools
import os
import re
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Iterator
from fractions import Fraction
from pathlib import Path

import framealign
from cluster import BUILD, LIBRARY_PYTHON, PATIENCE, Cluster, wait_until
from framealign._publisher import exact_rate


def frames_from(subscriber: framealign.Subscriber) -> Iterator[list[framealign.Frame]]:
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        group = subscriber.next(1)
        if group and group.frames:
            yield group.frames
    raise TimeoutError(subscriber.problem())


class InstalledTest(unittest.TestCase):
    def test_examples_built_against_an_installation_publish_and_get_groups(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        prefix, built = folder / "prefix", folder / "built"
        examples = prefix / "share/framealign/examples"
        steps: list[list[str | Path]] = [["--install", BUILD, "--prefix", prefix],
                                         ["-S", examples, "-B", built, "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}"],
                                         ["--build", built]]
        for step in steps:
            subprocess.run(["cmake", *step], check=True, stdout=subprocess.DEVNULL)
        cluster = self.enterContext(Cluster())
        cluster.environment["PYTHONPATH"] = str(prefix / "lib/python3/dist-packages")

        def example(name: str, language: str) -> list[str | Path]:
            return [sys.executable, examples / f"{name}.py"] if language == "py" else [built / f"{name}_{language}"]

        languages = ["c", "cpp", "py"]
        for language in languages:
            with (cluster.folder / language).open("w") as log:
                cluster.start(*example("subscribe", language), *languages, stdout=log)
        wait_until(lambda: len(cluster.status()["outputs"]) == len(languages), "the subscribers are connected")
        publishers = [cluster.start(*example("publish", language), language) for language in languages]
        self.assertEqual([publisher.wait(PATIENCE) for publisher in publishers], [0, 0, 0])

        def heard_in(language: str) -> list[str]:
            return sorted(set(re.findall(r"group \d+: (\w+) has 8 bytes", (cluster.folder / language).read_text())))

        for language in languages:
            wait_until(lambda: heard_in(language) == languages, f"the subscriber in {language} has every camera")


class PythonTest(unittest.TestCase):
    def test_groups_hold_one_exposure_and_a_cursor_goes_on_where_it_stopped(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.start_cameras(3)
        with framealign.Subscriber(["cam-0", "cam-1"], settings=cluster.settings, complete=True) as subscriber:
            groups = list(itertools.islice(frames_from(subscriber), 70))
            cursor = subscriber.cursor()
        with framealign.Subscriber(settings=cluster.settings, complete=True, cursor=cursor) as subscriber:
            groups += itertools.islice(frames_from(subscriber), 70)
            subscriber.drop_camera("cam-0")
            subscriber.add_camera("cam-2")
            next(frames for frames in frames_from(subscriber) if {f.camera for f in frames} == {"cam-1", "cam-2"})

        first = int.from_bytes(groups[0][0].data, "little")
        for number, frames in enumerate(groups, first):
            self.assertEqual([frame.data for frame in frames], [number.to_bytes(1000, "little")] * 2)

    def test_a_recorder_that_is_only_polled_now_and_then_gets_groups(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.start_cameras(1)
        with framealign.Subscriber(["cam-0"], settings=cluster.settings, complete=True) as subscriber:
            for _ in range(60):
                if any(group.frames for group in iter(lambda: subscriber.next(0), None)):
                    return
                time.sleep(1)
            self.fail(subscriber.problem())

    def test_the_nodes_hold_for_a_recorder_that_dies_with_its_first_cursor(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.start_cameras(1)
        program = """import framealign, os
recorder = framealign.Subscriber(["cam-0"], complete=True)
for _ in range(120):
    recorder.next(90)
recorder.cursor()
os._exit(0)"""
        self.assertEqual(cluster.start(*LIBRARY_PYTHON, "-c", program).wait(PATIENCE), 0)
        wait_until(lambda: any(not hold["recorder_connected"] for hold in cluster.status()["holds"]), "it is held")

    def test_a_publisher_comes_back_after_its_agent_restarts(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.start_cameras(1)
        with framealign.Subscriber(["cam-0"], settings=cluster.settings) as subscriber:
            first_run = next(frames_from(subscriber))[0].run
            cluster.agent.kill()
            cluster.agent.wait()
            cluster.start(cluster.program, "agent")
            resumed = next(frames[0] for frames in frames_from(subscriber) if frames[0].run != first_run)
        self.assertTrue(resumed.key)

    def test_without_an_agent_frames_are_left_out_and_nothing_is_called_saved(self) -> None:
        with framealign.Publisher(settings=os.devnull, socket="/nonexistent/agent.sock") as publisher:
            camera = publisher.open_camera("cam")
            self.assertFalse(camera.send(b"frame", 0, key=True))
            self.assertIn("no agent at unix:/nonexistent/agent.sock", camera.problem())
            self.assertFalse(publisher.finish(0))

    def test_a_rounded_broadcast_rate_is_the_exact_one(self) -> None:
        self.assertEqual([exact_rate(fps) for fps in (59.94, 29.97, 23.98, 60.0, 12.5)],
                         [Fraction(60000, 1001), Fraction(30000, 1001), Fraction(24000, 1001), 60, Fraction(25, 2)])

    def test_bad_input_raises(self) -> None:
        with framealign.Publisher(settings=os.devnull, socket="/nonexistent/agent.sock") as publisher:
            self.assertRaisesRegex(framealign.Error, "control characters", publisher.open_camera, "a\nb")
            self.assertRaisesRegex(framealign.Error, "True, False or None", publisher.open_camera, "a", genlocked="no")
            camera = publisher.open_camera("cam")
            self.assertRaisesRegex(framealign.Error, "a frame needs", camera.send, bytes(31 << 20), 0, key=True)
            self.assertRaises(TypeError, camera.send, 1000, 0, key=True)
        self.assertRaisesRegex(framealign.Error, "closed", camera.problem)
        self.assertRaisesRegex(framealign.Error, "HOST:PORT", framealign.Subscriber, ["cam"], nodes="nowhere")
        self.assertRaises(framealign.Error, framealign.Subscriber, ["cam"], settings=os.devnull, delay=5)
        self.assertRaises(framealign.Error, framealign.Subscriber, settings=os.devnull, cursor=b"not a cursor")


if __name__ == "__main__":
    unittest.main()
