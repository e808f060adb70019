#!/usr/bin/python3
"""When: An encoder comes back with another format of sound.
Then: `record` drops a GOP or two of the sound.

An encoder with a 2 s GOP restarts six times, each time with another sample rate for its sound, while `record` runs.

All of the sound should be in the camera's files. The control restarts it with the same rate.

Likely cause, when it was found: a new file can begin only at a keyframe, and src/media/out/camera_file_writer.cpp
looks for changed sound only among the frames that are pending at that checkpoint.
"""
import time

import faultlib
from faultlib import need
from medialib import Camera, gaps, report, stop, wait_aligned


def check(control):
    cluster = faultlib.Cluster().up()
    camera = Camera(cluster, 'stage', sound='aac', gop=60)
    wait_aligned(cluster, 'stage')
    take = cluster.path('take')
    recorder = cluster.start('record', 'stage', '--to', take)
    began = time.time()
    for restart in range(6):
        time.sleep(5.17)
        camera.stop()
        camera.start(sound_rate=48000 if control or restart % 2 else 44100)
    time.sleep(5)
    ended = time.time()
    need(stop(recorder) == 0, 'record failed')
    camera.stop()
    _, (lost, due) = report(camera, take, began + 1, ended - 0.5, origin=began)
    reasons = {row['reason'] for row in gaps(take) if row['camera'] == 'stage.audio' and row['in_file'] == 'no'}
    need(due > 1000, 'too little sound was sent')
    return lost <= 6, f'{lost} of {due} frames of sound are in no file; gaps.csv gives {reasons or "no reason"}'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
