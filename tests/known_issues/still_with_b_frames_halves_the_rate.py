#!/usr/bin/python3
"""When: The picture of a stock x264 encoder with B-frames stands still for 12 s, on a named pipe, with no sound.
Then: `ingest` takes the camera for one of half its rate. It is off air for 6 s or more, and `record` splits its file.

Six cameras, with GOPs of 1 s, stop at different places in them. In the control they have no B-frames.
"""
import re
import time

import faultlib
import medialib as m
from faultlib import need, note


def check(control):
    show = faultlib.Cluster().up()
    cameras = [m.Camera(show, f'screen-{n}', start=False) for n in range(6)]
    names = [camera.name for camera in cameras]
    recorder, live = show.start('record', *names, '--to', show.path('take')), show.watch(names)
    time.sleep(4)
    began = time.time()
    for n, camera in enumerate(cameras):
        still = f'''select="'not(between(t,{9 + n / 6:.2f},21))'"'''
        command = m.encoder_command().replace('realtime,', f'realtime,{still},', 1)
        camera.start(command.replace(' -g ', ' -tune zerolatency -g ') if control else command)
    time.sleep(began + 34 - time.time())
    for camera in cameras:
        camera.stop()
    need(m.stop(recorder) == 0, 'record failed')
    worst, split = 0, 0
    for camera in cameras:
        times = [frame['capture_ns'] / 1e9 for frame in live.frames() if frame['camera'] == camera.name]
        need(times, 'a camera was never live')
        stop = need([a for a, b in zip(times, times[1:]) if b - a > 10], 'no still')[0]
        missed = round(30 * 10 - sum(stop < t < stop + 22 - names.index(camera.name) / 6 for t in times))
        files = len(m.files_of(show.path('take'), camera.name))
        rates = re.findall(r'aligned at (\S+) fps', camera.log())
        note(f'{camera.name}: live {m.spans(times, times[0])}; {missed} missed; {files} files; rates {rates}')
        worst, split = max(worst, missed), split + (files > 1)
    return worst < 120 and not split, f'up to {worst} of 300 frames after it were not live; {split} files split'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
