#!/usr/bin/python3
"""When: Lets the history overtake a slow replay on the multiview.
Then: The tile waits for a keyframe, and does not say "No longer in history".

Control: the rings do not fill, so the replay must go on.

Likely cause: the `expired` gap is followed by `awaiting_keyframe`, and the tile shows only the last reason.
"""
import collections
import time

from faultlib import exit_code, main, need
from oplib import Show
from pagelib import TOOLS, Wall


def check(control):
    show = Show().up()
    rate = '400k' if control else '24M'  # more than the multiview fetches ahead
    show.test_picture('a', '-b:v', rate, '-maxrate', rate, '-bufsize', rate, '-x264-params', 'nal-hrd=cbr')
    wall = Wall(show, 'a').wait('live', 'a')
    time.sleep(7)
    wall.press('j', ' ')
    wall.wait('paused', 'a')
    if not control:
        process, _ = show.generate(12, 20, '--duration-s', 25, '--genlocked')
        need(exit_code(process, 60) is not None and show.status()['history_ms'] < 27e3, 'the rings did not wrap')
    wall.press('-')
    states = collections.Counter()
    for _ in range(250):
        states[wall.tile('a')['state']] += 1
        time.sleep(0.2)
    need(control or set(states) != {'locked'}, 'the replay was not overtaken')
    return states['awaiting_keyframe'] + states['waiting'] < 25, f'looks at the tile in 50 s: {dict(states)}'


main(check, tools=TOOLS, seconds=170)
