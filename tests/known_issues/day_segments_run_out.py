#!/usr/bin/python3
"""When: The conductor's clock is stepped over 64 times in one history.
Then: Saved frames get another time of day.

A saved frame keeps its time of day, however often the conductor's clock is set afterwards.

That clock is set forward by 0.3 s, 70 times. A replay then gives the first frames again. Control: 50 times.

Likely cause, when it was found: the view keeps 64 day segments, and drops the oldest whatever the history still
holds (src/cluster/conductor/day_keeper.cpp). Earlier times are then read off the first that is left.
"""
import time

import faultlib
from faultlib import need
from timerig import Show


def check(control):
    show = Show()
    show.node()
    conductor = show.wait_conductor()
    show.agent('here')
    show.cameras('here', dict(name='cam', fps=30, genlocked=True))
    show.output('here', 'live', ['cam'])
    show.until(16)
    first = {frame.n: group.day for group in show.groups('live') for frame in group.frames}
    need(first, 'nothing went out')
    for step in range(1, 1 + (50 if control else 70)):
        show.set_day(conductor, 0.3 * step)
        time.sleep(0.4)
    time.sleep(3)
    need(show.conductor() == conductor, 'the conductor changed')
    show.output('here', 'replay', ['cam'], rewind=100)
    time.sleep(5)
    moved = [
        abs(group.day - first[frame.n]) / 1e9
        for group in show.groups('replay')
        for frame in group.frames
        if frame.n in first
    ]
    need(moved, 'the replay lacks the first frames')
    return max(moved) < 0.01, f'the time of day of {len(moved)} saved frames has moved by {max(moved):.2f} s'


faultlib.main(check, tools=['cc'], namespace=True)
