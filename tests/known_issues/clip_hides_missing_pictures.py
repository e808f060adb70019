#!/usr/bin/python3
"""When: Clips across a camera's outage.
Then: `clip` succeeds, and gaps.csv names nothing.

Three clips have a camera that lacks pictures: for all of the clip, for its first half, and for its second half.

The first should fail. The others should fail, or list the hole in gaps.csv. The control's cameras never stop.

Likely cause, when it was found: src/media/out/clip.cpp asks only whether a file was made.
"""
import os
import time

import faultlib
from faultlib import need, note
from medialib import Camera, clock, listed_missing, recorded, wait_aligned


def check(control):
    cluster = faultlib.Cluster().up()
    blip, away = Camera(cluster, 'blip'), Camera(cluster, 'away')
    wait_aligned(cluster, 'blip', 'away')
    time.sleep(4)
    stopped = time.time()
    for pause, step in ((0, blip.stop), (0, away.stop), (1, blip.start), (7, away.start)):
        time.sleep(pause)
        if not control:
            step()
    time.sleep(7)
    wrong = []
    for case, camera, start, end in (
        ('all', 'blip', 0.2, 0.9),
        ('first half', 'away', 5, 11),
        ('second half', 'away', -3, 3),
    ):
        clip = cluster.path(case)
        code, _ = cluster.run(
            'clip', camera, '--start', clock(stopped + start), '--end', clock(stopped + end), '--to', clip
        )
        got, due, listed = len(recorded(clip, camera)), round(30 * (end - start)), listed_missing(clip, camera)
        note(f'{case}: exit {code}, {got} of {due} pictures, {listed} listed as missing')
        need(code is not None, 'clip did not end')
        if code == 0 and (got == 0 or got + listed < due - 10):
            wrong.append(f'{got} of {due}')
    return not wrong, f'{len(wrong)} of 3 clips succeed with pictures missing and unlisted: they have {wrong}'


os.environ['TZ'] = 'UTC'
faultlib.main(check, tools=('ffmpeg',), namespace=True)
