"""`framealign gateway`, through the example that uses no library."""
import re
import signal
import sys
import unittest
from pathlib import Path

from cluster import wait_until
from small_show import ShowTest

EXAMPLE = Path(__file__).parents[2] / "examples/plain_client.py"


class GatewayTest(ShowTest):
    def test_the_example_carries_on_through_its_own_pause_and_its_gateways_death(self) -> None:
        cluster = self.cluster
        socket, printout = cluster.folder / "gateway.sock", cluster.folder / "printout"
        command = cluster.program, "gateway", "--listen", f"unix:{socket}"
        gateway = cluster.start(*command)
        with printout.open("w") as file:
            client = cluster.start(sys.executable, EXAMPLE, socket, "cam-0", "cam-1", stdout=file)

        def groups() -> list[int]:
            return [int(number) for number in re.findall(r"group (\d+): cam-0 has 1000 bytes", printout.read_text())]

        def await_groups() -> None:
            before = len(groups())
            wait_until(lambda: len(groups()) > before + 30, "groups come")

        await_groups()
        client.send_signal(signal.SIGSTOP)
        gateway.kill()
        gateway.wait()
        gateway = cluster.start(*command)
        cluster.run("watch", "cam-0", "--count", "60").check_returncode()  # Meanwhile its frames expire.
        gaps_before = printout.read_text().count("gap: cam-0")
        client.send_signal(signal.SIGCONT)
        await_groups()
        self.assertGreater(printout.read_text().count("gap: cam-0"), gaps_before)
        self.assertEqual(groups(), sorted(set(groups())))
        gateway.terminate()
        self.assertEqual(gateway.wait(), 0)

    def test_a_local_recorder_keeps_its_hold_through_its_gateways_death_whatever_its_instance(self) -> None:
        cluster = self.cluster
        socket, printout = cluster.folder / "gateway.sock", cluster.folder / "printout"
        source = EXAMPLE.read_text().replace('"<?q", False', '"<?q", True').replace("+ instance)", "+ os.urandom(8))")
        with printout.open("w") as file:
            cluster.start(sys.executable, "-c", source, socket, "cam-0", stdout=file)
        for _ in range(2):
            gateway = cluster.start(cluster.program, "gateway", "--listen", f"unix:{socket}")
            before = printout.read_text().count("group")
            wait_until(lambda: printout.read_text().count("group") > before + 120, "groups come")
            wait_until(lambda: any(hold["recorder_connected"] for hold in cluster.status()["holds"]), "it has a hold")
            self.assertEqual(len(cluster.status()["holds"]), 1)
            gateway.kill()
            gateway.wait()

    def test_tcp_needs_a_key_that_can_check_others(self) -> None:
        key = str(self.cluster.folder / "keys/output.key")
        refused = self.cluster.run("gateway", "--listen", "127.0.0.1:1", "--key", key)
        self.assertEqual(refused.returncode, 2)
        self.assertIn('needs a key with the role "node"', refused.stderr)


if __name__ == "__main__":
    unittest.main()
