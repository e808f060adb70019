#!/usr/bin/python3
"""Each release's real programs store a show and crash. This build goes on from that, by the changelog's steps alone.

CI has no other builds, so run it by hand. It builds the releases in $FRAMEALIGN_RELEASES, or else in build/releases.

    PYTHONPATH=tests/support:build/python tests/upgrade/stored_by_releases.py [-k COMMIT]
"""
import signal
import subprocess
import unittest
from pathlib import Path
from typing import Any

from cluster import PATIENCE, Cluster, wait_until
from earlier_releases import program_of
from rolling_upgrade import THIS, Watch
from studio import FPS, Camera, Studio, numbers_in

RELEASES = ("c8317ca", "32c2a7a", "272142c", "19e255a8", "e21027e4")
FIRST_WITH_A_SPOOL = "32c2a7a"
FIRST_WITH_SIGNED_KEYS = "19e255a8"


def is_before(release: str, other: str) -> bool:
    return RELEASES.index(release) < RELEASES.index(other)


def frames_of(watch: Watch) -> list[Any]:
    return [(frame["run"], frame["seq"], frame["hash"], frame["capture_ns"])
            for group in watch.groups() for frame in group["frames"]]


def kill(*processes: subprocess.Popen[str]) -> None:
    for process in processes:
        process.kill()
        process.wait()


class StoredShow(unittest.TestCase):
    def run_show(self, release: str) -> None:
        program = program_of(release)
        self.cluster = Cluster(program, agent_has_data=not is_before(release, FIRST_WITH_A_SPOOL))
        self.cluster.environment["XDG_STATE_HOME"] = str(self.cluster.folder)
        self.enterContext(self.cluster)
        for name in ("guest", "thief"):
            self.cluster.run("key", "issue", name, "--role", "output", "--cameras", "cam*").check_returncode()
        self.studio = Studio(self.cluster)
        self.camera = Camera("cam")
        self.studio.start_exposing([self.camera])
        self.studio.start_ingest(self.camera)
        wait_until(lambda: self.studio.log_of("cam"), "the input waits")
        self.studio.start_encoder(self.camera)
        self.studio.wait_until_aligned(["cam"])
        self.cluster.run("key", "revoke", "thief").check_returncode()

        self.witness = Watch(self.cluster, program, "witness", "--complete", "cam")
        cursor = str(self.path("cursor"))
        self.resumed = Watch(self.cluster, program, "resumed", "--complete", "--cursor", cursor, "cam")
        self.resumed.stop()
        recorder = self.start_recorder()
        wait_until(lambda: len(self.recorded()) > 2 * FPS, "the recording has begun")
        self.first_recorded = self.recorded()[0]
        kill(recorder)

    def crash(self, has_spool: bool) -> int:
        """Gives a picture's number, up to which all were stored. The last seconds of those are only in the spool."""
        last_in_rings = self.studio.number_now()
        self.witness.await_groups(3 * FPS)
        self.witness.stop()
        kill(*self.cluster.nodes.values())
        last_in_spool = self.studio.number_now() + 2 * FPS
        wait_until(lambda: self.studio.number_now() > last_in_spool + 3 * FPS, "those have waited to be saved")
        kill(self.cluster.agent)
        for process in (self.studio.encoders["cam"], self.studio.ingests["cam"]):
            self.studio.signal(process, signal.SIGKILL)
        return last_in_spool if has_spool else last_in_rings

    def upgrade(self, release: str) -> None:
        self.cluster.program = THIS
        if is_before(release, FIRST_WITH_SIGNED_KEYS):
            self.cluster.run("key", "upgrade").check_returncode()
        for name in self.cluster.nodes:
            self.cluster.start_node(name)
        for name in self.cluster.nodes:
            self.cluster.wait_until_ready(name)
        self.cluster.start(THIS, "agent", "--name", "stage")

    def path(self, name: str) -> Path:
        return self.cluster.folder / name

    def start_recorder(self) -> subprocess.Popen[str]:
        return self.cluster.start(self.cluster.program, "record", "cam", "--to", self.path("take"))

    def recorded(self) -> list[int]:
        try:
            return sorted(number for part in self.path("take").glob("cam*.mp4") for number in numbers_in(part))
        except subprocess.CalledProcessError:  # a file that has only just begun
            return []

    def assert_recording_is_whole(self, last: int) -> None:
        recorder = self.start_recorder()
        wait_until(lambda: max(self.recorded(), default=0) > last, "the recording has all that was stored")
        self.cluster.run("finish", "--without", "stage", "--timeout", "10")
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        encoded = numbers_in(self.path(f"{self.camera.stream_port}.ts"))
        self.assertEqual([number for number in self.recorded() if number <= last],
                         [number for number in encoded if self.first_recorded <= number <= last])

    def assert_cursor_goes_on_with_the_same_frames(self) -> None:
        witnessed = frames_of(self.witness)
        owed = witnessed[witnessed.index(frames_of(self.resumed)[0]):]
        self.resumed.start(THIS)
        wait_until(lambda: self.resumed.log.read_text().count('"hash"') > len(owed), "the output has caught up")
        self.resumed.stop()
        self.assertEqual(frames_of(self.resumed)[:len(owed)], owed)

    def assert_keys_are_as_they_were(self) -> None:
        def replay(key: str) -> subprocess.CompletedProcess[str]:
            return self.cluster.run("watch", "cam", "--rewind", "600", "--count", "1", "--for", "5", "--key", key)
        self.assertIn("cam#", replay(str(self.path("keys/guest.key"))).stdout)
        self.assertTrue(self.path("keys/thief.key").exists())
        refused = replay(str(self.path("keys/thief.key")))
        self.assertNotEqual(refused.returncode, 0)
        self.assertNotIn("cam#", refused.stdout)

    def check(self, release: str) -> None:
        self.run_show(release)
        last = self.crash(has_spool=not is_before(release, FIRST_WITH_A_SPOOL))
        self.upgrade(release)
        self.assert_recording_is_whole(last)
        self.assert_cursor_goes_on_with_the_same_frames()
        self.assert_keys_are_as_they_were()
        # The nodes may have died before they stored the witness's goodbye.
        finished = self.cluster.run("finish", "--without", "witness", "--timeout", "30")
        self.assertEqual(finished.returncode, 0, finished.stdout)


for commit in RELEASES:
    setattr(StoredShow, f"test_{commit}", lambda self, release=commit: self.check(release))

if __name__ == "__main__":
    unittest.main()
