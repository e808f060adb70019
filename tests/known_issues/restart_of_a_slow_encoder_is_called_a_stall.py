#!/usr/bin/python3
"""An encoder that buffers 2 s is restarted with good settings. The status then says that it stalled.

--control restarts an encoder that did not buffer.
"""
import time

from cameralib import exposures, publisher_of, send
from faultlib import Cluster, main


def check(control):
    cluster = Cluster().up()
    cluster.watch(['cam'])
    time.sleep(5)
    for buffered_ns in (0 if control else 2 * 10**9, 0):
        with publisher_of(cluster) as publisher:
            camera = publisher.open_camera('cam')
            for number, exposure in exposures(15):
                send(camera, number, exposure - buffered_ns)
    stalls = [event['text'] for event in cluster.status()['events'] if 'stalled' in event['text']]
    return not stalls, f'the events say {stalls}'


main(check)
