#!/usr/bin/python3
"""Runs this build in one show with the real programs of the last release. CI has no second build, so run it by hand:

    PYTHONPATH=tests/support:build/python tests/upgrade/from_release.py

It builds that release in $FRAMEALIGN_RELEASES, or else in build/releases.
"""
import signal
import subprocess
import unittest
from pathlib import Path

from cluster import PATIENCE, Cluster, wait_until
from earlier_releases import program_of
from rolling_upgrade import THIS, Watch, restart_node
from studio import FPS, Camera, Machine, Studio, numbers_in

EARLIER = program_of("e21027e4")
THERE_AND_BACK_AND_THERE = (THIS, EARLIER, THIS)
RELEASES = {"old": EARLIER, "new": THIS}


def stop(process: subprocess.Popen[str]) -> None:
    process.terminate()
    assert process.wait(PATIENCE) == 0, process.args


class MixedShow(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(EARLIER, ring_gb=0.5))
        self.cluster.environment["XDG_STATE_HOME"] = str(self.cluster.folder)
        self.studio = Studio(self.cluster)

    def start_machine(self, name: str, program: Path, *generated: str) -> Machine:
        """It stays up, with made-up cameras NAME-0 and so on."""
        machine = Machine(self.cluster.folder / f"{name}.sock")
        self.cluster.start(program, "agent", "--name", name, "--socket", machine.socket)
        self.cluster.start(program, "generate", "--socket", machine.socket, "--prefix", name, "--free-running",
                           *generated, stdout=subprocess.DEVNULL)
        self.wait_until_on_air(f"{name}-0")
        return machine

    def wait_until_on_air(self, name: str) -> None:
        wait_until(lambda: {c["name"]: c["state"] for c in self.cluster.status()["cameras"]}.get(name) == "on_air",
                   f"{name} is on air")

    def roll(self, *cameras: tuple[Camera, Path]) -> None:
        """Each with the program of its input."""
        self.studio.start_exposing([camera for camera, _ in cameras])
        for camera, self.cluster.program in cameras:
            self.studio.start_ingest(camera)
            wait_until(lambda: "waiting for a keyframe" in self.studio.log_of(camera.name), "the input waits")
            self.studio.start_encoder(camera)
        self.studio.wait_until_aligned([camera.name for camera, _ in cameras])

    def move_nodes_to(self, program: Path, *outputs: Watch) -> None:
        for name in self.cluster.nodes:
            restart_node(self.cluster, name, program)
            self.cluster.wait_until_ready(name)
            for output in outputs:
                output.await_groups(2 * FPS)
            for self.cluster.program in RELEASES.values():
                wait_until(lambda: [node["state"] for node in self.cluster.status()["nodes"]] == ["up"] * 3,
                           f"the status of {self.cluster.program} sees every node")
        self.cluster.program = program

    def recorded(self, folder: str, camera: Camera) -> list[int]:
        parts = (self.cluster.folder / folder).glob(f"{camera.name}*.mp4")
        return sorted(number for part in parts for number in numbers_in(part))

    def await_recording(self, folder: str, camera: Camera) -> None:
        number = self.studio.number_now() + FPS
        wait_until(lambda: max(self.recorded(folder, camera), default=0) >= number, f"{folder} has {number}")

    def assert_recorded_whole(self, folder: str, camera: Camera) -> None:
        """The last few may await a picture that is sent before them and shown after."""
        recorded = self.recorded(folder, camera)[:-camera.b_frames - 1]
        encoded = numbers_in(self.cluster.folder / f"{camera.stream_port}.ts")
        self.assertEqual(recorded, [number for number in encoded if recorded[0] <= number <= recorded[-1]])

    def record_a_while(self, program: Path, camera: Camera) -> None:
        recorder = self.cluster.start(program, "record", camera.name, "--to", self.cluster.folder / "take")
        self.await_recording("take", camera)
        stop(recorder)

    def commit_upgrade(self) -> None:
        self.move_nodes_to(THIS)
        stop(self.cluster.agent)
        self.cluster.start(THIS, "agent", "--name", "stage")
        self.wait_until_on_air("cam")
        self.assertIn("Protocol 2 is in use", self.cluster.run("upgrade").stdout)
        wait_until(lambda: "upgrade --commit" in self.cluster.run("status").stdout, "status asks for the last step")
        self.cluster.run("upgrade", "--commit").check_returncode()
        self.assertIn("Protocol 3 is in use", self.cluster.run("upgrade").stdout)

    def start_gateway(self, program: Path) -> subprocess.Popen[str]:
        return self.cluster.start(program, "gateway", "--name", "truck", "--listen", f"unix:{self.cluster.folder}/g")

    def test_a_show_is_upgraded_and_rolled_back_with_no_frame_lost(self) -> None:
        machines = {name: self.start_machine(name, program, "--cameras", "2", "--mbps", "0.5")
                    for name, program in RELEASES.items()}
        steady = [Camera("cam-a", machine=machines["old"]), Camera("cam-b", machine=machines["new"], audio=True)]
        self.roll((steady[0], THIS), (steady[1], EARLIER), (Camera("restarted"), EARLIER))
        made_up = ["old-0", "old-1", "new-0", "new-1"]
        live = {name: Watch(self.cluster, program, f"watch-{name}", *made_up) for name, program in RELEASES.items()}
        recorder = Watch(self.cluster, EARLIER, "recorder", "--complete", "--cursor",
                         str(self.cluster.folder / "cursor"), *made_up)
        (self.cluster.folder / "show.toml").write_text(
            '[[output]]\nname = "iso"\nmachine = "truck"\nrun = "record"\nto = "take"\ncameras = ["cam-*"]\n')
        gateway = self.start_gateway(EARLIER)
        self.await_recording("take", steady[0])
        first = self.recorded("take", steady[0])[0]

        for program in THERE_AND_BACK_AND_THERE:
            self.move_nodes_to(program, *live.values())
            stop(self.cluster.agent)
            self.cluster.agent = self.cluster.start(program, "agent", "--name", "stage")
            self.wait_until_on_air("restarted")
            recorder.stop()
            recorder.start(program)
            stop(gateway)
            gateway = self.start_gateway(program)
            self.await_recording("take", steady[0])

        refusal = self.cluster.run("upgrade", "--commit")
        self.assertIn("or earlier (agents: old; outputs: watch-old)", refusal.stdout)
        self.assertEqual(refusal.returncode, 1)
        for output in (*live.values(), recorder):
            output.stop()
            self.assertGreater(output.count_unbroken_frames(), 4000)
        stop(gateway)
        self.assertEqual(self.recorded("take", steady[0])[0], first)
        for camera in steady:
            self.assert_recorded_whole("take", camera)

    def test_an_upgrade_is_committed_and_both_releases_call_its_show_safe(self) -> None:
        camera = Camera("cam")
        self.roll((camera, EARLIER))
        self.commit_upgrade()
        for process in (self.studio.encoders["cam"], self.studio.ingests["cam"]):
            self.studio.signal(process, signal.SIGTERM)
        for self.cluster.program in RELEASES.values():
            finished = self.cluster.run("finish", "--timeout", "60")
            self.assertEqual(finished.returncode, 0, finished.stdout)

    def test_each_release_goes_on_with_a_recording_that_the_other_ended(self) -> None:
        camera = Camera("cam")
        self.roll((camera, EARLIER))
        self.move_nodes_to(THIS)
        for program in (EARLIER, *THERE_AND_BACK_AND_THERE):
            self.record_a_while(program, camera)
        self.assert_recorded_whole("take", camera)

    def test_the_earlier_release_does_no_harm_to_a_plain_file(self) -> None:
        camera = Camera("cam")
        self.roll((camera, EARLIER))
        self.commit_upgrade()
        self.record_a_while(THIS, camera)
        plain = (self.cluster.folder / "take/cam.mp4").read_bytes()
        self.assertNotIn(b"moov", plain[:100])
        self.record_a_while(EARLIER, camera)
        self.assertEqual((self.cluster.folder / "take/cam.mp4").read_bytes(), plain)

    def test_a_camera_too_hot_for_two_nodes_reaches_the_outputs_of_both_releases(self) -> None:
        self.start_machine("hot", EARLIER, "--cameras", "1", "--mbps", "48")
        outputs = [Watch(self.cluster, program, f"{name}-{number}", "hot-0")
                   for name, program in RELEASES.items() for number in range(13)]
        for program in (THIS, EARLIER):
            self.move_nodes_to(program, outputs[0], outputs[-1])
        for output in outputs:
            output.stop()
            self.assertGreater(output.count_unbroken_frames(), 10 * FPS)


if __name__ == "__main__":
    unittest.main()
