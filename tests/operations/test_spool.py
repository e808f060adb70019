"""An agent's spool, with real processes and files."""
import contextlib
import fcntl
import signal
import time
import unittest

import framealign
from cluster import PATIENCE, Cluster, wait_until

FPS = 60


class SpoolTest(unittest.TestCase):
    def test_frames_that_waited_in_a_killed_agent_reach_a_recorder(self) -> None:
        self.crash_and_restart()

    def test_they_do_so_if_the_next_agent_has_another_socket(self) -> None:
        self.crash_and_restart("--socket", "other.sock")

    def test_an_earlier_releases_note_beside_the_spool_goes_with_it(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.start_cameras(1).kill()
        [spool] = (cluster.folder / "data").glob("stage.*spool")
        note = spool.with_suffix(".agent")
        note.write_text("7 boot 1 2\n")
        cluster.agent.kill()
        cluster.agent.wait()
        agent = cluster.start(cluster.program, "agent", "--name", "stage")
        cluster.start_cameras(1).kill()
        agent.terminate()
        self.assertEqual(agent.wait(PATIENCE), 0)
        self.assertFalse(note.exists())

    def crash_and_restart(self, *options: str) -> None:
        cluster = self.enterContext(Cluster())
        cameras = cluster.start_cameras(1)
        [spool] = (cluster.folder / "data").glob("stage.*spool")
        recorder = self.enterContext(framealign.Subscriber(["cam-0"], settings=cluster.settings, complete=True))
        numbers: list[int] = []

        def record_until(count: int) -> None:
            deadline = time.monotonic() + PATIENCE
            while len(numbers) < count and time.monotonic() < deadline:
                if group := recorder.next(1):
                    numbers.extend(int.from_bytes(frame.data, "little") for frame in group.frames)

        record_until(1)
        # The agent hangs up on silent nodes after 3 s, so the frames after that are in no socket.
        for node in cluster.nodes.values():
            node.send_signal(signal.SIGSTOP)
        time.sleep(10)
        cluster.agent.kill()
        cluster.agent.wait()
        cameras.kill()
        for node in cluster.nodes.values():
            node.send_signal(signal.SIGCONT)

        self.enterContext(contextlib.chdir(cluster.folder))
        agent = cluster.start(cluster.program, "agent", "--name", "stage", *options)
        record_until(7 * FPS)
        self.assertEqual(numbers[:7 * FPS], list(range(numbers[0], numbers[0] + 7 * FPS)))
        agent.terminate()
        self.assertEqual(agent.wait(PATIENCE), 0)
        self.assertFalse(spool.exists())

    def test_a_file_that_is_no_spool_is_reported_and_kept(self) -> None:
        cluster = self.enterContext(Cluster())
        [spool] = (cluster.folder / "data").glob("stage.*spool")
        cluster.agent.kill()
        cluster.agent.wait()
        spool.write_bytes(b"notes\n" * 1000)
        agent = cluster.start(cluster.program, "agent", "--name", "stage")
        cluster.start_cameras(1).terminate()
        wait_until(lambda: "is not a spool" in cluster.run("status").stdout, "status names the file")
        agent.terminate()
        agent.wait(PATIENCE)
        self.assertEqual(spool.read_bytes(), b"notes\n" * 1000)

    def test_an_agent_runs_without_a_spool_that_it_cannot_open_and_takes_it_once_it_can(self) -> None:
        cluster = self.enterContext(Cluster())
        [spool] = (cluster.folder / "data").glob("stage.*spool")
        cluster.agent.kill()
        cluster.agent.wait()
        with spool.open() as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            cluster.start(cluster.program, "agent", "--name", "stage")
            cluster.start_cameras(1)
            wait_until(lambda: spool.name in str(cluster.status()["problems"]), "status names the file")
        wait_until(lambda: spool.name not in str(cluster.status()["problems"]), "the agent has its spool")

    def test_a_data_folder_that_cannot_be_one_is_refused(self) -> None:
        cluster = self.enterContext(Cluster())
        refusal = cluster.run("agent", "--socket", str(cluster.folder / "other.sock"), "--data", str(cluster.settings))
        self.assertEqual(refusal.returncode, 2)
        self.assertIn("give another folder with --data", refusal.stderr)


if __name__ == "__main__":
    unittest.main()
