#!/usr/bin/python3
"""A camera begins half a second before its first keyframe. Its earlier pictures are left out, and so never saved.

--control begins with a keyframe.
"""
import time

from cameralib import exposures, groups_of, number_of, publisher_of, send
from faultlib import Cluster, main, need


def check(control):
    cluster = Cluster().up()
    with publisher_of(cluster) as publisher:
        camera = publisher.open_camera('cam')
        time.sleep(8)
        for number, exposure in exposures(5):
            send(camera, number, exposure, is_key=number % 30 == 0 and (control or number > 0))
        publisher.finish(20)
    saved = {number_of(frame) for group in groups_of(cluster, 'cam', 6, rewind=12, keep_unaligned=True)
             for frame in group.frames + group.unaligned + group.to_decode}
    need(saved, 'nothing was saved')
    return min(saved) == 0, f'the first saved picture is number {min(saved)}'


main(check)
