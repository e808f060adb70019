"""Declarations of genlock, from the library to `check`."""
import unittest

import framealign
from cluster import Cluster, wait_until

SECOND = 10**9
TICKS_PER_SECOND = 90000
OUT_OF_STEP = 7 * 10**6


class GenlockTest(unittest.TestCase):
    def test_check_names_a_false_declaration_and_asks_for_a_missing_one(self) -> None:
        cluster = self.enterContext(Cluster())
        publisher = self.enterContext(framealign.Publisher(settings=cluster.settings))
        cameras = [(publisher.open_camera("wide", genlocked=True), 0),
                   (publisher.open_camera("close", genlocked=True), 0),
                   (publisher.open_camera("unplugged", genlocked=True), OUT_OF_STEP),
                   (publisher.open_camera("drone", genlocked=False), OUT_OF_STEP),
                   (publisher.open_camera("phone-a", 25), 0),
                   (publisher.open_camera("phone-b", 25), OUT_OF_STEP)]

        def check() -> str:
            second = (framealign.now_ns() - OUT_OF_STEP) // SECOND
            for camera, lateness in cameras:
                camera.anchor(second * TICKS_PER_SECOND, second * SECOND + lateness)
            return cluster.run("check").stdout

        wait_until(lambda: "unplugged is declared genlocked, but" in check(), "the declaration is contradicted")
        printed = check()
        self.assertEqual(printed.count(" is declared "), 1)
        self.assertIn("genlock in doubt for phone-a, phone-b;", printed)
        self.assertIn("3 declared genlocked, 1 free-running, 2 undeclared", printed)
        self.assertIn("unplugged is declared genlocked, but", cluster.run("status").stdout)


if __name__ == "__main__":
    unittest.main()
