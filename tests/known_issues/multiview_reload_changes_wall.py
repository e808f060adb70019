#!/usr/bin/python3
"""When: Replaces a camera on the multiview's wall, and reloads.
Then: The camera returns. With two windows, the other one's layout can win.

Only the first is tried. Control: no reload.

Likely cause: src/apps/multiview/page/layout.js does not save `placed`.
"""
import time

from selenium.webdriver import Keys

from faultlib import main, need, wait_for
from oplib import Show
from pagelib import TOOLS, Wall


def check(control):
    show = Show().up()
    for camera in 'ab':
        show.test_picture(camera)
    wall = Wall(show).wait('live', 'a', 'b')

    def names():
        return [tile['name'] for tile in wall.look()['tiles']]
    wall.press(str(names().index('b') + 1), 'c', 'a', Keys.ENTER)
    before = need(wait_for(lambda: 'b' not in names() and names(), 5), 'the tile did not change')
    if not control:
        wall.browser.refresh()
    wall.wait('live', 'a')
    time.sleep(2)
    return names() == before, f'the wall was {before}, and is {names()}'


main(check, tools=TOOLS)
