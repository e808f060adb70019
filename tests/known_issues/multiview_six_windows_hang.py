#!/usr/bin/python3
"""When: Opens six multiview windows in one browser on its own machine.
Then: They hang, and a replay does not start.

Control: five windows.

Likely cause: each window's stream holds one of the browser's six connections to a host, so none is left for a change
of plan.
"""
import time

from faultlib import main, wait_for
from oplib import Show
from pagelib import TOOLS, Wall


def check(control):
    show = Show().up()
    show.test_picture('a')
    wall = Wall(show).wait('live', 'a')
    time.sleep(6)
    first = wall.browser.current_window_handle
    for _ in range(4 if control else 5):
        wall.browser.switch_to.new_window('window')
        wall.browser.get(wall.url)
        wall.reaches('live', 'a', seconds=3)
    for handle in wall.browser.window_handles:
        wall.browser.switch_to.window(handle)
        time.sleep(0.4)
    wall.browser.switch_to.window(first)
    wall.press('j')
    stale = wait_for(lambda: wall.look()['mode'] == 'stale', 8)
    if not stale:
        wall.wait('replay', 'a')
    return not stale, 'the wall went stale' if stale else 'the replay plays'


main(check, tools=TOOLS, seconds=120)
