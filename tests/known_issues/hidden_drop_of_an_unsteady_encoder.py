#!/usr/bin/python3
"""An encoder whose delay varies by a period drops a frame while its PTS counts on. The drop looks like its usual
jitter, so its frames are in the wrong groups until the next anchor.

--control drops nothing.
"""
import random

from cameralib import FPS, exposures, groups_of, number_of, publisher_of, send, sleep_until
from faultlib import Cluster, main, need


def check(control):
    cluster, jitter, count = Cluster().up(), random.Random(1), 0
    dropped = () if control else (15 * FPS + 10, 18 * FPS + 10)
    with publisher_of(cluster) as publisher:
        steady, unsteady = (publisher.open_camera(name, genlocked=True) for name in ('steady', 'unsteady'))
        for number, exposure in exposures(22):
            send(steady, number, exposure)
            if number not in dropped:
                sleep_until(exposure + jitter.randrange(16_000_000))
                send(unsteady, number, exposure, count)
                count += 1
        need(publisher.finish(20), 'not everything was saved')
    pairs = [set(map(number_of, group.frames)) for group in groups_of(cluster, ['steady', 'unsteady'], 6, rewind=15)
             if len(group.frames) == 2]
    need(len(pairs) > 5 * FPS, 'the cameras were not aligned')
    mixed = sum(len(numbers) > 1 for numbers in pairs)
    return not mixed, f'{mixed} of {len(pairs)} groups hold two exposures'


main(check)
