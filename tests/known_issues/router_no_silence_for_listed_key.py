#!/usr/bin/python3
"""When: Routes to a camera without sound, for a key that lists its cameras.
Then: No silence takes its place, so ffmpeg freezes for 10 s.

A destination is routed from `stage`, which has sound, to `crane`, which has none. Silence must take its place.

The reader's key lists every track that exists: stage, stage.audio and crane. Control: it also lists crane.audio. A
second reader, a stock ffmpeg that remuxes, shows what that does to its pictures.

Likely cause, when it was found: Splicer::add_silence names the silence `crane.audio`, and Channel::change_camera /
Channel::send (src/media/router/channel.cpp) withhold it as a track that the key does not cover. The same happens if
`crane.audio` exists and is not covered: it is rightly withheld, but no silence takes its place.
"""
import os
import shlex
import time

import faultlib
from clientlib import start_cluster
from faultlib import need, spawn
from medialib import FFMPEG
from tapelib import Player, Router, Tape, demux, issue_key


def check(control):
    show = start_cluster()
    stage, sound, crane = Tape(show, 40), Tape(show, 40, codec='-c:a aac'), Tape(show, 40)
    player = Player().add('stage', stage).add('stage.audio', sound).add('crane', crane).play()
    router = Router(show, '--destination', 'program=stage')
    key = issue_key(show, 'switcher', 'program,stage,stage.audio,crane' + ',crane.audio' * control)
    player.until(3)
    path, remuxed = router.read('program', key), show.path('remuxed.ts')
    spawn(
        [
            *shlex.split(FFMPEG),
            '-analyzeduration',
            500000,
            '-i',
            router.url('program', key),
            '-c',
            'copy',
            '-flush_packets',
            1,
            '-f',
            'mpegts',
            remuxed,
        ]
    )
    player.until(10)
    need(os.path.getsize(remuxed), 'ffmpeg wrote nothing')
    need(router.route('program', 'crane')[0] == 0, 'the route was refused')
    size, grew, freeze = 0, time.time(), 0
    while time.time() < player.began + 24:
        time.sleep(0.05)
        if size != (size := os.path.getsize(remuxed)):
            grew = time.time()
        freeze = max(freeze, time.time() - grew)
    packets = demux(faultlib.read(path))
    cut = need([p.pts for p in packets if p.data in crane.number_of], 'no picture of crane came')[0]
    need(any(p.pid != packets[0].pid for p in packets), 'no sound came before the cut')
    after = sum(p.pid != packets[0].pid and p.pts > cut + 9000 for p in packets)
    return (
        after > 0 and freeze < 2,
        f'{after} packets of sound in the 13 s after the cut; ffmpeg put out nothing for {freeze:.1f} s',
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
