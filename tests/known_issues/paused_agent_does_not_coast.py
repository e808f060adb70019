#!/usr/bin/python3
"""When: An agent is paused for a minute.
Then: 17 s of good frames become `unsynced`.

An agent's clock coasts for 75 s, so a recorder must get what a camera sent while its agent was paused for 65 s.

The camera gives true anchors throughout, and the library queues its frames. Control: the machine is cut off for as
long, and the agent is not paused.

Likely cause, when it was found: a past moment is timed only by fixes made after it (src/time/clock/fix.cpp), and a
fix may coast only 2 s backwards. A running agent makes a fix each second, and a paused one none. The last fix before
the pause, which vouches for 75 s ahead, is never asked.
"""
import signal
import time

import faultlib
from faultlib import need
from timerig import Show, audit, spans

faultlib.LIMIT_S = 130


def check(control):
    show = Show('m1')
    show.node()
    show.wait_conductor()
    show.agent('m1')
    show.cameras('m1', dict(name='x', genlocked=True))
    show.until(6)
    show.output('here', 'recorder', ['x'], complete=True)
    show.until(14)
    show.cut('m1') if control else show.signal(signal.SIGSTOP, 'm1')
    time.sleep(65)
    show.heal('m1') if control else show.signal(signal.SIGCONT, 'm1')
    time.sleep(15)
    show.stop('recorder')
    need(
        any(show.t(frame.true) > 85 for group in show.groups('recorder') for frame in group.frames),
        'the recorder did not catch up',
    )
    lost = [
        true
        for what, times in audit(show, 'recorder', False)[1].items()
        if what.startswith('gap ') or what == 'neither'
        for true in times
        if show.t(true) > 12
    ]
    return not lost, f'the recorder lacks {len(lost)} of 3900 frames {spans(show, lost)}'


faultlib.main(check, tools=['cc'], namespace=True)
