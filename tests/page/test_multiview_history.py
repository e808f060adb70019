"""The multiview in a real browser, where the history runs out or has a break."""
import unittest

from browser import open_browser
from cluster import PATIENCE, Cluster, wait_until
from multiview import Desk, Multiview
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from studio import FPS, Camera, Studio

FULL = ["a", "b", "c", "d"]
ALL_LOCKED = dict.fromkeys(FULL, "locked")
EXPIRED = dict.fromkeys(FULL, "expired")


class HistoryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster())
        self.studio = Studio(self.cluster)
        self.studio.roll([Camera(name) for name in FULL])
        self.studio.wait_until_aligned(FULL)
        multiview = Multiview(self.studio, "--delay-ms 1000")
        self.desk = Desk(self.enterContext(open_browser(1280, 900)), multiview.port)
        self.desk.sign_in(multiview.issue("desk"))
        self.desk.wait_for("live", ALL_LOCKED)

    def test_a_slow_replay_that_the_history_overtakes_says_so_and_keeps_its_place(self) -> None:
        self.desk.press(" ")
        self.desk.wait_for("paused", ALL_LOCKED)
        before = self.seconds_on_the_clock()
        flood = self.studio.shell("exec framealign generate --prefix z --cameras 8 --mbps 60 --duration-s 20")
        self.assertEqual(flood.wait(PATIENCE), 0)  # every ring has been overwritten
        self.desk.press("--")
        self.desk.wait_for("replay", EXPIRED)
        self.desk.press(Keys.RIGHT)
        self.desk.wait_for("paused", EXPIRED)
        self.assertEqual(self.desk.text(".tile .label").lower(), "no longer in history")
        self.assertLess((self.seconds_on_the_clock() - before) % 86400, 8)

    def test_a_replay_across_a_restart_of_all_nodes_counts_only_time_that_passed(self) -> None:
        def plays_past(number: int) -> None:
            wait_until(lambda: self.desk.look().locked.get("a", 0) > number, f"picture {number} has been shown")
        plays_past(self.studio.number_now() + FPS)
        before = self.desk.wait_for("live", ALL_LOCKED).tiles["a"]
        for node in self.cluster.nodes.values():
            node.kill()
            node.wait()
        for name in self.cluster.ports:
            self.cluster.start_node(name)
        for name in self.cluster.ports:
            self.cluster.wait_until_ready(name)
        after = self.studio.number_now() + 3 * FPS
        plays_past(after)

        self.desk.press("g", before.timecode, Keys.ENTER)
        self.assertEqual(self.desk.wait_for("paused", ALL_LOCKED).locked["a"], before.number)
        self.desk.take_looks()
        self.desk.press(" ")
        plays_past(after)
        looks = self.desk.take_looks()
        dark_ms = sum(later.ms - look.ms for look, later in zip(looks, looks[1:])
                      if look.tiles["a"].state == "no_signal")
        self.assertLess(dark_ms, 3000)

    def seconds_on_the_clock(self) -> int:
        clock = self.desk.browser.find_element(By.ID, "timecode").get_attribute("value")
        return sum(int(clock[at:at + 2]) * unit for at, unit in ((0, 3600), (3, 60), (6, 1)))


if __name__ == "__main__":
    unittest.main()
