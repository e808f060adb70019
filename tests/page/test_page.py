"""The status page in a real browser, and the metrics under promtool. Screenshots are left in the build folder."""
import os
import re
import shutil
import subprocess
import unittest
import urllib.request
from collections.abc import Callable
from pathlib import Path

from browser import open_browser
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

HERE = Path(os.environ["FRAMEALIGN_BUILD"]) / "tests/page"
PACKAGING = Path(__file__).parents[2] / "packaging"
PROMTOOL = shutil.which("promtool") or Path(__file__).parents[2] / "build/tools/usr/bin/promtool"  # from scripts/test
MARKUP_NAME = "<img src=x onerror=alert(1)>"


class SiteTest(unittest.TestCase):
    def serve(self, cameras: int) -> str:
        self.site = self.enterContext(subprocess.Popen(
            [HERE / "made_up_site", str(cameras)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        assert self.site.stdout
        return self.site.stdout.readline().strip()


class PageTest(SiteTest):
    def open(self, cameras: int) -> None:
        self.browser = self.enterContext(open_browser())
        self.browser.get(self.serve(cameras))
        self.wait_until(lambda: self.count(".tile") == cameras)

    def wait_until(self, holds: Callable[[], bool]) -> None:
        WebDriverWait(self.browser, 60).until(lambda _: holds())

    def count(self, selector: str) -> int:
        return len(self.browser.find_elements(By.CSS_SELECTOR, selector))

    def text(self, selector: str) -> str:
        return str(self.browser.find_element(By.CSS_SELECTOR, selector).text)

    def click(self, selector: str) -> None:
        self.browser.find_element(By.CSS_SELECTOR, selector).click()

    def test_240_cameras_show_their_states_and_what_to_do(self) -> None:
        self.open(240)
        self.click('.tile[value="stage-3"]')
        self.browser.save_screenshot(str(HERE / "240.png"))
        self.assertEqual([self.count(f".tile.{state}") for state in ("late", "unsynced", "offline")], [1, 4, 4])
        self.assertIn("stage-3 buffers 1.62 s; it needs under 1.3 s", self.text("#problems"))
        self.assertIn("Least margin in the last", self.text("#chosen"))

        self.assertIn(MARKUP_NAME, self.text("#problems"))
        self.assertEqual(self.count("img"), 0)

        self.site.terminate()
        self.wait_until(lambda: self.text("#verdict") == "No answer")
        self.assertIn("node2", self.text("#stale"))

    def test_2400_cameras_fit_one_screen_and_can_be_narrowed(self) -> None:
        self.open(2400)
        self.browser.save_screenshot(str(HERE / "2400.png"))
        wall = self.browser.find_element(By.ID, "cameras").rect
        self.assertLess(wall["y"] + wall["height"], 1080)

        self.click("#states .offline")
        self.assertEqual(self.count(".tile"), 4)
        self.assertIn("stage-36", self.text("#cameras"))
        self.click("#states .offline")
        self.browser.find_element(By.ID, "search").send_keys("PC-599")
        self.assertEqual(self.count(".tile"), 4)
        self.assertIn("stage-2399", self.text("#cameras"))


class MetricsTest(SiteTest):
    def test_promtool_accepts_the_metrics_and_the_rules_use_only_those(self) -> None:
        with urllib.request.urlopen(self.serve(240) + "metrics") as response:
            metrics = response.read().decode()
        subprocess.run([PROMTOOL, "check", "metrics"], input=metrics, text=True, check=True)
        names = re.findall(r"framealign_\w+", (PACKAGING / "alerts.yml").read_text())
        self.assertEqual([name for name in names if f"# TYPE {name} " not in metrics], [])

    def test_alerts_fire_when_they_should(self) -> None:
        subprocess.run([PROMTOOL, "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)


if __name__ == "__main__":
    unittest.main()
