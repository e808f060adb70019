"""A hold can be larger than any other request."""
import unittest

from cluster import Cluster, wait_until


class WideHold(unittest.TestCase):
    def test_the_nodes_take_the_hold_of_an_output_with_many_long_names(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.start_cameras(1)
        names = [f"{number:0128}" for number in range(6000)]
        with (cluster.folder / "groups").open("w") as groups:
            cluster.start(cluster.program, "watch", "--complete", "--name", "wide", "cam-0", *names, stdout=groups)
        wait_until(lambda: "Recordings checked: wide" in cluster.run("finish", "--timeout", "0").stdout,
                   "the nodes have its hold")


if __name__ == "__main__":
    unittest.main()
