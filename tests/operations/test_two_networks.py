"""A show on two real bridges, set up as the manual says."""
import json
import unittest

from cluster import PATIENCE, wait_until
from two_networks import NODES, TwoNetworks, can_make_bridges


@unittest.skipUnless(can_make_bridges(), "this system lets no user make network namespaces with bridges")
class TwoNetworksTest(unittest.TestCase):
    def setUp(self) -> None:
        self.plant = self.enterContext(TwoNetworks())
        self.record = self.plant.folder / "record"

    def frames(self) -> list[dict[str, int]]:
        return [frame for line in self.record.read_text().split("\n")[:-1] for frame in json.loads(line)["frames"]]

    def watch_for(self, frames: int) -> int:
        """Returns their bytes."""
        first = len(self.frames())
        wait_until(lambda: len(self.frames()) >= first + frames, "the output has gone on")
        return sum(frame["bytes"] for frame in self.frames()[first:])

    def problems(self) -> str:
        return " ".join(problem["text"] for problem in self.plant.status()["problems"])

    def expect_a_copy_on_each_network(self) -> None:
        before = self.plant.bytes_sent("stage")
        watched = self.watch_for(120)
        for earlier, later in zip(before, self.plant.bytes_sent("stage"), strict=True):
            self.assertAlmostEqual((later - earlier) / watched, 1.1, delta=0.5)

    def expect_refusals(self) -> None:
        start = ["node", "--name", "node4", "--listen", "192.0.2.4:7400", "--second-address"]
        self.assertIn("on one network; second_address", self.plant.run(*start, "192.0.2.99:7400", host="node4").stderr)
        self.assertIn("is not this machine's", self.plant.run(*start, "198.51.100.99:7400", host="node4").stderr)
        self.plant.shell("node4", "ip address add 203.0.113.4/24 dev card0")
        self.assertIn("are both on card0", self.plant.run(*start, "203.0.113.4:7400", host="node4").stderr)
        start[4] = f"{self.plant.address_of('node4', 1)}:7400"
        self.assertIn("in the same order", self.plant.run(*start, "192.0.2.4:7400", host="node4").stderr)

    def test_either_network_can_die_and_check_finds_a_host_with_one(self) -> None:
        plant = self.plant
        plant.start_on("stage", "generate", "--cameras=1", "--mbps=4", "--genlocked", "--buffer-ms=5")
        self.expect_refusals()
        with self.record.open("w") as file:
            output = plant.start_on("gallery", "watch", "--json", "--name=mixer", "--delay=800", "camera-0",
                                    stdout=file)
        self.watch_for(30)
        self.expect_a_copy_on_each_network()

        plant.cut(0)
        (plant.folder / "show.toml").write_text(
            '[[node]]\nname = "node{4..5}"\nsecond_address = "198.51.100.{1}:7400"\n')
        plant.start_node("node4", "--listen", f"{self.plant.address_of('node4', 0)}:7400")
        self.assertIn("camera-0#", plant.run("watch", "--count=1", "--rewind=2", "camera-0").stdout)
        wait_until(lambda: "the first network is down" in self.problems(), "status names the network")
        wait_until(lambda: plant.nodes_up() == [*NODES, "node4"], "a node has joined by the second network")
        plant.mend(0)
        wait_until(lambda: "network" not in self.problems(), "the first network is back")
        self.watch_for(180)
        plant.cut(1)
        self.watch_for(90)
        plant.mend(1)

        plant.shell("gallery", "ip link delete card1; ip route add 198.51.100.0/24 dev card0")
        wait_until(lambda: "mixer has only one network, since it reaches both by card0" in self.problems(),
                   "status names the output")
        self.assertRegex(plant.run("check").stdout, r"(?s)FAIL  networks .*mixer has only one network")
        output.terminate()
        self.assertEqual(output.wait(PATIENCE), 0)
        numbers = [frame["seq"] for frame in self.frames()]
        self.assertEqual(numbers, list(range(numbers[0], numbers[-1] + 1)))


if __name__ == "__main__":
    unittest.main()
