"""A pair of relays from the settings, with real keys."""
import subprocess
import unittest

from cluster import free_node_port, wait_until
from small_show import ShowTest, groups_in, numbers_in
from two_networks import TwoNetworks, can_make_bridges


class SiteTest(ShowTest):
    def name_relays(self, *addresses: str) -> None:
        text = self.cluster.settings.read_text().split("[site]")[0]
        self.cluster.settings.write_text(f"{text}[site]\nrelays = {list(addresses)}\n")

    def relays(self) -> dict[str, str]:
        return {relay["state"]: relay["address"] for relay in self.cluster.status()["relays"] if relay["outputs"] == 1}

    def test_an_output_outlasts_the_relay_that_pulls_and_gets_only_its_keys_cameras(self) -> None:
        cluster = self.cluster
        self.assertIn("name no relay", cluster.run("relay").stderr)
        addresses = [f"127.0.0.1:{free_node_port()}" for _ in range(2)]
        self.name_relays(addresses[0], addresses[0])
        self.assertIn("different addresses", cluster.run("relay").stderr)

        self.name_relays(*addresses)
        relays = {address: cluster.start(cluster.program, "relay", "--address", address) for address in addresses}
        key = cluster.run("key", "issue", "guest", "--role", "output", "--cameras", "cam-0").stdout.strip()
        shown = cluster.folder / "shown"
        with shown.open("w") as file:
            watcher = cluster.start(cluster.program, "watch", "--json", "--key", key, "cam-0", "cam-1", stdout=file)
        wait_until(lambda: set(self.relays()) == {"pulling", "following"}, "both relays serve it")
        wait_until(lambda: shown.read_text().count('"seq"') > 60, "it has frames")

        relays[self.relays()["pulling"]].kill()
        wait_until(lambda: set(self.relays()) == {"pulling", "silent"}, "the other has taken over")
        self.assertRegex(cluster.run("check").stdout, "the relay at .* has been silent")
        before = shown.read_text().count('"seq"')
        wait_until(lambda: shown.read_text().count('"seq"') > before + 30, "it still gets frames")
        watcher.terminate()
        watcher.wait()
        groups = groups_in(shown.read_text())
        self.assert_unbroken(numbers_in(groups, "cam-0"))
        self.assertEqual(numbers_in(groups, "cam-1"), [])

    def test_a_relay_listens_on_both_networks(self) -> None:
        port = free_node_port()
        self.name_relays(f"127.0.0.1:{port}+127.0.0.1:{free_node_port()}")
        self.assertIn("on one network", self.cluster.run("relay").stderr)

        self.name_relays(f"127.0.0.1:{port}+127.0.0.2:{port}")
        self.cluster.start(self.cluster.program, "relay")
        wait_until(lambda: self.cluster.status()["relays"], "it runs")
        # Nothing answers this output at the first address.
        self.name_relays(f"127.0.0.3:{port}+127.0.0.2:{port}")
        shown = self.cluster.folder / "shown"
        with shown.open("w") as file:
            self.cluster.start(self.cluster.program, "watch", "--json", "cam-0", stdout=file)
        wait_until(lambda: shown.read_text().count('"seq"') > 60, "it has frames")


@unittest.skipUnless(can_make_bridges(), "this system lets no user make network namespaces with bridges")
class RelayOnItsOwnMachineTest(unittest.TestCase):
    def test_live_frames_reach_an_output_by_udp(self) -> None:
        plant = self.enterContext(TwoNetworks())
        with plant.settings.open("a") as file:
            file.write(f'[site]\nrelays = ["{plant.address_of("node4", 0)}:7500"]\n')
        plant.start_on("node4", "relay")
        plant.start_on("stage", "generate", "--cameras=1", "--mbps=1")
        plant.start_on("gallery", "watch", "camera-0", stdout=subprocess.DEVNULL)
        wait_until(lambda: any(output["frames"] > 120 for output in plant.status()["outputs"]), "it has frames")
        links = plant.status()["outputs"][0]["links"]
        self.assertEqual([link["udp_is_blocked"] for link in links if "relay" in link["node"]], [False])


if __name__ == "__main__":
    unittest.main()
