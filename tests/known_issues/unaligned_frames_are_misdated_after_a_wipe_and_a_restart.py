#!/usr/bin/env python3
"""While a machine is cut off, all nodes lose their disks, and then restart once more.

A later replay with `keep_unaligned` dates some of that machine's frames seconds early, with bounds of 1 ms.

Promises: P180 and P190.
Likely cause, not traced: lead_over in group_times.cpp, or Calendar::time_of_day, for a forgotten era whose line runs
on through two later ones. --control keeps the disks.
"""
import time

import cameralib
import faultlib
from faultlib import NODES, need


def check(control):
    network = faultlib.Network(*NODES, 'capture')
    cluster = faultlib.Cluster(network=network).up()
    times = cameralib.start_camera(cluster, 'stage')
    time.sleep(2)
    for node in NODES:
        network.cut('capture', node)
    for fault in (cluster.kill if control else cluster.lose_disk, cluster.kill):
        time.sleep(2)
        fault(*NODES)
        cluster.up(agent=False)
    time.sleep(3)
    for node in NODES:
        network.heal('capture', node)
    time.sleep(8)
    cluster.kill(*NODES)
    cluster.up(agent=False)
    time.sleep(4)
    errors = [
        abs(group.time_of_day_ns + frame.capture_ns - group.instant_ns - times[cameralib.number_of(frame)]) / 1e9
        for group in cameralib.groups_of(cluster, ['stage'], 10, rewind=time.time() - cluster.began,
                                         keep_unaligned=True)
        for frame in group.unaligned
        if frame.bound_ns is not None and frame.bound_ns < 1e8
    ]
    need(len(errors) > 100, 'too few frames were unaligned')
    wrong = sum(error > 0.5 for error in errors)
    return not wrong, f'{wrong} of {len(errors)} unaligned frames are misdated, by up to {max(errors):.1f} s'


faultlib.main(check, namespace=True)
