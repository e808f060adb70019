#!/usr/bin/python3
"""A router's destination is cut among healthy cameras. The status lists each as having sent no frames for a moment.

--control makes no cut.
"""
import time

from faultlib import FFMPEG, Cluster, free_port, main, need, spawn
from netlib import frames_in_gaps

CAMERAS = ['cam-1', 'cam-2', 'cam-3']


def check(control):
    cluster, at = Cluster().up(), f'127.0.0.1:{free_port()}'
    for camera in CAMERAS:
        cluster.test_picture(camera)
    witness = cluster.watch_live(CAMERAS, seconds=50)
    cluster.start('router', '--listen', at, '--destination', 'program=cam-1')
    time.sleep(3)
    code, url = cluster.run('srt-url', 'program', '--at', at)
    need(code == 0, 'the router has no address')
    spawn([*FFMPEG, '-i', url.strip(), '-c', 'copy', '-f', 'null', '-'])
    time.sleep(8)
    began_ms, groups_before = time.time() * 1000 - 3000, len(witness.groups())
    for camera in ('cam-2', 'cam-3', 'cam-1'):
        need(control or cluster.run('route', 'program', camera, '--at', at)[0] == 0, 'a route failed')
        time.sleep(9)
    need(not frames_in_gaps(witness.groups()[groups_before:]), 'a camera did lose frames')
    outages = [event['text'] for event in cluster.status()['events']
               if event['began_ms'] > began_ms and event['cause'] == 'no_frames']
    return not outages, f'the events say {outages}'


main(check, tools=('ffmpeg',), seconds=130)
