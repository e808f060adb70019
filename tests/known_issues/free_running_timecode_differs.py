#!/usr/bin/python3
"""When: Clips and records a free-running camera.
Then: The two can differ by one frame of timecode.

A free-running 60 fps camera is 200 ppm slower than the house signal. It is recorded for 90 s, and then cut into 1 s
clips.

Each picture should have the same timecode in its clip as in the recording. The control's camera does not drift.

Likely cause, when it was found: src/media/out/track_clock.cpp. `SlotPicker` keeps a camera on its tick until it is
0.5 ms past the boundary, by its remembered `phase`. A process that starts within 0.5 ms either side of the boundary
has `phase` = 0, and picks the other tick. journal/files-that-survive-a-kill.md says that a frame's number "depends
on nothing that a recorder remembers, so a clip agrees with it".
"""
import os
import time

import faultlib
from faultlib import need
from medialib import Camera, clock, files_of, labels, stop, wait_aligned

SECONDS = 90
VIDEO = '-c:v libx264 -preset ultrafast -threads 1 -tune zerolatency -x264-params fps=60:force-cfr=1 -b:v 200k'


def check(control):
    cluster = faultlib.Cluster().up()
    Camera(cluster, 'house', '--genlocked', '--fps', 60, rate='60', size='64x36', video=VIDEO)
    Camera(cluster, 'free', '--free-running', '--fps', 60, rate='60' if control else '59988/1000', video=VIDEO, gop=30)
    wait_aligned(cluster, 'house', 'free')
    time.sleep(4)
    take = cluster.path('take')
    recorder = cluster.start('record', 'free', '--to', take)
    began = time.time()
    time.sleep(SECONDS + 2)
    need(stop(recorder) == 0, 'record failed')
    whole = labels(files_of(take, 'free')[0])
    differing = {}
    for second in range(1, SECONDS):
        clip = cluster.path(f'clip-{second}')
        cluster.run('clip', 'free', '--start', clock(began + second), '--end', clock(began + second + 1), '--to', clip)
        apart = [
            label - whole[md5]
            for md5, label in labels(need(files_of(clip, 'free'), 'no clip')[0]).items()
            if md5 in whole
        ]
        if sum(map(bool, apart)) > len(apart) / 2:
            differing[second] = max(apart, key=abs)
    return (
        not differing,
        f'{len(differing)} of {SECONDS - 1} clips disagree with the recording; frames apart, by second: {differing}',
    )


os.environ['TZ'] = 'UTC'
faultlib.LIMIT_S = 260
faultlib.main(check, tools=('ffmpeg',), namespace=True)
