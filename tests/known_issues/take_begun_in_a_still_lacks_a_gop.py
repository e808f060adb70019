#!/usr/bin/python3
"""When: Starts `record`, or cuts a `clip`, from inside a silent still of 12 s on a named pipe.
Then: The saved pictures from the still's end to the next keyframe are left out, as `undecodable`.

In the control there is no still. STILL_S sets its length.
"""
import datetime
import os
import time

import faultlib
import medialib as m
from faultlib import need


def check(control):
    show = faultlib.Cluster().up()
    camera, end = m.Camera(show, 'screen', start=False), 15 if control else float(os.environ.get('STILL_S', 12)) + 9
    time.sleep(4)
    began = time.time()
    command = m.encoder_command(gop=120).replace(' -g ', ' -tune zerolatency -g ')
    still = f'''realtime,select="'not(between(t,9,{end}))'",'''
    camera.start(command if control else command.replace('realtime,', still, 1))
    time.sleep(began + 13 - time.time())
    recorder = show.start('record', 'screen', '--to', show.path('take'))
    time.sleep(began + end + 8 - time.time())
    need(m.stop(recorder) == 0, 'record failed')
    first, last = (datetime.datetime.fromtimestamp(began + t).strftime('%H:%M:%S.%f')[:-3] for t in (end + 1, end + 6))
    need(show.run('clip', 'screen', '--start', first, '--end', last, '--to', show.path('clip'))[0] == 0, 'clip failed')
    camera.stop()
    lacks = {}
    for folder, since in (('take', 13), ('clip', end + 1.1)):
        got = need({md5 for _, md5 in m.recorded(show.path(folder), 'screen')}, f'the {folder} is empty')
        lacks[folder] = sum(since < when - began < end + 5.5 and md5 not in got for when, md5 in camera.pictures())
    return not any(lacks.values()), f'pictures lacking: {lacks}'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
