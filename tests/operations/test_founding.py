"""Seats that have lost their disks and keepsakes do not pass for a new cluster."""
import re
import shutil
import time
import unittest

from cluster import PATIENCE, Cluster, throughout, wait_until

WEEK = 7 * 86400


def replace_machines_a_week_after_init(cluster: Cluster, *options: str) -> None:
    for name, node in cluster.nodes.items():
        node.kill()
        node.wait(PATIENCE)
        shutil.rmtree(cluster.folder / "data" / name)
    shutil.rmtree(cluster.folder / "keys" / "keepsakes")
    for key in (cluster.folder / "keys").glob("node*.key"):
        key.write_text(re.sub(r"cluster_made \d+", f"cluster_made {int(time.time()) - WEEK}", key.read_text()))
    for name in cluster.ports:
        cluster.start_node(name, *options)


class FoundingTest(unittest.TestCase):
    def test_they_wait_for_an_order_once_init_is_a_day_old(self) -> None:
        with Cluster() as cluster:
            cluster.agent.kill()
            replace_machines_a_week_after_init(cluster)
            wait_until(lambda: cluster.run("status").stdout.count("starting") >= 3, "the seats answer")
            for _ in throughout(4):
                self.assertEqual(cluster.status()["conductor"], "")
            self.assertIn("--new-cluster", cluster.run("status").stdout)
            self.assertEqual(cluster.run("promote", "node2").returncode, 0)
            cluster.wait_until_ready("node1")
            self.assertIn("lost their disks", cluster.run("finish").stdout)

            replace_machines_a_week_after_init(cluster, "--new-cluster")
            cluster.wait_until_ready("node1")


if __name__ == "__main__":
    unittest.main()
