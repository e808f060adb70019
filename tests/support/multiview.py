"""A multiview's page, worked as an operator would, and read from its pixels."""
from dataclasses import dataclass
from typing import Any

from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from cluster import wait_until
from ports import is_free
from studio import NUMBER_BITS, Studio, free_port

# At each paint, notes every visible tile's name, state and timecode, and the number that its picture shows.
WATCH = """
const [bits, readNumbers] = arguments;
const probe = new OffscreenCanvas(bits, 4).getContext('2d', {willReadFrequently: true});
probe.imageSmoothingEnabled = false;
function numberIn(canvas) {
  if (!readNumbers) return 0;
  probe.clearRect(0, 0, bits, 4);
  probe.drawImage(canvas, 0, 0, bits, 4);
  const row = probe.getImageData(0, 0, bits, 1).data;
  return Array.from({length: bits}, (_, bit) => (row[4 * bit] > 120) << bit).reduce((a, b) => a + b);
}
window.look = () => [performance.now(), document.body.dataset.mode, document.querySelector('[aria-busy=true]') !== null,
  [...document.querySelectorAll('.tile:not([hidden])')].map((tile) => [tile.querySelector('.name').textContent,
    tile.dataset.state, numberIn(tile.querySelector('canvas')), tile.querySelector('.timecode').textContent])];
window.looks = [];
(function onPaint() {
  looks.push(look());
  requestAnimationFrame(onPaint);
})();
"""


@dataclass
class Tile:
    name: str
    state: str
    number: int
    timecode: str


class Look:
    def __init__(self, ms: float, mode: str, cueing: bool, tiles: list[Any]) -> None:
        self.ms, self.mode, self.cueing = ms, mode, cueing
        self.tiles = {tile[0]: Tile(*tile) for tile in tiles if tile[0]}
        self.locked = {name: tile.number for name, tile in self.tiles.items() if tile.state == "locked"}


def longest_freeze_ms(looks: list[Look], camera: str) -> float:
    moves = [after.ms for before, after in zip(looks, looks[1:])
             if after.tiles[camera].number != before.tiles[camera].number]
    moments = [looks[0].ms, *moves, looks[-1].ms]
    return max(later - earlier for earlier, later in zip(moments, moments[1:]))


class Multiview:
    def __init__(self, studio: Studio, options: str = "") -> None:
        self.studio, self.options, self.port = studio, options, free_port()
        self.start()

    def start(self) -> None:
        self.process = self.studio.shell(f"exec framealign multiview --listen 127.0.0.1:{self.port} "
                                         f"--certificate multiview.pem {self.options}")
        wait_until(lambda: not is_free(self.port), "the multiview listens")

    def issue(self, name: str, cameras: str = "*") -> str:
        """Gives the new key's password."""
        cluster = self.studio.cluster
        key = cluster.run("key", "issue", name, "--role", "output", "--cameras", cameras).stdout.strip()
        return cluster.run("multiview", "--password", "--key", key).stdout.strip()


class Desk:
    """A browser that takes the multiview for another machine's, so it needs HTTPS and a password."""

    def __init__(self, browser: Any, port: int, read_numbers: bool = True) -> None:
        self.browser, self.read_numbers = browser, read_numbers
        browser.get(f"https://elsewhere.test:{port}/")
        self.watch()

    def watch(self) -> None:
        self.browser.execute_script(WATCH, NUMBER_BITS, self.read_numbers)

    def text(self, selector: str) -> str:
        return str(self.browser.find_element(By.CSS_SELECTOR, selector).text)

    def press(self, *keys: str) -> None:
        chain: Any = ActionChains  # Debian 12's has no types
        chain(self.browser).send_keys(*keys).perform()

    def sign_in(self, password: str) -> None:
        wait_until(self.browser.find_element(By.ID, "password").is_displayed, "it asks for the password")
        self.press(password, Keys.ENTER)

    def choose(self, tile: int, camera: str) -> None:
        self.press(str(tile), "c", camera, Keys.ENTER)

    def look(self) -> Look:
        return Look(*self.browser.execute_script("return look()"))

    def take_looks(self) -> list[Look]:
        """Every paint since the last call."""
        return [Look(*look) for look in self.browser.execute_script("return looks.splice(0)")]

    def wait_for(self, mode: str, states: dict[str, str]) -> Look:
        looks = []

        def holds() -> bool:
            looks.append(look := self.look())
            found = {name: tile.state for name, tile in look.tiles.items()}
            return look.mode == mode and not look.cueing and states.items() <= found.items()
        try:
            wait_until(holds, f"the wall is {mode}, with {states}")
        except TimeoutError as error:
            raise TimeoutError(looks[-1].mode, [(t.name, t.state) for t in looks[-1].tiles.values()]) from error
        return looks[-1]
