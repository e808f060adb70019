#!/usr/bin/python3
"""When: Names a camera's sound too: `record stage stage.audio`.
Then: The sound is in no file.

`record stage stage.audio` names a camera and its sound, as status and keys do. The sound should be in some file.

The control names only `stage`.

Likely cause, when it was found: src/media/out/selection.cpp and 76-77 make the named sound track 0, the picture, of
a file of its own ("Sound that is named as a camera of its own has a file of its own"), but camera_file_writer.cpp
refuses anything but video as track 0.
"""
import glob
import os
import time

import faultlib
from faultlib import exit_code, need, note
from medialib import Camera, errors, gaps, missing, sounds, stop, wait_aligned


def check(control):
    cluster = faultlib.Cluster().up()
    camera = Camera(cluster, 'stage', sound='aac')
    wait_aligned(cluster, 'stage', 'stage.audio')
    take = cluster.path('take')
    recorder = cluster.start('record', 'stage', *([] if control else ['stage.audio']), '--to', take)
    began = time.time()
    if exit_code(recorder, 10) == 2:
        return True, 'the command was refused at once'
    ended = time.time()
    code = stop(recorder)
    camera.stop()
    need(code == 0, f'record ended with {code}')
    got = [row for path in glob.glob(take + '/*.mp4') for row in sounds(path)]
    lost, due = missing(camera.sounds(), got, began + 1, ended - 0.5)
    note(f'files {os.listdir(take)}; gaps.csv {[list(r.values()) for r in gaps(take)][:2]}; log {errors(recorder)}')
    need(due > 300, 'too little sound was sent')
    return not lost, f'{len(lost)} of {due} frames of sound are in no file, and record ended with 0'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
