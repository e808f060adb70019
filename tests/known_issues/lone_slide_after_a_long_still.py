#!/usr/bin/python3
"""When: A source with wall-clock stamps, 300 ppm slow, stands still for 12 s, sends one picture, and stands again.
Then: That picture is `unsynced`, so live outputs keep the old slide until the next keyframe. `record` has it.

One stamp that has drifted off its periods looks like a late one. In the control the change has six pictures.
"""
import time

import faultlib
import medialib as m
from faultlib import need

SLIDE = 240


def check(control):
    show = faultlib.Cluster().up()
    command = m.encoder_command(size='96x64').replace(' -g ', ' -tune zerolatency -g ').replace(
        ' -copyts', f''' -vf "select='lt(n,{SLIDE})+between(n,600,{605 if control else 600})'" -copyts''')
    m.Camera(show, 'screen', start=False).start(command.replace('realtime', 'realtime=speed=0.9997'))
    watch = show.watch(['screen'])
    time.sleep(26)
    times = [frame['capture_ns'] / 1e9 for frame in watch.stop().frames()]
    need(len(times) > 100, 'it was not live before the still')
    came = any(after - before > 10 for before, after in zip(times, times[1:]))
    return came, f'the slide came: {came}'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
