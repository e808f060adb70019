#!/usr/bin/python3
"""When: An agent restarts while all nodes are down, and a live output runs.
Then: About 8 s of its frames get a time of day that is 10 s late.

A live output runs. The nodes are down for 14 s, and the capture machine's agent restarts 2 s into that, so it spools
with no clock.

Every wall clock is right throughout. A replay should give its aligned frames their true time of day. In the control
the agent does not restart.

Likely cause, when it was found: the agent has no clock, so it later times its spool by the new era, extended
backwards. The output has coasted, so the new era starts 10 s above the old time's present, and those frames'
instants fall where the old line is still held to run. time_of_day() (src/time/clock/time_of_day.cpp) picks the line
by the instant alone, against `reaches_back_to` (DayKeeper::begin_line and leave_room_for_the_old_time), and ignores
the frame's era. With a second capture machine that coasted through the blackout, and a recorder in place of the live
output, those frames were `unsynced` instead, at both commits (one run).
"""
import collections
import time

import faultlib
from faultlib import NODES, need, note
from timerig import S, Show, now, spans


def check(control):
    show = Show('cap')
    show.node()
    show.wait_conductor()
    show.agent('cap')
    show.cameras('cap', dict(name='cam', genlocked=False))
    show.output('here', 'live', ['cam'])
    time.sleep(10)
    show.kill(*NODES)
    down = now()
    time.sleep(2)
    if not control:
        show.kill('cap')
        show.agent('cap')
    time.sleep(12)
    show.node()
    up = now()
    time.sleep(12)
    show.output('here', 'replay', ['cam'], rewind=200)
    time.sleep(6)
    show.stop('replay')
    errors = {
        f.true: (g.day - show.wall_lead - f.true) / S
        for g in show.groups('replay')
        for f in g.frames
        if f.true > down + 2 * S
    }
    need(any(true > up + 3 * S for true in errors), 'the replay is short')
    wrong = [true for true, error in errors.items() if abs(error) > 0.05]
    note(
        f'the nodes were down from {show.t(down):.1f} to {show.t(up):.1f} s; wrong at {spans(show, wrong)}; errors'
        f' {collections.Counter(round(e, 1) for e in errors.values())}'
    )
    return (
        not wrong,
        f'{len(wrong)} aligned frames have a time of day that is off, by up to {max(map(abs, errors.values())):.1f} s',
    )


faultlib.main(check, namespace=True)
