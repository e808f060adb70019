#!/usr/bin/python3
"""When: Stops the nodes before a capture machine, starts only the nodes, and replays.
Then: The replay stands still for over a minute.

A show ends. The nodes are stopped, then the capture machine, all politely. Only the nodes start again.

A replay of its two cameras should give all that was saved at once. In the control the agent is stopped first.

Likely cause, when it was found: the nodes remember that machine as silent, since none heard its goodbye, and the
replay waits for it.
"""
import os
import time

import faultlib
from faultlib import NODES, kill, need, read, wait_for
from showlib import camera, started


def check(control):
    show = started('cap')
    stage, screen = camera(show, 'stage'), camera(show, 'screen')
    time.sleep(6)
    kill(screen)
    time.sleep(5)
    kill(stage)
    time.sleep(2)

    def replay():
        watch = show.start('watch', 'stage', 'screen', '--json', '--rewind', 40)
        return lambda: read(watch.out).count(b'"hash"')

    before = replay()
    time.sleep(3)
    saved = need(before(), 'no replay at first')
    show.stop('watch')
    for labels in (('cap',), NODES) if control else (NODES, ('cap',)):
        show.stop(*labels)
        time.sleep(1)
    show.node()
    show.wait_conductor()
    time.sleep(2)
    after, began = replay(), time.time()
    wait_for(lambda: after() >= saved, int(os.environ.get('WAIT_S', 20)))
    return after() >= saved, f'after {time.time() - began:.0f} s the replay has {after()} of {saved} frames'


faultlib.LIMIT_S = 400
faultlib.main(check, tools=('ffmpeg',), namespace=True)
