"""The multiview in a real browser, over HTTPS, with real encoders. Screenshots are left in the build folder."""
import signal
import time
import unittest
from collections.abc import Iterator
from contextlib import contextmanager

from browser import become_phone, open_browser
from cluster import BUILD, Cluster, wait_until
from multiview import Desk, Look, Multiview, longest_freeze_ms
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from studio import FPS, Camera, Studio

HERE = BUILD / "tests/page"
MARKUP_NAME = "d <img src=x onerror=alert(1)> ü"
FULL = ["a", "b", "c", MARKUP_NAME]
CAMERAS = [Camera("a"), Camera("b", b_frames=0, lookahead=0, gop=25), Camera("c", lookahead=15, gop=60),
           Camera(MARKUP_NAME, b_frames=1), Camera("e"), Camera("hevc", codec="hevc"),
           Camera("late", lookahead=100, gop=120)]
ALL_LOCKED = dict.fromkeys(FULL, "locked")
LIVE = {**ALL_LOCKED, "e": "keyframe", "hevc": "unplayable", "late": "late"}
FAILOVER_MS = 2000


class MultiviewTest(unittest.TestCase):
    cluster: Cluster
    studio: Studio
    multiview: Multiview
    password: str

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster())
        cls.studio = Studio(cls.cluster)
        cls.studio.roll(CAMERAS)
        cls.studio.wait_until_aligned([camera.name for camera in CAMERAS])
        cls.multiview = Multiview(cls.studio, "--delay-ms 1000")
        cls.password = cls.multiview.issue("desk")
        time.sleep(6)  # for some history

    def setUp(self) -> None:
        self.browser = self.enterContext(open_browser(1280, 900))
        self.desk = Desk(self.browser, self.multiview.port)

    def go_on_air(self) -> None:
        self.desk.sign_in(self.password)
        self.desk.wait_for("live", LIVE)

    def watch(self, frames: int) -> list[Look]:
        """Until the first tile has moved on so far. At every paint, all tiles without a label show one exposure."""
        goal = min(self.desk.look().locked.values()) + frames
        wait_until(lambda: min(self.desk.look().locked.values(), default=0) >= goal, "the pictures move")
        looks = self.desk.take_looks()
        self.assertEqual([look.locked for look in looks if len(set(look.locked.values())) > 1], [])
        return looks

    def paused_number(self, *cameras: str) -> int:
        look = self.desk.wait_for("paused", dict.fromkeys(cameras or [*FULL, "e", "late"], "locked"))
        self.assertEqual(len({(number, look.tiles[name].timecode) for name, number in look.locked.items()}), 1)
        return min(look.locked.values())

    def assert_pauses_at(self, number: int, *cameras: str) -> None:
        wait_until(lambda: self.paused_number(*cameras) == number, f"the wall shows {number}")

    @contextmanager
    def power_loss(self, rank: int) -> Iterator[None]:
        node = next(camera for camera in self.cluster.status()["cameras"] if camera["name"] == "a")["holders"][rank]
        self.desk.take_looks()
        self.cluster.nodes[node].send_signal(signal.SIGSTOP)  # so it closes no connection
        try:
            yield
        finally:
            self.cluster.nodes[node].kill()
            self.cluster.nodes[node].wait()
            self.cluster.start_node(node)
            self.cluster.wait_until_ready(node)

    def assert_played_on(self, looks: list[Look], what: str) -> None:
        states = {look.tiles[name].state for look in looks for name in FULL}
        self.assertLessEqual(states, {"locked", "waiting"})  # only a busy browser may hold a tile back
        freeze = max(longest_freeze_ms(looks, name) for name in FULL)
        locked = sum(set(FULL) <= set(look.locked) for look in looks)
        print(f"{what}: all locked in {locked} of {len(looks)} paints; a picture stood {freeze:.0f} ms at most")
        self.assertGreater(locked, len(looks) / 2)
        self.assertLess(freeze, FAILOVER_MS)

    def test_tiles_and_replays_stay_on_one_exposure_through_a_power_loss(self) -> None:
        self.go_on_air()
        self.browser.save_screenshot(str(HERE / "multiview.png"))
        with self.power_loss(0):
            looks = self.watch(4 * FPS)
            self.assert_played_on(looks, "live")
            keyframes = sorted({look.tiles["e"].number for look in looks})
            self.assertGreater(len(keyframes), 3)
            self.assertLess(len(keyframes), 2 + (keyframes[-1] - keyframes[0]) / 30)
            self.desk.press(",")
            self.desk.wait_for("replay", ALL_LOCKED)
            self.desk.take_looks()
            self.assert_played_on(self.watch(2 * FPS), "a replay begun without the node")
        self.desk.wait_for("replay", ALL_LOCKED)
        with self.power_loss(1):
            self.assert_played_on(self.watch(6 * FPS), "replay")

    def test_a_replay_pauses_steps_slows_and_changes_angle_on_the_exposure(self) -> None:
        self.go_on_air()
        self.desk.press(" ")
        number = self.paused_number()
        timecode = self.desk.look().tiles["a"].timecode
        self.browser.save_screenshot(str(HERE / "multiview-paused.png"))
        for key, step in [(Keys.RIGHT, 1)] * 3 + [(Keys.LEFT, -1)] * 5:
            self.desk.press(key)
            self.assert_pauses_at(number := number + step)
        self.desk.press(Keys.LEFT * 40)  # past most keyframes
        self.assert_pauses_at(number - 40)
        self.desk.press(",", "2t")  # the swap comes while the wall is still cueing
        wait_until(lambda: abs(self.paused_number() - (number - 40 - 5 * FPS)) <= 1, "it has gone back 5 s")
        self.desk.press("g", timecode, Keys.ENTER)
        wait_until(lambda: self.desk.look().tiles["a"].timecode == timecode, "it is at that timecode")
        number = self.paused_number()

        self.desk.press("z", "3")
        self.assert_pauses_at(number, "c")
        self.desk.press("5")
        self.assert_pauses_at(number, "e")
        self.assertEqual(list(self.desk.look().tiles), ["e"])

        self.desk.press("z", "--")
        self.desk.wait_for("replay", ALL_LOCKED)
        looks = [look for look in self.watch(FPS // 2) if look.mode == "replay" and "a" in look.locked]
        self.assertLess(looks[-1].locked["a"] - looks[0].locked["a"], 2 + (looks[-1].ms - looks[0].ms) * FPS / 4000)
        self.desk.press(Keys.END)
        self.assertGreater(self.desk.wait_for("live", LIVE).locked["a"], number + FPS)

    def test_a_camera_that_was_taken_off_the_wall_is_no_newcomer(self) -> None:
        cameras = self.browser.execute_async_script("""
            import('./layout.js').then(({Layout}) => {
              const layout = new Layout(null);
              layout.placeNewcomers(['a', 'b']);
              layout.cameras[1] = 'a';
              layout.placeNewcomers(['a', 'b', 'c']);
              arguments[0](layout.cameras.slice(0, 4));
            })""")
        self.assertEqual(cameras, ["a", "a", "c", ""])

    def test_a_step_back_to_where_it_just_was_shows_that_picture(self) -> None:
        self.go_on_air()
        self.desk.press(" ")
        number = self.paused_number()
        for key, step in [(Keys.LEFT, -1), (Keys.RIGHT, 1)] * 2:
            self.desk.press(key)
            self.assert_pauses_at(number := number + step)

    def test_a_step_back_that_was_taken_back_at_once_can_be_taken_again(self) -> None:
        next_to_decode = self.browser.execute_async_script("""
            import('./decoder.js').then(({Decoder}) => {
              const frames = [0, 1, 2, 3].map((number) => ({number, time: 100 * (number + 1), key: number === 0}));
              const decoder = new Decoder({frames, end: 4, keyFor: () => frames[0], numbered() {},
                frameAfter: (time) => frames.find((frame) => frame.time > time)});
              const decodeThrough = (frame) => Object.assign(decoder, {last: frame, next: 3, newest: frame.time});
              decodeThrough(frames[2]);
              decoder.want(200, 200);  // Left
              decoder.want(301, 300);  // Right, before that picture has come
              decodeThrough(frames[2]);
              decoder.want(200, 200);
              arguments[0](decoder.next);
            })""")
        self.assertEqual(next_to_decode, 0)

    def test_a_new_camera_does_not_make_an_old_windows_layout_the_latest(self) -> None:
        kept = self.browser.execute_async_script("""
            import('./layout.js').then(({Layout}) => {
              const [older, newer] = [new Layout('ben'), new Layout('ben')];
              for (const layout of [older, newer]) layout.placeNewcomers(['a', 'b']);
              newer.swap(0, 1);
              newer.save();
              older.placeNewcomers(['a', 'b', 'c']);
              older.save();
              sessionStorage.clear();
              arguments[0](new Layout('ben').cameras.slice(0, 2));
            })""")
        self.assertEqual(kept, ["b", "a"])

    def test_a_reload_keeps_the_zoom_and_the_selection_stays_on_a_wall_that_shrinks(self) -> None:
        found = self.browser.execute_async_script("""
            import('./layout.js').then(({Layout}) => {
              const layout = new Layout('cleo');
              layout.placeNewcomers(['a', 'b', 'c', 'd', 'e']);
              Object.assign(layout, {selected: 4, zoomed: true});
              layout.save();
              const {selected, zoomed} = new Layout('cleo');
              layout.choose(null);
              arguments[0]([selected, zoomed, layout.size, layout.selected]);
            })""")
        self.assertEqual(found, [4, True, 4, 3])

    def test_a_window_keeps_its_own_layout_with_what_was_taken_off_it(self) -> None:
        before, after, size = self.browser.execute_async_script("""
            import('./layout.js').then(({Layout}) => {
              const names = ['a', 'b', 'c', 'd', 'e', 'f'];
              const layout = new Layout('anna');
              layout.placeNewcomers(names);
              layout.cameras[0] = layout.cameras[1] = null;
              layout.save();
              localStorage.setItem('layout anna', JSON.stringify({cameras: ['z'], full: []}));  // another window's
              const reloaded = new Layout('anna');
              reloaded.placeNewcomers(names);
              arguments[0]([layout.cameras, reloaded.cameras, reloaded.size]);
            })""")
        self.assertEqual((after, size), (before, 6))

    def test_a_replay_keeps_its_place_without_an_edge_and_behind_the_history(self) -> None:
        places = self.browser.execute_async_script("""
            import('./player.js').then(({Player}) => {
              const player = new Player([], () => {}, () => {});
              player.take({feed: 0, time: 900e6, head: null});
              player.cue(800e6);
              player.tick([], null, performance.now());
              player.take({feed: 0, time: 0, head: null});
              player.advanceClock(player.tickedAt);
              const afterRestart = player.clock;
              player.take({feed: 0, time: 900e6, head: {oldest: 870e6}});
              player.pause(true);
              arguments[0]([afterRestart, player.clock]);
            })""")
        self.assertEqual(places, [800e6, 800e6])

    def test_a_decoder_is_flushed_only_by_an_absence_after_its_newest_frame(self) -> None:
        flushes = self.browser.execute_async_script("""
            Promise.all([import('./feed.js'), import('./decoder.js')]).then(([{Feed}, {Decoder}]) => {
              arguments[0]([150, 250].map((time) => {
                const feed = new Feed('a', true, 0);
                for (const its of [100, 200]) feed.take({time: its, head: {}, data: new Uint8Array()});
                feed.take({time, head: {trouble: 'late'}});
                let count = 0;
                Object.assign(new Decoder(feed), {next: feed.end, flush: () => count++}).pump();
                return count;
              }));
            })""")
        self.assertEqual(flushes, [0, 1])

    def test_escape_does_not_close_the_sign_in(self) -> None:
        wait_until(self.browser.find_element(By.ID, "password").is_displayed, "it asks for the password")
        for _ in range(3):
            self.desk.press(Keys.ESCAPE)
        self.go_on_air()

    def test_six_windows_can_change_their_plans_and_a_seventh_is_told_why_not(self) -> None:
        problems = self.browser.execute_async_script("""
            const [password, done] = arguments;
            import('./link.js').then(async ({Link}) => {
              const links = Array.from({length: 7}, () => new Link({opening() {}, take() {}, refused() {}}));
              for (const link of links) {
                link.password = password;
                link.open();
                while (!link.session?.open && !link.problem) await new Promise((resolve) => setTimeout(resolve, 20));
              }
              const answer = await links[0].request('POST', 'plan', links[0].session);
              done([answer.status, ...links.map((link) => link.problem)]);
            })""", self.password)
        self.assertEqual(problems, [200, *[""] * 6, "One browser can show 6 multiview windows. Close one."])

    def test_a_swap_is_live_and_the_layout_survives_a_reload(self) -> None:
        self.go_on_air()
        self.assertEqual(self.browser.find_elements(By.TAG_NAME, "img"), [])
        self.desk.choose(5, "b")
        self.desk.choose(2, "e")
        self.desk.press("v")
        swapped = {"a": "locked", "e": "locked", "b": "keyframe"}
        self.desk.wait_for("live", swapped)
        self.watch(FPS)
        self.browser.refresh()
        self.desk.watch()
        self.assertEqual(list(self.desk.wait_for("live", swapped).tiles)[:5], ["a", "e", "c", MARKUP_NAME, "b"])
        self.assertEqual(self.desk.text("#shapes [aria-pressed=true]"), "2+8")

        become_phone(self.browser)
        self.watch(FPS // 2)
        self.browser.save_screenshot(str(HERE / "multiview-phone.png"))
        self.assertEqual(self.browser.execute_script("return document.documentElement.scrollWidth"), 390)

    def test_a_silent_gateway_makes_the_wall_stale_until_it_is_back(self) -> None:
        self.go_on_air()
        self.studio.signal(self.multiview.process, signal.SIGSTOP)
        try:
            self.desk.wait_for("stale", {})
            wait_until(lambda: "gateway has not answered" in self.desk.text("#stale"), "it says why")
            self.browser.save_screenshot(str(HERE / "multiview-stale.png"))
        finally:
            self.multiview.process.kill()
            self.multiview.process.wait()
            self.multiview.start()
        self.desk.wait_for("live", LIVE)
        self.watch(FPS)

    def test_a_key_shows_only_its_cameras_until_it_is_revoked(self) -> None:
        self.desk.sign_in(self.password[:-2])
        wait_until(lambda: "not the password" in self.desk.text("#refusal"), "it is refused")
        self.desk.sign_in(self.multiview.issue("guest", "a,b"))
        self.assertEqual(list(self.desk.wait_for("live", {"a": "locked", "b": "locked"}).tiles), ["a", "b"])
        self.desk.press("c")
        self.assertEqual(self.desk.text("#choices").split("\n"), ["a", "b", "Leave empty"])
        self.cluster.run("key", "revoke", "guest").check_returncode()
        wait_until(lambda: "revoked" in self.desk.text("#refusal"), "it is thrown out")
        self.browser.save_screenshot(str(HERE / "multiview-revoked.png"))
        self.assertEqual(self.desk.look().tiles, {})

    def test_z_a_camera_that_dies_is_labelled_and_stops_no_other(self) -> None:
        """It runs last, since the camera stays dead."""
        self.go_on_air()
        self.studio.signal(self.studio.encoders["c"], signal.SIGKILL)
        self.desk.take_looks()
        self.desk.wait_for("live", {"c": "no_signal"})
        freeze = longest_freeze_ms(self.watch(FPS), "a")
        self.desk.press(",")
        self.desk.wait_for("replay", ALL_LOCKED)
        self.desk.take_looks()
        self.desk.wait_for("replay", {"a": "locked", "c": "no_signal"})
        freezes = freeze, longest_freeze_ms(self.watch(FPS), "a")
        print("beside a dead camera, a picture stood {:.0f} ms live and {:.0f} ms in replay".format(*freezes))
        self.assertLess(max(freezes), FAILOVER_MS)

        self.desk.press("3ze")
        self.desk.wait_for("live", {"c": "no_signal"})
        self.desk.press(" ")
        self.desk.wait_for("paused", {"c": "no_signal"})
        clock = self.browser.find_element(By.ID, "timecode").get_attribute("value")
        self.desk.press("z")
        timecode = self.desk.wait_for("paused", {"a": "locked", "c": "no_signal"}).tiles["a"].timecode
        seconds = [sum(int(text[at:at + 2]) * unit for at, unit in ((0, 3600), (3, 60), (6, 1)))
                   for text in (clock, timecode)]
        self.assertIn((seconds[0] - seconds[1]) % 86400, (86399, 0, 1))


if __name__ == "__main__":
    unittest.main()
