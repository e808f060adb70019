"""The multiview's replay desk in a real browser, with stock ffmpeg reading its channel."""
import statistics
import unittest
from typing import Any

from browser import open_browser
from cluster import BUILD, Cluster, wait_until
from control import ReplayShow
from multiview import Desk
from numbered_loops import BEEP_AT, LOOP_FRAMES
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from studio import FPS, numbers_in
from switcher import Decoder

LOCKED = {"goal": "locked", "wide": "locked"}
MARKUP = "<img src=x onerror=alert(1)> \"ü'"
# Notes the first tile's number as each beep begins to play.
LISTEN = """
window.beeps = [];
let wasLoud = true;
const start = AudioBufferSourceNode.prototype.start;
AudioBufferSourceNode.prototype.start = function (when) {
  const first = this.buffer.getChannelData(0).findIndex((sample) => sample > 0.2);
  const ahead = when + first / this.buffer.sampleRate + this.context.outputLatency - this.context.currentTime;
  if (first >= 0 && !wasLoud) setTimeout(() => beeps.push(look()[3][0][2]), 1000 * ahead);
  wasLoud = first >= 0;
  start.call(this, when);
};
"""


class DeskTest(unittest.TestCase):
    cluster: Cluster
    show: ReplayShow

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster())
        cameras = {"wide": "h264-b", "goal": "h264", "goal.audio": "adts"}
        cls.show = ReplayShow(cls.cluster, cameras, "--destination replay=wide")
        cls.show.wait_for_history(2)

    def setUp(self) -> None:
        self.browser = self.enterContext(open_browser(1400, 800))
        self.desk = Desk(self.browser, self.show.multiview.port)
        self.desk.sign_in(self.show.password)
        self.desk.wait_for("live", LOCKED)

    def paused_number(self) -> int:
        return self.show.shown_by(self.desk.wait_for("paused", LOCKED).locked["goal"])[1]

    def find(self, selector: str) -> Any:
        wait_until(lambda: self.browser.find_elements(By.CSS_SELECTOR, selector), f"the page has {selector}")
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def test_an_operator_marks_a_goal_plays_it_to_air_and_downloads_it(self) -> None:
        reader = Decoder(self.show.stage.studio, self.show.router.url("replay"))
        self.desk.press("k")
        latest = self.paused_number()
        self.desk.press("j")
        wait_until(lambda: 20 < (latest - self.show.shown_by(self.desk.look().tiles["goal"].number)[1]) % LOOP_FRAMES,
                   "it has played backward")
        self.desk.press("k")
        first = self.paused_number()
        goal = [(first + step) % LOOP_FRAMES for step in range(10)]
        self.desk.press("i", Keys.RIGHT * 9)
        wait_until(lambda: self.paused_number() == goal[-1], "it has stepped")
        self.desk.press("o")
        self.find("#marks input").send_keys(Keys.CONTROL, "a", Keys.NULL, MARKUP, Keys.ENTER)
        wait_until(lambda: self.show.api.ask("GET", "/marks")["marks"][0]["name"] == MARKUP, "others see its name")

        self.browser.refresh()
        self.desk.watch()
        for tile in (1, 2):
            self.desk.wait_for("live", LOCKED)
            self.desk.press(str(tile))
            self.find("#marks [title^=Add]").click()
            self.assertIn(MARKUP, self.find(f"#playlists ol li:nth-child({tile})").text)
        self.assertEqual(self.browser.find_elements(By.TAG_NAME, "img"), [])
        reader.wait_for(1)
        self.find("#playlists [title^=Play]").click()
        played = str([(camera, number) for camera in ("goal", "wide") for number in goal])[1:-1]
        wait_until(lambda: played in str(self.show.seen_by(reader)), "the playlist has been on air")

        self.find("#marks [title^=Go]").click()
        self.assertEqual(self.paused_number(), first)
        for keys, picture in [("a", ("wide", first)), (Keys.RIGHT, ("wide", goal[1])), ("1", ("goal", goal[1]))]:
            self.desk.press(keys)
            wait_until(lambda: self.show.seen_by(reader)[-3:] == [picture] * 3, "the channel follows")  # noqa: B023
        self.browser.save_screenshot(str(BUILD / "tests/page/replay-desk.png"))
        self.desk.press(Keys.END)
        wait_until(lambda: self.desk.text("#on-channel") == "live · wide", "the channel is live")
        self.assertEqual(reader.log.read_text(), "")

        downloads = self.cluster.folder / "downloads"
        self.browser.execute_cdp_cmd("Browser.setDownloadBehavior",
                                     {"behavior": "allow", "downloadPath": str(downloads)})
        self.find("#marks [title^=Download]").click()
        wait_until(lambda: list(downloads.glob("*.mp4")), "the clip has come")
        shown = [self.show.shown_by(number) for number in numbers_in(next(downloads.glob("*.mp4")))]
        self.assertEqual(shown, [("goal", number) for number in goal])

    def test_the_selected_cameras_sound_is_in_step_live_and_in_replay(self) -> None:
        self.browser.execute_script(LISTEN)
        for keys, mode in [("s", "live"), ("kl", "replay")]:
            self.desk.press(keys)
            self.desk.wait_for(mode, LOCKED)
            self.browser.execute_script("beeps.length = 0")
            wait_until(lambda: self.browser.execute_script("return beeps.length") >= 3, "it beeps")
            numbers = [self.show.shown_by(number)[1] % FPS for number in self.browser.execute_script("return beeps")]
            self.assertAlmostEqual(statistics.median(numbers), BEEP_AT, delta=FPS // 6)


if __name__ == "__main__":
    unittest.main()
