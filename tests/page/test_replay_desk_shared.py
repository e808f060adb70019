"""The replay desk says truly what is on air, and loses nobody's edit, beside other operators and dead cameras."""
import unittest
from typing import Any

from browser import open_browser
from cluster import Cluster, wait_until
from control import ReplayShow
from multiview import Desk
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

LOCKED = {"goal": "locked", "wide": "locked"}
# The desk's next orders of this kind get the answer that a router gives for a dead camera.
REFUSE = """
const verb = arguments[0], real = fetch;
window.fetch = (url, ...rest) => (String(url).endsWith(verb) ?
  Promise.resolve(new Response('{"error": "it has no picture then"}', {status: 409})) : real(url, ...rest));
"""


class SharedDeskTest(unittest.TestCase):
    cluster: Cluster
    show: ReplayShow

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster())
        cls.show = ReplayShow(cls.cluster, {"wide": "h264", "goal": "h264"},
                              "--destination replay=wide --destination spare=absent")
        cls.show.wait_for_history(6)

    def setUp(self) -> None:
        self.api = self.show.api
        self.api.order("live")
        for kind in ("playlists", "marks"):
            for each in self.api.ask("GET", f"/{kind}")[kind]:
                self.api.ask("DELETE", f"/{kind}/{each['id']}")
        self.browser = self.enterContext(open_browser(1400, 800))
        self.desk = Desk(self.browser, self.show.multiview.port)
        self.desk.sign_in(self.show.password)
        self.desk.wait_for("live", LOCKED)
        self.expect("#on-channel", "live · wide")

    def find(self, selector: str) -> Any:
        wait_until(lambda: self.browser.find_elements(By.CSS_SELECTOR, selector), f"the page has {selector}")
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def expect(self, selector: str, words: str) -> None:
        wait_until(lambda: words in self.desk.text(selector), f"{selector} says {words}")

    def pointer(self) -> Any:
        chain: Any = ActionChains  # Debian 12's has no types
        return chain(self.browser)

    def channel_is(self, state: str) -> None:
        wait_until(lambda: self.api.ask("GET", "/channels/replay")["state"] == state, f"the channel is {state}")

    def add_mark(self, name: str, at: float = -4, cameras: tuple[str, ...] = ("goal", "wide")) -> str:
        return str(self.api.ask("POST", "/marks", {"name": name, "cameras": [*cameras], "in": at})["id"])

    def mark_names(self) -> list[str]:
        return [mark["name"] for mark in self.api.ask("GET", "/marks")["marks"]]

    def test_a_refused_angle_shows_on_the_lamp_and_end_still_takes_the_channel_live(self) -> None:
        self.desk.press("k", "a")
        self.channel_is("paused")
        self.browser.execute_script(REFUSE, "/angle")
        self.expect("#on-channel", "paused")
        self.desk.press("2")
        self.expect("#notice", "no picture")
        self.find("#on-air[aria-pressed=mixed]")
        self.desk.press(Keys.END)
        self.channel_is("live")
        self.find("#on-air[aria-pressed=true]")

    def test_the_lamp_goes_out_for_anothers_replay_which_can_be_taken_live(self) -> None:
        self.desk.press("k", "a")
        self.channel_is("paused")
        self.api.order("cue", camera="goal", at=-3)
        self.find("#on-air[aria-pressed=false]")
        self.desk.press(Keys.END)
        self.expect("#take-live", "Take replay live")
        self.find("#take-live").click()
        self.channel_is("live")

    def test_a_chosen_channel_outlasts_a_reload_and_names_its_dead_camera(self) -> None:
        self.find("#channel").send_keys(Keys.DOWN)
        self.expect("#on-channel", "absent gives no live picture")
        self.browser.refresh()
        self.expect("#on-channel", "absent gives no live picture")

    def test_a_slow_click_after_a_rename_airs_the_mark_that_it_was_aimed_at(self) -> None:
        self.add_mark("ours", cameras=("goal",))
        self.desk.press("2")
        self.find("#marks [title^=Play]").click()
        self.expect("#notice", "ours has no wide")
        self.desk.press("1")
        self.find("#marks input").send_keys(Keys.END, "!")
        self.pointer().click_and_hold(self.find("#marks [title^=Play]")).perform()
        self.add_mark("theirs", -1, ("wide",))
        wait_until(lambda: "ours!" in self.mark_names(), "it is renamed")
        self.pointer().pause(1.2).release().perform()  # the desk looks once a second
        self.expect("#on-channel", "playing · goal")

    def test_a_double_click_deletes_one_mark_which_can_be_brought_back(self) -> None:
        self.add_mark("first", -5)
        self.add_mark("second")
        self.find("#marks li:nth-child(2)")
        self.pointer().click(self.find("#marks [title^=Delete]")).pause(0.2).click().perform()
        wait_until(self.find("#undo").is_displayed, "it offers to undo that")
        self.assertEqual(self.mark_names(), ["first"])
        self.find("#undo").click()
        wait_until(lambda: self.mark_names() == ["first", "second"], "the mark is back")

    def test_reordering_a_playlist_keeps_the_item_that_a_colleague_has_just_added(self) -> None:
        items = [{"mark": self.add_mark("goal"), "camera": "goal", "speed": speed} for speed in (0.1, 0.5, 1)]
        path = "/playlists/" + self.api.ask("POST", "/playlists", {"name": "best", "items": items[:2]})["id"]
        self.pointer().move_to_element(self.find("#playlists ol li:nth-child(2) [title^=Move]")).perform()
        self.api.ask("POST", path + "/items", items[2])
        self.pointer().click().perform()
        wait_until(lambda: self.api.ask("GET", path)["items"][0] == items[1], "it has moved up")
        self.assertEqual(self.api.ask("GET", path)["items"], [items[1], items[0], items[2]])

    def test_a_mark_from_before_the_history_says_so(self) -> None:
        self.add_mark("early", -600)
        self.expect("#marks", "No longer in history")
        self.find("#marks [title^=Go]").click()
        self.expect("#notice", "No longer in history")
        self.assertEqual(self.desk.look().mode, "live")

    def test_escape_cancels_the_in_point(self) -> None:
        self.desk.press("i")
        self.expect("#in-point", ":")
        self.desk.press(Keys.ESCAPE)
        wait_until(lambda: self.desk.text("#in-point") == "", "it is gone")


if __name__ == "__main__":
    unittest.main()
