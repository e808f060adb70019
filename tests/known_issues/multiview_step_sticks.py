#!/usr/bin/python3
"""When: Pauses the multiview, and steps back, forward and back.
Then: The tiles stay on the later picture, "Catching up".

Control: it steps back, forward and forward.

Likely cause: `soughtLast` in src/apps/multiview/page/decoder.js seeks each picture only once.
"""
import time

from selenium.webdriver import Keys

from faultlib import main, need, wait_for
from oplib import Show
from pagelib import TOOLS, Wall


def check(control):
    show = Show().up()
    show.test_picture('a')
    wall = Wall(show).wait('live', 'a')
    time.sleep(7)
    wall.press('j', ' ')
    wall.wait('paused', 'a')
    seen = [wall.tile('a')['timecode']]
    for key in (Keys.LEFT, Keys.RIGHT, Keys.RIGHT if control else Keys.LEFT):
        wall.press(key)
        wait_for(lambda: wall.tile('a')['timecode'] != seen[-1], 5)
        time.sleep(0.5)
        seen.append(wall.tile('a')['timecode'])
    need(seen[0] == seen[2] != seen[1], f'the first two steps gave {seen}')
    return seen[3] != seen[2], f"the steps showed {seen}, and the tile is {wall.tile('a')['state']}"


main(check, tools=TOOLS)
