"""The named pipes of a show file's cameras."""
import signal
import unittest

from cluster import Cluster, processes_under, wait_until


class PipeTest(unittest.TestCase):
    def test_an_encoder_that_writes_to_a_pipe_outlasts_the_agent(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.environment["XDG_STATE_HOME"] = str(cluster.folder)
        (cluster.folder / "show.toml").write_text('[[camera]]\nname = "cam"\nmachine = "booth"\n')
        for ending in (signal.SIGKILL, signal.SIGTERM):
            folder = cluster.folder / ending.name
            agent = cluster.start(cluster.program, "agent", "--name", "booth", "--socket", folder / "agent.sock")
            wait_until(lambda: "--supervised" in str(processes_under(agent.pid)), "its input runs")
            [reader] = [process for process, words in processes_under(agent.pid).items() if "--supervised" in words]
            with open(folder / "cameras/cam.ts", "wb", buffering=0) as encoder:
                agent.send_signal(ending)
                agent.wait()
                wait_until(lambda: reader not in processes_under(0), "its input has gone")
                self.assertEqual(encoder.write(bytes(188)), 188)


if __name__ == "__main__":
    unittest.main()
