"""Racks are declared on a running cluster, in each of the ways that the manual gives."""
import signal
import unittest

from cluster import PATIENCE, free_node_port, wait_until
from small_show import ShowTest, groups_in, numbers_in


class RacksTest(ShowTest):
    def racks(self, only_seats: bool = False) -> str:
        return "".join(node["rack"] or "-" for node in self.cluster.status()["nodes"] if node["seat"] or not only_seats)

    def test_declaring_racks_on_air_spreads_the_seats_and_one_rack_can_then_fail(self) -> None:
        cluster = self.cluster
        self.assertRegex(cluster.run("check").stdout, r"warn  racks .*\n +all nodes are on one host")
        record = cluster.folder / "record"
        with record.open("w") as file:
            recorder = cluster.start(cluster.program, "watch", "--json", "--complete", "cam-0", stdout=file)

        show = cluster.folder / "show.toml"
        show.write_text('[[node]]\nname = "node{1..2}"\nrack = "x"\n')
        cluster.settings.write_text(cluster.settings.read_text().replace('"node3"\n', '"node3"\nrack = "y"\n'))
        for node in cluster.nodes.values():
            node.send_signal(signal.SIGHUP)
        wait_until(lambda: self.racks() == "xxy", "the nodes have read their racks")
        self.assertRegex(cluster.run("check").stdout, r"FAIL  racks .*\n +rack x has a majority of the seats")

        show.write_text('[[node]]\nname = "node1"\nrack = ""\n')
        self.assertRegex(cluster.run("show").stderr, r"show.toml:3: .*rack")
        cluster.nodes["node1"].terminate()
        cluster.nodes["node1"].wait(PATIENCE)
        cluster.start_node("node1")
        cluster.ports["node4"] = free_node_port()
        cluster.start_node("node4", "--listen", f"127.0.0.1:{cluster.ports['node4']}", "--rack", "z")
        for name in cluster.nodes:
            cluster.wait_until_ready(name)
        wait_until(lambda: self.racks(only_seats=True) == "xyz", "a seat has moved")
        wait_until(lambda: cluster.status()["single_copy_frames"] == 0, "the copies have moved")
        self.assertNotIn("FAIL  racks", cluster.run("check").stdout)

        cluster.nodes["node1"].kill()
        cluster.nodes["node2"].kill()
        wait_until(lambda: cluster.status()["conductor"] in ("node3", "node4"), "the other racks conduct")
        size = record.stat().st_size
        wait_until(lambda: record.stat().st_size > size + 100_000, "the recorder has gone on")
        recorder.terminate()
        self.assertEqual(recorder.wait(PATIENCE), 0)
        self.assert_unbroken(numbers_in(groups_in(record.read_text()), "cam-0"))

    def test_an_arbiter_joins_takes_no_camera_and_cannot_be_promoted(self) -> None:
        cluster = self.cluster
        cluster.ports["node4"] = free_node_port()
        cluster.start_node("node4", "--listen", f"127.0.0.1:{cluster.ports['node4']}", "--arbiter")
        cluster.wait_until_ready("node4")
        arbiter = cluster.status()["nodes"][-1]
        self.assertEqual((arbiter["arbiter"], arbiter["cameras"]), (True, 0))
        self.assertIn("an arbiter cannot conduct", cluster.run("promote", "node4", "--force").stderr)


if __name__ == "__main__":
    unittest.main()
