#!/usr/bin/python3
"""When: Starts a new take by pattern soon after any machine has died.
Then: The old take runs on, so pictures are in both.

A show file records 'stage*'. A machine that never had a camera dies, and 4 s later a reload gives a new `to`.

The first take should end at the reload. In the control no machine dies.

Likely cause, when it was found: a pattern waits for every silent machine, since it cannot know which cameras that
has.
"""
import os
import signal
import time

import faultlib
import medialib as m
from faultlib import need
from showlib import camera, started

SHOW = '[[output]]\nname = "iso"\nmachine = "truck"\nrun = "record"\ncameras = ["stage*"]\nto = "{}"\n'


def check(control):
    show = started('cap', 'other')
    camera(show, 'stage')

    def write(take):
        with open(show.path('outputs.toml'), 'w') as file:
            file.write(SHOW.format(show.path(take)))

    write('act-1')
    time.sleep(5)
    gateway = show.start('gateway', '--name', 'truck', '--show', show.path('outputs.toml'),
                         '--listen', 'unix:' + show.path('gateway.sock'))
    began = time.time()
    time.sleep(5)
    control or show.kill('other')
    time.sleep(4)
    write('act-2')
    gateway.send_signal(signal.SIGHUP)
    due = time.time() - began
    time.sleep(int(os.environ.get('WAIT_S', 25)))
    first, second = ({md5 for _, md5 in m.recorded(show.path(take), 'stage')} for take in ('act-1', 'act-2'))
    need(first and second, 'a take is empty')
    return len(first) / 30 < due + 3, (f'act-1 lasted {due:.1f} s and its file has {len(first) / 30:.1f} s; '
                                       f'{len(first & second)} pictures are in both takes')


faultlib.LIMIT_S = 200
faultlib.main(check, tools=('ffmpeg',), namespace=True)
