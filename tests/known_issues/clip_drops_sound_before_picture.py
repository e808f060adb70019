#!/usr/bin/python3
"""When: Clips or records a camera that started cut off.
Then: Sound near its first picture is silently left out.

A camera with sound starts on a machine that has just restarted and cannot reach the cluster yet, so its first frames
are `unsynced`.

Once all is saved, a clip from before its start should have all of its sound. In the control, the machine is never
cut off.

Likely cause, when it was found: frames that could join no group come in batches for each track, not in capture
order. src/media/out/camera_file_writer.cpp drops any sound that is ahead of the first keyframe in the queue, without
looking at its capture time and without a row.
"""
import os
import time

import faultlib
from faultlib import need, note
from medialib import Camera, clock, listed_missing, missing, recorded, sounds, spans


def check(control):
    network = faultlib.Network('capture')
    network.address.update({node: network.address['here'] for node in faultlib.NODES})
    cluster = faultlib.Cluster(network=network).up(agent=False)
    time.sleep(2)
    if not control:
        network.cut('here', 'capture')
    cluster.start_agent()
    camera = Camera(cluster, 'stage', sound='aac', start=False)
    time.sleep(4 if control else 1)
    began = time.time()
    camera.start()
    time.sleep(10)
    if not control:
        network.heal('here', 'capture')
    time.sleep(10)
    results = []
    for index, lead in enumerate((1, 0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.3)):
        clip = cluster.path(f'clip-{index}')
        need(
            cluster.run('clip', 'stage', '--start', clock(began - lead), '--end', clock(began + 8), '--to', clip)[0]
            == 0,
            'clip failed',
        )
        lost, due = missing(
            camera.sounds(), recorded(clip, 'stage', sounds), camera.pictures()[0][0] + 0.1, began + 7.5
        )
        need(due > 200, 'too little sound was sent')
        note(
            f'{len(lost)} of {due} frames of sound are missing {spans(lost, began)}; gaps.csv has'
            f' {listed_missing(clip, "stage.audio")} as not in the file'
        )
        results.append(len(lost))
    return not any(results), f'frames of sound missing from eight clips, after the first picture: {results}'


os.environ['TZ'] = 'UTC'
faultlib.main(check, tools=('ffmpeg',), namespace=True)
