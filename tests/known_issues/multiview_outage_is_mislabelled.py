#!/usr/bin/python3
"""When: Goes to a timecode inside a camera's outage on the multiview.
Then: The tile does not say "No signal", and can show a later picture.

Control: it goes to a timecode after the outage, where the tile must be on the exposure.

Likely cause: a replay that starts inside an outage is told of no trouble, and src/apps/multiview/page/page.js shows
whatever picture a tile has.
"""
import time

from faultlib import kill, main, need, wait_for
from oplib import Show
from pagelib import TOOLS, Wall


def check(control):
    show = Show().up()
    show.test_picture('a')
    encoder = show.test_picture('b')
    wall = Wall(show).wait('live', 'a', 'b')
    time.sleep(2)
    kill(encoder)
    time.sleep(7)
    during = wall.tile('a')['timecode']
    need(wall.tile('b')['state'] == 'no_signal', 'the live tile does not say "No signal"')
    time.sleep(3)
    show.test_picture('b')
    wall.wait('live', 'a', 'b')
    time.sleep(2)
    after = wall.tile('a')['timecode']
    time.sleep(6)
    wall.go_to(after if control else during).wait('paused', 'a')
    right = wait_for(lambda: wall.tile('b')['state'] == ('locked' if control else 'no_signal'), 8)
    return right, f"at {wall.tile('a')['timecode']}, the other tile is {wall.tile('b')}"


main(check, tools=TOOLS, seconds=120)
