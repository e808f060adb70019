#!/usr/bin/python3
"""An encoder opens its camera 6 s after its first capture. A complete output has passed those frames by then, and
never gives them, though they are saved.

--control opens the camera at the first capture.
"""
import time

from cameralib import exposures, publisher_of, send
from faultlib import Cluster, main, need, wait_for
from netlib import frames_in_gaps


def check(control):
    cluster = Cluster().up()
    _, (other,) = cluster.generate(1, 0.2)
    recorder = cluster.watch([other, 'cam'], '--complete')
    need(wait_for(lambda: len(recorder.frames()) > 60, 40), 'the output did not begin')
    with publisher_of(cluster) as publisher:
        camera = publisher.open_camera('cam') if control else None
        held = list(exposures(6))
        camera = camera or publisher.open_camera('cam')
        time.sleep(0.2)
        for number, exposure in held:
            send(camera, number, exposure)
        need(publisher.finish(20), 'not everything was saved')
    time.sleep(10)
    given = sum(frame['camera'] == 'cam' for frame in recorder.frames())
    return given == len(held), f'it gave {given} of {len(held)} frames; gaps: {frames_in_gaps(recorder.groups())}'


main(check)
