#!/usr/bin/python3
"""All nodes restart 22 times. The cluster remembers the lengths of only 16 of the jumps in its time, so a rewind
across them all starts too late, and names no gap.

--control restarts them 12 times.
"""
import time

from cameralib import FPS, groups_of, number_of, start_camera
from faultlib import NODES, Cluster, main, need


def check(control):
    cluster = Cluster().up()
    times = start_camera(cluster, 'cam')
    wanted = len(times)
    for _ in range(12 if control else 22):
        time.sleep(2)
        cluster.kill(*NODES)
        cluster.up(agent=False)
    time.sleep(3)
    groups = list(groups_of(cluster, 'cam', 10, rewind=(time.time_ns() - times[wanted]) / 1e9, keep_unaligned=True))
    numbers = [number_of(frame) for group in groups for frame in group.frames + group.unaligned]
    need(numbers and all(gap.reason != 'expired' for group in groups for gap in group.gaps), 'the history is too short')
    late_s = (min(numbers) - wanted) / FPS
    return late_s < 2, f'the replay began {late_s:.1f} s late'


main(check, seconds=220)
