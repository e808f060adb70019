"""Seats that have lost their disks and keepsakes do not pass for a new cluster."""
import shutil
import unittest

from cluster import PATIENCE, Cluster, throughout, wait_until


class Venue(Cluster):
    """Each node has a copy of all that `init` wrote, as on a machine of its own. `order` begins the cluster."""

    def __init__(self, order: str) -> None:
        super().__init__()
        self.order = order
        self.waited_for_it = False

    def start_node(self, name: str, *options: str) -> None:
        if not (self.folder / "backup").exists():
            shutil.copytree(self.folder / "keys", self.folder / "backup")
        shutil.copytree(self.folder / "backup", self.folder / name)
        super().start_node(name, "--key", str(self.folder / name / "node.key"), *options)

    def wait_until_ready(self, node: str) -> None:
        if self.order:
            self.waited_for_it = stays_leaderless(self)
            self.run(self.order)
            self.order = ""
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
        shutil.rmtree(cluster.folder / name, ignore_errors=True)
    shutil.rmtree(cluster.folder / "keys" / "keepsakes", ignore_errors=True)
    for name in cluster.ports:
        cluster.start_node(name)


class FoundingTest(unittest.TestCase):
    def test_nodes_beside_the_permit_begin_by_themselves_but_only_once(self) -> None:
        with Cluster() as cluster:
            replace_machines(cluster)
            self.assertTrue(stays_leaderless(cluster))
            self.assertIn("framealign begin", cluster.run("status").stdout)
            self.assertEqual(cluster.run("promote", "node2").returncode, 0)
            cluster.wait_until_ready("node1")
            self.assertIn("lost their disks", cluster.run("finish").stdout)

    def test_nodes_elsewhere_wait_for_begin_which_works_only_once(self) -> None:
        with Venue("begin") as cluster:
            self.assertTrue(cluster.waited_for_it)
            self.assertEqual(cluster.run("begin").returncode, 0, "a cluster that runs is left as it is")
            replace_machines(cluster)
            self.assertIn("--afresh", cluster.run("begin").stderr)
            self.assertIn("--afresh", cluster.run("begin", "--key", str(cluster.folder / "backup/admin.key")).stderr)
            self.assertTrue(stays_leaderless(cluster))
            self.assertEqual(cluster.run("begin", "--afresh").returncode, 0)
            cluster.wait_until_ready("node1")

    def test_so_does_check(self) -> None:
        with Venue("check") as cluster:
            replace_machines(cluster)
            wait_until(lambda: "framealign begin" in cluster.run("status").stdout, "the seats answer")
            cluster.run("check")
            self.assertEqual(cluster.status()["conductor"], "")


if __name__ == "__main__":
    unittest.main()
