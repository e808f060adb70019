"""Disks that are wiped, deleted, mixed up or counted twice, with real processes."""
import os
import re
import shutil
import time
import unittest
from pathlib import Path

from cluster import PATIENCE, Cluster, wait_until
from small_show import ShowTest, groups_in, numbers_in

CAMERAS = ("cam-0", "cam-1")


class CopiesTest(ShowTest):
    def setUp(self) -> None:
        super().setUp()
        self.began = time.monotonic()
        self.shown = groups_in(self.cluster.run("watch", "--json", "--complete", "--count", "200", *CAMERAS).stdout)

    def end_the_show(self) -> None:
        self.cameras.terminate()
        self.assertEqual(self.cameras.wait(PATIENCE), 0)
        self.assertIn("safe to pull the power", self.cluster.run("finish").stdout)

    def ring_of(self, node: str) -> Path:
        return self.cluster.folder / "data" / node / "ring"

    def kill(self, node: str) -> None:
        self.cluster.nodes[node].kill()
        self.cluster.nodes[node].wait(PATIENCE)

    def wipe(self, node: str) -> None:
        self.kill(node)
        shutil.rmtree(self.ring_of(node).parent)

    def holders(self) -> list[str]:
        return [node["name"] for node in self.cluster.status()["nodes"] if node["cameras"] > 0]

    def assert_a_replay_has_what_was_shown(self) -> None:
        rewind = str(round(time.monotonic() - self.began + 3))
        replay = groups_in(
            self.cluster.run("watch", "--json", "--complete", "--rewind", rewind, "--for", "8", *CAMERAS).stdout)
        for camera in CAMERAS:
            shown = set(numbers_in(self.shown, camera))
            self.assertGreater(len(shown), 50)
            self.assertLessEqual(shown, set(numbers_in(replay, camera)))

    def test_wiping_each_node_once_the_last_is_ready_loses_nothing(self) -> None:
        self.end_the_show()
        for node in list(self.cluster.nodes):
            self.wipe(node)
            self.cluster.start_node(node)
            self.cluster.wait_until_ready(node)
        self.assert_a_replay_has_what_was_shown()

    def test_finish_waits_for_second_copies_and_never_trusts_a_last_node(self) -> None:
        self.end_the_show()
        first, second = self.holders()[:2]
        self.wipe(first)
        self.assertIn("safe to pull the power", self.cluster.run("finish").stdout)
        self.wipe(second)
        finish = self.cluster.run("finish", "--timeout", "5", "--without", first, "--without", second)
        self.assertEqual(finish.returncode, 1)
        self.assertIn("frames have only one copy", finish.stdout)
        for node in (first, second):
            self.cluster.start_node(node)
        self.assertIn("safe to pull the power", self.cluster.run("finish").stdout)
        self.assert_a_replay_has_what_was_shown()

    def test_a_ring_that_is_deleted_or_truncated_is_an_error_and_no_copy(self) -> None:
        self.end_the_show()
        cluster = self.cluster
        for node, word in (("node1", "deleted"), ("node2", "truncated")):
            if word == "deleted":
                self.ring_of(node).unlink()
            else:
                os.truncate(self.ring_of(node), 4096)
            error = f"ERROR +node {node} has lost its ring: .* was {word}"
            wait_until(lambda: re.search(error, cluster.run("status").stdout), "status says so")
            self.assertRegex(cluster.run("status").stdout, error, "and it stays")
            wait_until(lambda: not cluster.fetch(node, "readyz"), "it is not ready")
            self.assertIn("safe to pull the power", cluster.run("finish").stdout)
            self.wipe(node)
            cluster.start_node(node)
            cluster.wait_until_ready(node)
        self.wipe("node3")
        self.assert_a_replay_has_what_was_shown()

    def test_another_clusters_ring_is_refused_and_left_whole_until_it_is_adopted(self) -> None:
        self.end_the_show()
        node = self.holders()[0]
        self.kill(node)
        with Cluster() as other:
            other.nodes[node].kill()
            other.nodes[node].wait(PATIENCE)
            data = ("--data", str(self.cluster.folder / "data"))
            refused = other.run("node", "--name", node, *data)
            self.assertNotEqual(refused.returncode, 0)
            self.assertIn("another cluster's frames", refused.stderr)
            self.cluster.start_node(node)
            self.cluster.wait_until_ready(node)
            self.assertIn(node, self.holders())

            self.kill(node)
            other.start_node(node, *data, "--adopt-ring")
            other.wait_until_ready(node)


if __name__ == "__main__":
    unittest.main()
