#!/usr/bin/python3
"""An encoder hangs with its camera open. That looks like a still, so an instant picture is its last one, however old.

--control closes the camera.
"""
import time

from cameralib import exposures, groups_of, publisher_of, send
from faultlib import Cluster, main, need


def check(control):
    cluster = Cluster().up()
    with publisher_of(cluster) as publisher:
        camera = publisher.open_camera('cam')
        for number, exposure in exposures(14):
            send(camera, number, exposure)
        need(not camera.problem(), 'the camera was not aligned')
        if control:
            camera.close()
        time.sleep(10)
        groups = list(groups_of(cluster, 'cam', 6, instant_picture=True))
    need(groups, 'the output did not start')
    old = sum(len(group.frames + group.to_decode) for group in groups)
    return not old, f'a live output got {old} pictures that were over 10 s old'


main(check)
