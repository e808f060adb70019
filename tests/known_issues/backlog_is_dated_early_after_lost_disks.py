#!/usr/bin/python3
"""Every node is down for 6 s, and comes back empty. A replay reads the time of day of the agent's backlog off the new
era's line, which is 10 s ahead.

--control keeps the disks.
"""
import time

from cameralib import groups_of, number_of, start_camera
from faultlib import NODES, Cluster, main, need


def check(control):
    cluster = Cluster().up()
    times = start_camera(cluster, 'cam')
    (cluster.kill if control else cluster.lose_disk)(*NODES)
    first = len(times)
    time.sleep(6)
    backlog = range(first, len(times))
    cluster.up(agent=False)
    time.sleep(6)
    errors = [abs(group.time_of_day_ns - times[number_of(frame)]) / 1e9
              for group in groups_of(cluster, 'cam', 8, rewind=40) for frame in group.frames
              if number_of(frame) in backlog]
    need(len(errors) > 200, 'the replay lacks the backlog')
    return max(errors) < 0.05, f"the backlog's time of day is up to {max(errors):.3f} s off"


main(check)
