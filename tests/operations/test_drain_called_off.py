"""A node forgets its drain when it restarts."""
import signal
import subprocess
import unittest

from cluster import PATIENCE, Cluster, wait_until


class DrainCalledOff(unittest.TestCase):
    def test_drain_fails_if_its_node_restarts(self) -> None:
        cluster = self.enterContext(Cluster())
        drain = cluster.start("sh", "-c", 'exec "$0" drain node1 2>&1', cluster.program, stdout=subprocess.PIPE)
        assert drain.stdout
        self.assertIn("is handing over", drain.stdout.readline())
        cluster.nodes["node1"].send_signal(signal.SIGKILL)
        cluster.nodes["node1"].wait(PATIENCE)
        cluster.start_node("node1")
        wait_until(lambda: drain.poll() is not None, "the command has ended")
        self.assertEqual(drain.returncode, 1)
        self.assertIn("keep its disk", drain.stdout.read())


if __name__ == "__main__":
    unittest.main()
