"""Restarts, drains and deaths of nodes, as an engineer handles them."""
import json
import unittest

from cluster import PATIENCE, free_node_port, wait_until
from small_show import ShowTest, groups_in, numbers_in


class ChangingNodesTest(ShowTest):
    def test_a_recorder_misses_nothing_through_a_rolling_restart_and_a_drain(self) -> None:
        cluster = self.cluster
        record = cluster.folder / "record"
        with record.open("w") as file:
            recorder = cluster.start(cluster.program, "watch", "--json", "--complete", "cam-0", stdout=file)
        for name in list(cluster.nodes):
            cluster.nodes[name].terminate()
            self.assertEqual(cluster.nodes[name].wait(PATIENCE), 0)
            cluster.start_node(name)
            cluster.wait_until_ready(name)

        self.assertIn("no running node is named node9", cluster.run("drain", "node9").stderr)
        self.assertEqual(cluster.run("drain", "node1").returncode, 0)
        self.assertEqual(cluster.nodes["node1"].wait(PATIENCE), 0)
        self.assertIn("two other nodes must be up", cluster.run("drain", "node2").stderr)

        size = record.stat().st_size
        wait_until(lambda: record.stat().st_size > size + 50_000, "the recorder has gone on")
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        self.assert_unbroken(numbers_in(groups_in(record.read_text()), "cam-0"))

    def test_a_revocation_goes_to_the_members_and_not_to_the_settings_seats(self) -> None:
        cluster = self.cluster
        cluster.ports["heir"] = free_node_port()
        heir = f"127.0.0.1:{cluster.ports['heir']}"
        cluster.start_node("heir", "--listen", heir)
        cluster.wait_until_ready("heir")
        self.assertEqual(cluster.run("drain", "node1").returncode, 0)
        self.assertEqual(cluster.nodes["node1"].wait(PATIENCE), 0)

        cluster.run("key", "issue", "guest", "--role", "output").check_returncode()
        revoked = cluster.run("key", "revoke", "guest")
        self.assertEqual(revoked.returncode, 0, revoked.stdout)
        self.assertIn(f"{heir}: revoked", revoked.stdout)

        cluster.nodes["heir"].kill()
        cluster.nodes["heir"].wait(PATIENCE)
        self.assertEqual(cluster.run("key", "revoke", "guest").returncode, 1)

    def test_the_page_outlives_the_conductor_and_a_last_node_can_be_promoted(self) -> None:
        cluster = self.cluster
        dead = cluster.status()["conductor"]
        second, last = (name for name in cluster.nodes if name != dead)
        cluster.nodes[dead].kill()

        def page_shows_the_handover() -> bool:
            status = json.loads(cluster.fetch(last, "status.json"))
            return status["conductor"] in (second, last) and f"node {dead} is down" in str(status["problems"]) and [
                camera["state"] for camera in status["cameras"]] == ["on_air", "on_air"]

        wait_until(page_shows_the_handover, "the page shows a new conductor")
        self.assertIn(f'framealign_node_up{{node="{dead}"}} 0', cluster.fetch(last, "metrics"))
        self.assertIn("FAIL  one node down", cluster.run("check").stdout)

        follower = last if cluster.status()["conductor"] == second else second
        refused = cluster.run("promote", follower)
        self.assertRegex(refused.stderr, "is conducting, so a promotion would cut the show in two.*--force")
        self.assertNotEqual(refused.returncode, 0)

        cluster.nodes[second].kill()
        wait_until(lambda: "framealign promote" in cluster.run("status").stdout, "status advises a promotion")
        self.assertEqual(cluster.run("promote", last).stdout, f"{last} is the conductor\n")


if __name__ == "__main__":
    unittest.main()
