#!/usr/bin/python3
"""An encoder holds its frames, and opens its camera only as the first leaves. A live output that closes in between
names them in no gap, though they are saved.

--control opens the camera at the first capture.
"""
import time

from cameralib import exposures, groups_of, publisher_of, send
from faultlib import Cluster, main, need, wait_for


def check(control):
    cluster = Cluster().up()
    _, (other,) = cluster.generate(1, 0.2, '--buffer-ms', 0)
    watch = cluster.watch([other, 'cam'], '--delay', 300, '--heartbeats')
    need(wait_for(lambda: len(watch.frames()) > 60, 40), 'the output did not begin')
    with publisher_of(cluster) as publisher:
        camera = publisher.open_camera('cam') if control else None
        held = list(exposures(2))
        groups = watch.stop().groups()
        camera = camera or publisher.open_camera('cam')
        time.sleep(0.2)
        for number, exposure in held:
            send(camera, number, exposure)
        need(publisher.finish(20), 'not everything was saved')
    owed = [frame for group in groups_of(cluster, 'cam', 6, rewind=10) for frame in group.frames
            if group.instant_ns < groups[-1]['instant_ns']]
    need(len(owed) > 15, 'too few saved frames are from before the close')
    gaps = [gap for group in groups for gap in group.get('gaps', ()) if gap['camera'] == 'cam']
    return bool(gaps), f'{len(owed)} saved frames from before the close are in {len(gaps)} gaps'


main(check)
