#!/usr/bin/python3
"""After the nodes are restored from a backup, a recorder that resumes gets `slow_output` gaps for new, saved frames.

Each restart of all nodes moves the cluster's time ahead, and a restore takes it back. A recorder goes on from its
cursor, and only then does a new take begin. The recorder is idle and healthy, but the take's first seconds are below
its cursor, so it is not given them, and is told that it was slow. A frame that cannot keep the order should be
`unsynced`, or the new era should begin above the cursor.

Likely cause: the time in which the output was away counts as its lapse (camera_release_blame.cpp), and these instants
lie in it. The control leaves out the restore.
"""
import collections
import os
import shutil
import time

import faultlib
from faultlib import exit_code, need, read, wait_for
from oplib import Show, stop_all


def check(control):
    show = Show().up()

    def take(seconds):
        recorder = show.watch(['camera-0'], '--complete', '--cursor', 'cursor', '--name', 'iso')
        time.sleep(2)
        generator, _ = show.generate(1, 0.5, '--duration-s', seconds)
        need(exit_code(generator, seconds + 20) == 0, 'the take failed')
        last = f'seq":{60 * seconds - 1},'.encode()  # as a frame, or at the end of a gap
        wait_for(lambda: last in read(recorder.process.out), 45)
        return recorder.stop()

    def power_off():
        stop_all([show.agent])
        show.down()

    time.sleep(1)
    power_off()
    shutil.copytree(show.path('data'), show.path('backup'))
    for _ in range(3):
        show.up()
        power_off()
    show.up()
    need(take(3).frames(), 'nothing was recorded')
    power_off()
    if not control:
        shutil.rmtree(show.path('data'))
        os.rename(show.path('backup'), show.path('data'))
    show.up()
    recorder = take(12)
    reasons = collections.Counter()
    for gap in (gap for group in recorder.groups() for gap in group['gaps'] if gap['last_seq'] is not None):
        reasons[gap['reason']] += gap['last_seq'] - gap['first_seq'] + 1
    figure = f'of a take of 720 frames, it got {len(recorder.frames())}, and gaps for {dict(reasons)}'
    need(recorder.frames() or reasons, figure)
    return not reasons['slow_output'], figure


faultlib.main(check, seconds=150)
