#!/usr/bin/python3
"""When: Runs `ingest` on a busy machine.
Then: Some good frames are `unsynced`.

An encoder gets the processor only now and then for 6 s, as signals arrange, and keeps up. The control leaves it alone.

Likely cause, when it was found: it stamps each frame when it runs, and while every stamp is late, nothing tells them
from those of a camera whose rate varies.
"""
import random
import signal
import time

import faultlib
from medialib import Camera


def check(control):
    cluster = faultlib.Cluster().up()
    camera = Camera(cluster, 'stage')
    watch = cluster.watch_live(['stage'])
    time.sleep(4)
    before, until = len(watch.groups()), time.time() + 6
    random.seed(1)
    while time.time() < until:
        control or camera.encoder.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0.05, 0.3))
        camera.encoder.send_signal(signal.SIGCONT)
        time.sleep(0.015)
    time.sleep(4)
    gaps = [gap for group in watch.groups()[before:] for gap in group.get('gaps', ()) if gap['reason'] == 'unsynced']
    return not gaps, f'{len(gaps)} gaps are unsynced'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
