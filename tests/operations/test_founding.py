"""Seats that have lost their disks and keepsakes do not pass for a new cluster."""
import re
import shutil
import unittest

from cluster import PATIENCE, Cluster, throughout, wait_until

DAY = 86400
BEGUN = "cluster_has begun"


class Venue(Cluster):
    """Each node is installed from the engineer's folder, and cannot tell that folder anything."""

    days_after_init = 0

    def start_node(self, name: str, *options: str) -> None:
        key = self.folder / name / "node.key"
        key.parent.mkdir()
        shutil.copy(self.folder / "keys" / f"node-{name}.key", key)
        key.write_text(re.sub(r"(?<=cluster_made )\d+", lambda made: str(int(made[0]) - self.days_after_init * DAY),
                              key.read_text()))
        super().start_node(name, "--key", str(key), *options)


class LateVenue(Venue):
    days_after_init = 7
    waited_for_begin: bool | None = None

    def wait_until_ready(self, node: str) -> None:
        if self.waited_for_begin is None:
            self.waited_for_begin = stays_leaderless(self)
            self.run("begin").check_returncode()
        super().wait_until_ready(node)


def stays_leaderless(cluster: Cluster) -> bool:
    wait_until(lambda: [node["state"] for node in cluster.status()["nodes"]].count("down") == 0, "the seats answer")
    return all(cluster.status()["conductor"] == "" for _ in throughout(3))


def replace_machines(cluster: Cluster) -> None:
    cluster.agent.kill()
    for name, node in cluster.nodes.items():
        node.kill()
        node.wait(PATIENCE)
        shutil.rmtree(cluster.folder / "data" / name)
        shutil.rmtree(cluster.folder / name)
    for name in cluster.ports:
        cluster.start_node(name)


class FoundingTest(unittest.TestCase):
    def test_a_first_install_needs_no_order_and_a_second_does(self) -> None:
        with Venue() as cluster:
            replace_machines(cluster)
            self.assertTrue(stays_leaderless(cluster))
            self.assertIn("framealign begin", cluster.run("status").stdout)
            self.assertEqual(cluster.run("promote", "node2").returncode, 0)
            cluster.wait_until_ready("node1")
            self.assertIn("lost their disks", cluster.run("finish").stdout)

    def test_a_late_one_waits_for_begin_which_works_only_once(self) -> None:
        with LateVenue() as cluster:
            self.assertTrue(cluster.waited_for_begin)
            self.assertEqual(cluster.run("begin").returncode, 0, "a cluster that runs is left as it is")
            replace_machines(cluster)
            self.assertIn("--afresh", cluster.run("begin").stderr)
            self.assertEqual(cluster.run("begin", "--afresh").returncode, 0)
            cluster.wait_until_ready("node1")

    def test_a_node_uses_up_the_permit_in_its_own_key(self) -> None:
        with Venue() as cluster:
            wait_until(lambda: BEGUN in (cluster.folder / "node1/node.key").read_text(), "it is used up")

    def test_a_key_for_an_added_node_withdraws_it_from_the_engineers_folder(self) -> None:
        with Venue() as cluster:
            keys = cluster.folder / "keys"
            for file in [*keys.glob("node*.key"), keys / "records/cluster.made"]:  # As if `status` had not run.
                file.write_text(file.read_text().replace(BEGUN, ""))
            cluster.run("key", "issue", "added", "--role", "node").check_returncode()
            self.assertIn(BEGUN, (keys / "added.key").read_text())
            self.assertIn(BEGUN, (keys / "node-node1.key").read_text())


if __name__ == "__main__":
    unittest.main()
