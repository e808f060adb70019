"""The multiview's scripts in a real browser, given made-up records and a made-up codec, so that no time passes."""
import functools
import http.server
import threading
import unittest
from pathlib import Path
from typing import Any

from browser import open_browser

PAGE = Path(__file__).parents[2] / "src/apps/multiview/page"

# The camera has 50 fps and a keyframe each second. Its frame 0 is at 100 s, and at 12:00:00:00.
RIG = """
const [{Player}, {Tile}] = await Promise.all([import('/player.js'), import('/tile.js')]);
const PERIOD = 20e3;
const tile = new Tile(0);
const player = new Player([tile], () => {}, () => {});
const calls = [];
window.VideoDecoder = class {
  static isConfigSupported = async () => ({supported: true});
  configure() {}
  decode(chunk) { calls.push((chunk.timestamp - 100e6) / PERIOD); }
  async flush() { calls.push('flush'); }
};
async function tick() {
  for (const _ of [1, 2]) await player.tick([{camera: 'a', full: true}], tile, player.tickedAt);
}
const tell = (time, head) => player.take({feed: tile.feed.request.id, time, head,
  data: new Uint8Array([0, 0, 1, 0x67, 0x42, 0, 0x1e, 0, 0])});
const tellFrame = (number, time = 100e6 + number * PERIOD, index = number) => tell(time,
  {key: index % 50 === 0, index, period: PERIOD, format: 'H264', timecode: `frame ${number}`});
function tellNews(skips) {
  player.take({feed: 0, head: {oldest: 90e6, skips}});
  player.take({feed: 0, time: 200e6});
}
tellNews([]);
"""


class PartsTest(unittest.TestCase):
    browser: Any
    port: int

    @classmethod
    def setUpClass(cls) -> None:
        server = cls.enterClassContext(http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), functools.partial(http.server.SimpleHTTPRequestHandler, directory=str(PAGE))))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cls.addClassCleanup(server.shutdown)
        cls.port = server.server_port
        cls.browser = cls.enterClassContext(open_browser())

    def result_of(self, script: str) -> Any:
        self.browser.get(f"http://127.0.0.1:{self.port}/page.css")
        return self.browser.execute_script(f"return (async () => {{ {RIG} {script} }})()")

    def test_each_exposure_around_a_restart_of_all_nodes_is_found(self) -> None:
        """Time jumps by 10 s at frame 100, and the camera hears of that at frame 175."""
        self.assertEqual(self.result_of("""
            tellNews([{to: 112e6 - 1e3, length: 10e6}]);
            const timeOf = (number) => 100e6 + number * PERIOD + (number >= 175 ? 10e6 : 0);
            const found = [];
            for (let sought = 90; sought < 190; sought++) {
              player.forgetFeeds();
              player.pause(true);
              player.cue(player.timeline.after(100e6, (sought + 0.5) * PERIOD));
              await tick();
              let first = 0;
              while (timeOf(first + 50) <= tile.feed.request.from) first += 50;
              for (let number = first; number < 200; number++) {
                if (number === 175) tell(timeOf(174) + PERIOD, {trouble: 'no_signal'});
                tellFrame(number, timeOf(number));
              }
              found.push(tile.feed.troubleAt(player.position) || tile.feed.exposureAt(player.position)?.index);
            }
            return found;"""), list(range(90, 190)))

    def test_a_takes_last_pictures_are_flushed_though_the_next_take_has_come(self) -> None:
        self.assertEqual(self.result_of("""
            player.cue(100e6);
            await tick();
            for (const number of [0, 1, 2]) tellFrame(number);
            tell(100e6 + 3 * PERIOD, {trouble: 'no_signal'});
            tellFrame(150, undefined, 0);
            await tick();
            return calls;"""), [0, 1, 2, "flush"])

    def test_a_time_can_be_sought_before_any_picture_was_shown(self) -> None:
        self.assertAlmostEqual(self.result_of("""
            await tick();
            tell(190e6, {trouble: 'no_signal', clock: '12:01:30:00'});
            player.seek('12:00:10', tile);
            return player.position;"""), 110e6, delta=20e3)

    def test_a_pause_does_not_wait_for_a_dead_camera(self) -> None:
        self.assertEqual(self.result_of("""
            await tick();
            tell(150e6, {trouble: 'no_signal'});
            player.pause(true);
            await tick();
            return [player.cueing, tile.state];"""), [None, "no_signal"])

    def test_a_jump_right_after_going_live_counts_from_the_present(self) -> None:
        self.assertGreater(self.result_of("player.goLive(); return player.position;"), 199e6)


if __name__ == "__main__":
    unittest.main()
