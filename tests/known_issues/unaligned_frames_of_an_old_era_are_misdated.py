#!/usr/bin/python3
"""All nodes restart while a machine is cut off. With `keep_unaligned`, its later frames keep their times in the old
era, which are 10 s behind, and yet have bounds of about a millisecond.

--control leaves the nodes running.
"""
import time

from cameralib import groups_of, number_of, start_camera
from faultlib import NODES, Cluster, Network, main, need


def check(control):
    network = Network(*NODES, 'capture')
    cluster = Cluster(network=network).up()
    times = start_camera(cluster, 'cam')
    for node in NODES:
        network.cut('capture', node)
    time.sleep(3)
    if not control:
        cluster.kill(*NODES)
        cluster.up(agent=False)
    time.sleep(25)
    for node in NODES:
        network.heal('capture', node)
    time.sleep(10)
    errors = [abs(group.time_of_day_ns + frame.capture_ns - group.instant_ns - times[number_of(frame)]) - frame.bound_ns
              for group in groups_of(cluster, 'cam', 8, rewind=45, keep_unaligned=True)
              for frame in group.frames + group.unaligned if frame.bound_ns is not None]
    need(len(errors) > 500, 'too few frames came out')
    return max(errors) < 10**8, f'frames are up to {max(errors) / 1e9:.3f} s outside their bounds'


main(check, namespace=True, seconds=120)
