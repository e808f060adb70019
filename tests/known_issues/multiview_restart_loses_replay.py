#!/usr/bin/python3
"""When: The multiview restarts while a replay plays.
Then: The replay often jumps to 1970.

It is a race, so there are up to eight restarts. Control: none.

Likely cause: a new multiview sends a live edge of 0 (src/apps/multiview/viewer.cpp), and page/player.js holds its
clock to that.
"""
import time

from faultlib import kill, main, need
from oplib import Show
from pagelib import TOOLS, Wall


def check(control):
    show = Show().up()
    show.test_picture('a')
    wall = Wall(show).wait('live', 'a')
    time.sleep(7)
    wall.press('j')
    wall.wait('replay', 'a')
    for turn in range(1, 9):
        if not control:
            kill(wall.process)
            time.sleep(0.2 + 0.04 * turn)  # the page calls again after 0.5 s
            wall.restart()
        time.sleep(4)
        behind = need(wall.look()['behind'], 'the wall left the replay')
        if int(behind[1:].split(':')[0]) > 5:
            return False, f'after restart {turn}, the replay is at {behind} minutes'
    wall.wait('replay', 'a')
    return True, 'the replay went on'


main(check, tools=TOOLS, seconds=120)
