"""The status page and the multiview in a real browser."""
import sys
from pathlib import Path

import faultlib
from faultlib import free_port, kill, need, wait_for

sys.path.append(str(Path(__file__).parents[1] / 'support'))

TOOLS = ('ffmpeg', 'chromium', 'chromedriver')
LOOK = """
window.look = () => ({
  mode: document.body.dataset.mode, cueing: document.querySelector('[aria-busy=true]') !== null,
  behind: document.getElementById('behind').textContent,
  tiles: [...document.querySelectorAll('.tile:not([hidden])')].map((tile) => ({
    name: tile.querySelector('.name').textContent, state: tile.dataset.state,
    timecode: tile.querySelector('.timecode').textContent}))});
return look();
"""


def browse(url):
    from browser import open_browser
    browser = open_browser(1280, 900)
    faultlib.cleanups.append(browser.quit)
    browser.get(url)
    return browser


def status_url(show, node):
    return f"http://127.0.0.1:{int(show.address[node].split(':')[1]) + 1000}/"


def texts(browser, selector):
    return browser.execute_script(
        'return [...document.querySelectorAll(arguments[0])].map((each) => each.textContent)', selector)


def seconds_of(timecode):
    hours, minutes, seconds = map(int, timecode.split(':')[:3])
    return 3600 * hours + 60 * minutes + seconds


class Wall:
    """A multiview of these cameras, and a browser on its machine."""

    def __init__(self, show, *cameras):
        self.show, self.cameras, self.address = show, cameras, f'127.0.0.1:{free_port()}'
        self.url, self.process = f'http://{self.address}/', None
        self.restart()
        self.browser = browse('about:blank')
        self.browser.get(self.url)

    def restart(self):
        if self.process:
            kill(self.process)
        self.process = self.show.start('multiview', *self.cameras, '--listen', self.address)

    def press(self, *keys):
        from selenium.webdriver import ActionChains
        ActionChains(self.browser).send_keys(*keys).perform()

    def go_to(self, timecode):
        from selenium.webdriver import Keys
        for _ in range(3):  # a busy page can miss a key
            self.press(Keys.ESCAPE, 'g', timecode, Keys.ENTER)
            if self.reaches('paused', seconds=3):
                break
        return self

    def look(self):
        return self.browser.execute_script(LOOK)

    def tile(self, camera):
        return next((tile for tile in self.look()['tiles'] if tile['name'] == camera), {'state': 'absent'})

    def reaches(self, mode, *cameras, seconds=30):
        """Whether it comes to that mode with these cameras on one exposure."""
        def holds():
            look = self.look()
            locked = {tile['name'] for tile in look['tiles'] if tile['state'] == 'locked'}
            return look['mode'] == mode and not look['cueing'] and locked >= set(cameras)
        return wait_for(holds, seconds, 0.1)

    def wait(self, mode, *cameras):
        need(self.reaches(mode, *cameras), f'the wall did not become {mode}: {self.look()}')
        return self
