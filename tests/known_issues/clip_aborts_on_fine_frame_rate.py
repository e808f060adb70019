#!/usr/bin/python3
"""When: Clips across a pause in a camera of 1000000000/33333333 fps.
Then: `clip` aborts.

An encoder states its 30 fps in nanoseconds (1000000000/33333333), and is away for 4 s. A clip is cut across that.

The clip should have the pictures on both sides. The control states 30/1.

Likely cause, when it was found: src/media/out/movie.cpp uses the rate's numerator as the track's timescale, and
libavformat allows one sample 2^31 ticks, which is 2.1 s here. camera_file_writer.cpp assumes that an hour fits. At
10000000/333333, as DirectShow gives, the limit would be 215 s (not tried).
"""
import os
import time

import faultlib
from faultlib import exit_code, need, note
from medialib import Camera, clock, errors, missing, recorded, wait_aligned


def check(control):
    cluster = faultlib.Cluster().up()
    camera = Camera(cluster, 'stage', rate='30' if control else '1000000000/33333333')
    wait_aligned(cluster, 'stage')
    began = time.time()
    time.sleep(3)
    camera.stop()
    time.sleep(4)
    camera.start()
    time.sleep(8)
    clip = cluster.path('clip')
    clipper = cluster.start('clip', 'stage', '--start', clock(began), '--end', clock(began + 10), '--to', clip)
    code = exit_code(clipper, 20)
    note(errors(clipper))
    camera.stop()
    lost, due = missing(camera.pictures(), recorded(clip, 'stage'), began + 0.1, began + 9.9)
    need(due > 100, 'too few pictures were sent')
    return code == 0 and not lost, f'clip ended with {code}, and lacks {len(lost)} of {due} pictures'


os.environ['TZ'] = 'UTC'
faultlib.main(check, tools=('ffmpeg',), namespace=True)
