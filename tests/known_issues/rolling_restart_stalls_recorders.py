#!/usr/bin/python3
"""When: Shuts a capture machine down while a node restarts.
Then: A recorder of its ended camera stands still for about a minute.

The nodes restart in turn. While the first is down, a machine whose camera has ended is shut down politely.

`record` and a complete subscriber of that camera and a running one should go on. In the control it leaves earlier.

Likely cause, when it was found: the restarted node missed that machine's goodbye, and calls it silent.
"""
import os
import shlex
import subprocess
import time

import faultlib
import medialib as m
from faultlib import NODES, kill, need, read, spawn, wait_for
from showlib import camera, ctrl_c, started


def check(control):
    show = started('cap', 'other')
    camera(show, 'stage')
    encoder = spawn(shlex.split(m.encoder_command()), stdout=subprocess.PIPE)
    show.start('ingest', 'idle', '--declared-delay-ms', 100, '--free-running', on='other', stdin=encoder.stdout)
    time.sleep(5)
    watch = show.start('watch', 'stage', 'idle', '--json', '--rewind', 1)
    record, began = show.start('record', 'stage', 'idle', '--to', show.path('take')), time.time()
    time.sleep(3)
    kill(encoder)
    time.sleep(2)
    show.stop(*['other'] if control else [])
    for node in NODES:
        time.sleep(1)
        show.stop(node)
        if node == 'a' and not control:
            show.stop('other')
        show.node(node)
        time.sleep(3)

    def frames(): return read(watch.out).count(b'"hash"')
    time.sleep(5)
    before, since = need(frames(), 'no frames'), time.time()
    moves = wait_for(lambda: frames() > before, int(os.environ.get('WAIT_S', 10)))
    stall = time.time() - since
    right, figure = ctrl_c(show, record, began)
    return moves and stall < 2 and right, f'`watch` gave nothing for {stall:.0f} s. {figure}'


faultlib.LIMIT_S = 400
faultlib.main(check, tools=('ffmpeg',), namespace=True)
