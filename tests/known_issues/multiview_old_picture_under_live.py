#!/usr/bin/python3
"""When: Restarts a node, and later goes from a replay back to live on the multiview.
Then: Pictures that are minutes old show under LIVE for up to 170 ms.

Control: no node restarts.

Likely cause: a live output is given an old keyframe to start from, and src/apps/multiview/page/tile.js never checks
a keyframe's age.
"""
import time

from faultlib import main, need
from oplib import Show
from pagelib import TOOLS, Wall, seconds_of

WATCH = """
window.looks = [];
(function onPaint() {
  looks.push(look());
  requestAnimationFrame(onPaint);
})();
"""


def check(control):
    show = Show().up()
    cameras = list('abcdef')
    for camera in cameras:
        show.test_picture(camera)
    wall = Wall(show).wait('live', *cameras[:4])
    if not control:
        show.kill('a')
        time.sleep(6)
        show.start_node('a')
        show.wait_ready('a')
    time.sleep(25)
    wall.press('j')
    wall.wait('replay', *cameras[:4])
    first = {tile['timecode'] for tile in wall.look()['tiles'] if tile['timecode']}
    wall.browser.execute_script(WATCH)
    wall.press('l')
    wall.wait('live', *cameras[:4])
    time.sleep(2)
    shown = [seconds_of(tile['timecode']) for look in wall.browser.execute_script('return looks')
             for tile in look['tiles'] if look['mode'] == 'live' and tile['timecode']]
    need(shown and shown[-1] >= max(map(seconds_of, first)), 'no live picture came, or midnight did')
    older = min(map(seconds_of, first)) - min(shown)
    return older <= 1, f'the oldest picture under LIVE was {older} s older than the replay that was left'


main(check, tools=TOOLS, seconds=150)
