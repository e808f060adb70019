#!/usr/bin/python3
"""When: Records an `unsynced` camera.
Then: Its sound is about 0.5 s out of step with its own picture.

An ffmpeg has -muxdelay 0.1, so its camera is `unsynced`, and recorded at a best guess.

Its sound and picture share one timeline, so they must stay in step in the file. Control: -muxdelay 0.

Likely cause, when it was found: CameraRun::place (src/media/in/camera_run.cpp) guesses each track's time from that
track's own arrival, and ignores the PTS that the tracks share.
"""
import time

import faultlib
from faultlib import need
from medialib import Camera, encoder_command, files_of, pictures, sounds, stop


def check(control):
    cluster = faultlib.Cluster().up()
    camera, take = Camera(cluster, 'stage', start=False), cluster.path('take')
    recorder = cluster.start('record', 'stage', '--to', take)
    time.sleep(4)
    camera.start(encoder_command(sound='aac').replace('-muxdelay 0', '-muxdelay 0' if control else '-muxdelay 0.1'))
    time.sleep(20)
    need(stop(recorder) == 0, 'record failed')
    camera.stop()
    shifts = []
    for kind, sent in ((pictures, camera.pictures()), (sounds, camera.sounds())):
        times = {md5: when for when, md5 in sent}
        moved = sorted(when - times[md5] for when, md5 in kind(files_of(take, 'stage')[-1]) if md5 in times)
        shifts.append(need(moved, 'nothing was recorded')[len(moved) // 2])
    return (
        abs(shifts[1] - shifts[0]) < 0.05,
        f'in the file, sound is {(shifts[0] - shifts[1]) * 1e3:.0f} ms earlier against the picture than it was sent',
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
