"""The status page in a real browser, and the metrics under promtool. Screenshots are left in the build folder."""
import os
import re
import shutil
import signal
import subprocess
import unittest
import urllib.request
from collections.abc import Callable
from pathlib import Path

from browser import become_phone, open_browser
from cluster import STATUS_PORT_OFFSET, Cluster
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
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


class BrowserTest(SiteTest):
    def open(self, cameras: int, phone: bool = False) -> None:
        self.browser = self.enterContext(open_browser())
        if phone:
            become_phone(self.browser)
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

    def press(self, key: str) -> str:
        """Gives the value of what then has the focus."""
        self.browser.switch_to.active_element.send_keys(key)
        return str(self.browser.switch_to.active_element.get_attribute("value"))


class PageTest(BrowserTest):
    def test_240_cameras_show_their_states_and_what_to_do(self) -> None:
        self.open(240)
        self.click('.tile[value="stage-3"]')
        self.browser.save_screenshot(str(HERE / "240.png"))
        self.assertEqual([self.count(f".tile.{state}") for state in ("late", "unsynced", "offline")], [1, 4, 4])
        self.assertIn("stage-3 buffers 1.62 s; it needs under 1.3 s", self.text("#problems"))
        self.assertIn("Least margin in the last", self.text("#chosen"))
        for words in ("H.264", "Held by node1 and node2", "Watched by operator-1, "):
            self.assertIn(words, self.text("#chosen"))
        self.assertRegex(self.text("#events"), r"12 s node node2 is down \(refused\) operator-3 \(42 frames, 700 ms\)")
        self.assertIn("stage-0 pc-0 pc-1 is ready", " ".join(self.text("#standbys").split()))
        self.assertIn("a:1 pulling 0 0 40 Mbps b:1 following", " ".join(self.text("#relays").split()))

        self.assertIn(MARKUP_NAME, self.text("#problems"))
        self.assertEqual(self.count("img"), 0)

        self.site.terminate()
        self.wait_until(lambda: self.text("#verdict") == "No answer")
        self.click('.tile[value="stage-4"]')
        self.assertEqual(self.text("#verdict"), "No answer")
        link = self.browser.find_element(By.LINK_TEXT, "node2")
        self.assertEqual(link.get_attribute("href"), "http://127.0.0.1:9002/")
        self.browser.save_screenshot(str(HERE / "stale.png"))

    def test_a_recordings_holes_are_shown_and_any_camera_of_an_event_finds_it(self) -> None:
        self.open(240)
        self.assertIn("360 in holes", self.text("#outputs tr.warning:has([value=recorder-0])"))
        self.browser.find_element(By.ID, "search").send_keys("stage-38")
        self.assertIn("pc-9 has been silent", self.text("#events"))

    def test_an_event_unfolds_its_outputs_and_no_name_turns_a_line_round(self) -> None:
        self.open(240)
        self.assertIn("stage-21 is unanchored", self.text("#problems"))
        self.browser.find_element(By.ID, "search").send_keys("stage-3 buffers")
        self.assertEqual(self.text("#events").count("operator-"), 4)
        self.click("#events button")
        self.assertEqual(self.text("#events").count("operator-"), 24)

    def test_an_answer_that_stands_still_is_stale(self) -> None:
        self.open(240)
        print(file=self.site.stdin, flush=True)
        self.wait_until(lambda: self.text("#verdict") == "No answer")

    def test_what_is_missing_is_a_problem_until_it_is_dismissed(self) -> None:
        self.open(240)
        for name in ("recorder-7 has been silent", "pc-9 has been silent"):
            self.browser.find_element(By.XPATH, f'//li[contains(., "{name}")]/button').click()
            self.wait_until(lambda: name not in self.text("#problems"))
            self.assertIn(name, self.text("#events"))
        self.assertEqual((self.count(".tile.offline"), self.count(".tile.stopped")), (0, 4))
        self.assertIn("operator-2 asks for stage_5, which no agent sends", self.text("#problems"))

    def test_the_keyboard_reaches_any_details_in_a_few_keys(self) -> None:
        self.open(240)
        self.browser.find_element(By.ID, "search").click()
        stops = [self.press(Keys.TAB) for _ in range(16)]
        self.assertEqual(len([stop for stop in stops if stop.startswith(("stage-", "<img"))]), 1)
        self.assertIn("node1", stops)

        self.click('.tile[value="stage-3"]')
        self.assertEqual(self.press(Keys.ESCAPE), "stage-3")
        self.assertEqual(self.press(Keys.ARROW_RIGHT), "stage-4")
        self.assertEqual(self.press(Keys.END), "stage-239")
        self.press(Keys.ENTER)
        self.assertIn("stage-239: on air", self.text("#chosen"))
        self.assertEqual(self.press(Keys.TAB), "close")

    def test_on_a_phone_details_open_in_sight_and_names_keep_their_ends(self) -> None:
        self.open(240, phone=True)
        self.browser.save_screenshot(str(HERE / "phone.png"))
        self.assertEqual(self.browser.execute_script("return document.documentElement.scrollWidth"), 390)
        tile = '.tile[value$="close-up-2"]'
        self.click(tile)
        self.browser.save_screenshot(str(HERE / "phone-details.png"))
        panel, name, frame = (self.browser.execute_script(
            "return document.querySelector(arguments[0]).getBoundingClientRect()", selector)
            for selector in ("#chosen", f"{tile} bdi", tile))
        self.assertTrue(0 <= panel["top"] < panel["bottom"] <= 800, panel)
        self.assertTrue(name["left"] < frame["left"] < name["right"] <= frame["right"], (name, frame))
        self.assertEqual(self.browser.execute_script("""
            return [...document.querySelectorAll('#outputs tr > :not(:first-child)')]
            .filter((cell) => cell.scrollWidth > cell.clientWidth || cell.getBoundingClientRect().right > 390)"""), [])

        self.browser.execute_script("scrollTo(0, 2000)")
        self.site.terminate()
        self.wait_until(lambda: self.text("#verdict") == "No answer")
        self.assertEqual(self.browser.execute_script("return stale.getBoundingClientRect().top"), 0)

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
        self.assertEqual(self.count("#machines button"), 1)
        self.click("#machines button")
        self.assertRegex(self.text("#chosen"), r"(?s)pc-599: online.*node3 0.0 ms 0% 0 ms 700 ms")


class RealNodeTest(BrowserTest):
    def test_over_https_it_follows_a_busy_node_and_leads_away_from_one_that_is_cut_off(self) -> None:
        cluster = self.enterContext(Cluster())
        for name, port in cluster.ports.items():
            cluster.nodes[name].terminate()
            cluster.nodes[name].wait()
            cluster.start_node(name, "--status", f"0.0.0.0:{port + STATUS_PORT_OFFSET}")
            cluster.wait_until_ready(name)
        cameras = cluster.start_cameras(8)
        password = cluster.run("status", "--password").stdout.strip()
        self.browser = self.enterContext(open_browser())
        self.browser.get(cluster.page("node1").replace("http://", f"https://desk:{password}@"))
        self.wait_until(lambda: self.count(".tile.on_air") == 8)

        # The page's threads give way to all others, so they get the least when the node's processor is full.
        node = cluster.nodes["node1"]
        hog = cluster.start("sh", "-c", "while :; do :; done")
        for task in [hog.pid, *map(int, os.listdir(f"/proc/{node.pid}/task"))]:
            os.sched_setaffinity(task, [max(os.sched_getaffinity(0))])
        cameras.terminate()
        self.wait_until(lambda: self.count(".tile.stopped") == 8 and self.text("#verdict") != "No answer")
        hog.kill()

        node.send_signal(signal.SIGSTOP)
        self.wait_until(lambda: self.text("#verdict") == "No answer")
        self.browser.save_screenshot(str(HERE / "cut-off.png"))
        link = self.browser.find_element(By.LINK_TEXT, "node2").get_attribute("href") or ""
        self.assertEqual(link, cluster.page("node2").replace("http:", "https:"))
        self.browser.get(link.replace("//", f"//desk:{password}@"))
        self.wait_until(lambda: "node node1 is down" in self.text("#problems"))

    def test_it_clears_for_a_revoked_key_and_offers_no_dead_node(self) -> None:
        cluster = self.enterContext(Cluster())
        cluster.nodes["node1"].terminate()
        cluster.nodes["node1"].wait()
        cluster.start_node("node1", "--status", f"0.0.0.0:{cluster.ports['node1'] + STATUS_PORT_OFFSET}")
        cluster.wait_until_ready("node1")
        key = cluster.run("key", "issue", "guest", "--role", "viewer").stdout.strip()
        password = cluster.run("status", "--password", "--key", key).stdout.strip()
        self.browser = self.enterContext(open_browser())
        self.browser.get(cluster.page("node1").replace("http://", f"https://guest:{password}@"))
        self.wait_until(lambda: self.count("#nodes button") == 3)
        cluster.agent.kill()
        self.wait_until(lambda: self.count("#problems button") == 1)
        self.click("#problems button")
        self.wait_until(lambda: "takes an admin" in self.text("#refusal"))
        refused_at = self.text("#problems")
        self.wait_until(lambda: self.text("#problems") != refused_at)
        self.assertEqual(self.text("#verdict"), "1 problem")
        self.assertIn("takes an admin", self.text("#refusal"))
        self.assertEqual(cluster.run("dismiss", "stage").returncode, 0)
        self.wait_until(lambda: self.count("#refusal[hidden]") == 1)
        self.assertEqual(cluster.run("key", "revoke", "guest").returncode, 0)
        self.wait_until(lambda: self.text("#verdict") == "Signed out")
        self.assertEqual(self.text("main"), "")

        self.browser.get(cluster.page("node2"))
        self.wait_until(lambda: self.count("#nodes tr.good") == 3)
        cluster.nodes["node1"].kill()
        self.wait_until(lambda: "node node1 is down" in self.text("#problems"))
        cluster.nodes["node2"].kill()
        self.wait_until(lambda: self.text("#verdict") == "No answer")
        self.assertNotIn("node1", self.text("#stale"))
        self.assertIn("node3", self.text("#stale"))
        self.assertEqual(self.count("#stale a[target=_blank]"), 1)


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
