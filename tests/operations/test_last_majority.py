"""Draining seats that no other node can take."""
import unittest

from cluster import PATIENCE, Cluster


class LastMajorityTest(unittest.TestCase):
    def test_a_drain_that_would_leave_no_majority_is_refused(self) -> None:
        cluster = self.enterContext(Cluster(seats=5))
        for name in ("node1", "node2"):
            self.assertEqual(cluster.run("drain", name).returncode, 0)
            self.assertEqual(cluster.nodes.pop(name).wait(PATIENCE), 0)
            for other in cluster.nodes:
                cluster.wait_until_ready(other)
        refused = cluster.run("drain", "node3")
        self.assertNotEqual(refused.returncode, 0)
        self.assertRegex(refused.stderr, "no majority of the seats")

    def test_drains_at_once_leave_a_majority(self) -> None:
        cluster = self.enterContext(Cluster(seats=5))
        drains = [cluster.start(cluster.program, "drain", f"node{number}") for number in (1, 2, 3)]
        self.assertLess([drain.wait(PATIENCE) for drain in drains].count(0), 3)


if __name__ == "__main__":
    unittest.main()
