#!/usr/bin/python3
"""When: A camera's sound stops before the router's first cut.
Then: No silence takes its place, so ffmpeg freezes for 10 s.

The sound of the camera on a destination stops, and its pictures go on. Silence must take its place.

The destination was routed to that camera, and the router has restarted since. Control: it has not restarted.

Likely cause, when it was found: Splicer::add_silence (src/media/router/splicer.cpp) returns unless `first_keyframe_`
is set, which only a cut in this process does. So a destination on its first camera, and every direct reader of a
camera, has the same fault.
"""
import os
import shlex
import time

import faultlib
from clientlib import start_cluster
from faultlib import need, spawn
from medialib import FFMPEG
from tapelib import Player, Router, Tape, demux


def check(control):
    show = start_cluster()
    stage, sound, crane = Tape(show, 40), Tape(show, 40, codec='-c:a aac'), Tape(show, 40)
    player = Player().add('stage', stage).add('stage.audio', sound, stop=15).add('crane', crane).play()
    router = Router(show, '--destination', 'program=crane')
    player.until(3)
    need(router.route('program', 'stage')[0] == 0, 'the route was refused')
    if not control:
        faultlib.kill(router.process)
        show.start('router', '--listen', router.at, '--routes', show.path('routes'), '--destination', 'program=crane')
    player.until(7)
    remuxed = show.path('remuxed.ts')
    spawn(
        [
            *shlex.split(FFMPEG),
            '-analyzeduration',
            500000,
            '-i',
            router.url('program'),
            '-c',
            'copy',
            '-flush_packets',
            1,
            '-f',
            'mpegts',
            remuxed,
        ]
    )
    player.until(14)
    need(any(p.data[:1] == b'\xff' for p in demux(faultlib.read(remuxed))), 'ffmpeg wrote no sound')
    size, grew, freeze = 0, time.time(), 0
    while time.time() < player.began + 30:
        time.sleep(0.05)
        if size != (size := os.path.getsize(remuxed)):
            grew = time.time()
        freeze = max(freeze, time.time() - grew)
    return freeze < 2, f'ffmpeg put out nothing for {freeze:.1f} s'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
