#!/usr/bin/python3
"""A camera's anchors are a minute old. Its frames are saved, but dated by them, so a running recording lacks them.

--control gives true anchors.
"""
import time

from cameralib import exposures, publisher_of, send
from faultlib import main, need, read, wait_for
from oplib import Show, stop_all


def check(control):
    show = Show().up()
    recorder = show.start('record', 'cam', '--to', 'take')
    need(wait_for(lambda: show.status().get('outputs'), 20), 'the recorder did not begin')
    time.sleep(8)
    with publisher_of(show) as publisher:
        camera = publisher.open_camera('cam')
        time.sleep(0.2)
        sent = sum(send(camera, number, exposure - (0 if control else 60 * 10**9)) for number, exposure in exposures(8))
        need(publisher.finish(30), 'not everything was saved')
    time.sleep(5)
    code, = stop_all([recorder])
    # No MP4 file takes such payloads, so each is a row here.
    kept = len(read(show.path('take', 'unwritten', 'cam.csv')).splitlines()[1:])
    return kept == sent, f'the recording has {kept} of {sent} saved frames, and record exited with {code}'


main(check, seconds=120)
