#!/usr/bin/python3
"""A complete output with a cursor is killed and forgotten, and the rings grow to their limit for its hold. When a node
then dies, a ring that is nearly full, and has overwritten nothing yet, takes no repairs. So frames stay on one disk.

--control starts no such output.
"""
import time

from faultlib import kill, main, need, wait_for
from oplib import Show


def check(control):
    show = Show()
    show.set('node', 'most_ring_gb', 0.4)
    show.up()
    _, cameras = show.generate(6, 0.5)
    show.watch_live(cameras).stop()
    if not control:
        forgotten = show.watch(cameras, '--complete', '--cursor', 'cursor')
        need(wait_for(lambda: len(forgotten.frames()) > 1000, 30), 'the output did not begin')
        kill(forgotten.process)
    need(show.run('generate', '--cameras', 6, '--mbps', 25, '--prefix', 'filler', '--duration-s', 45,
                  seconds=120)[0] == 0, 'the rings were not filled')
    show.kill('c')
    time.sleep(10)
    wait_for(lambda: show.status()['single_copy_frames'] == 0, 40, 1)
    single = show.status()['single_copy_frames']
    return single == 0, f'{single} frames still have one copy'


main(check, seconds=240)
