#!/usr/bin/python3
"""A Python signal's handler calls cursor() while the program is inside next(), and raises. Now and then, that cursor
is after a group that the program never got.

--control has the handler only raise, and takes the cursor afterwards.
"""
import random
import signal
import time

from cameralib import framealign
from faultlib import Cluster, main

SIGNALS = 600


class Interrupted(Exception):
    pass


def skips_a_group(cluster, cameras, control):
    cursors = []

    def handle(_number, frame):
        while frame and frame.f_code.co_name != 'next':
            frame = frame.f_back
        if frame:
            signal.setitimer(signal.ITIMER_REAL, 0)
            if not control:
                cursors.append(subscriber.cursor())
            raise Interrupted

    signal.signal(signal.SIGALRM, handle)
    with framealign.Subscriber(cameras, settings=cluster.settings, rewind=5) as subscriber:
        for _ in range(10):
            got = subscriber.next()
        try:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-4, 1e-3), 1e-2)
            while True:
                got = subscriber.next()
        except Interrupted:
            cursors.append(subscriber.cursor())
    with framealign.Subscriber(settings=cluster.settings, cursor=cursors[0], complete=True) as resumed:
        following = resumed.next()
        resumed.last()
    return following.number != got.number + 1


def check(control):
    cluster = Cluster().up()
    _, cameras = cluster.generate(2, 0.2)
    cluster.watch_live(cameras).stop()
    time.sleep(5)
    for number in range(SIGNALS):
        if skips_a_group(cluster, cameras, control):
            return False, f'signal number {number} skipped a group'
    return True, f'none of {SIGNALS} signals skipped a group'


main(check, seconds=540)
