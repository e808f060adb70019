#!/usr/bin/python3
"""When: A silent screen whose encoder has x264's default B-frames stands still for 14 s.
Then: The last pictures before the still are recorded up to 12 s after their true stamps.

Control: the encoder has no B-frames.

Cause: the encoder holds them through the still. They are not `late`, as the manual says, but `unsynced`: their stamps
are taken for too old, and `CameraRun::place` guesses a time near their arrival.
"""
import time

from faultlib import Cluster, main, need
from medialib import Camera, encoder_command, recorded, stop

X264 = '-c:v libx264 -preset veryfast -threads 1 -rc-lookahead 0 -b:v 150k -x264-params fps=30:force-cfr=1:scenecut=0'
STILL = r'realtime,select=not(between(n\\,150\\,569)),'  # from 5 to 19 s


def check(control):
    show = Cluster().up()
    record = show.start('record', 'screen', '--to', show.path('iso'))
    time.sleep(5)
    camera = Camera(show, 'screen', start=False)
    camera.start(encoder_command(video=X264 + ' -tune zerolatency' * control, gop=250).replace('realtime,', STILL))
    time.sleep(25)
    camera.stop()
    need(stop(camera.ingest) == 0 and stop(record) == 0, 'a command failed')
    sent = {md5: when for when, md5 in camera.pictures()}
    offsets = [when - sent[md5] for when, md5 in recorded(show.path('iso'), 'screen') if md5 in sent]
    need(len(offsets) > 250, 'too little was recorded')
    errors = [abs(offset - offsets[50]) for offset in offsets]
    wrong = sum(error > 0.5 for error in errors)
    return wrong == 0, f'{wrong} pictures are misplaced, by up to {max(errors):.1f} s'


main(check, tools=['ffmpeg'])
