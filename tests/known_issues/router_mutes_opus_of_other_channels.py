#!/usr/bin/python3
"""When: Routes a destination from a camera with stereo Opus to one with mono Opus.
Then: Its readers get silence, though the codec is the same and `route` succeeds.

In the control both are stereo.
"""
import time

import faultlib
import medialib as m
from clientlib import start_cluster
from faultlib import need, read
from tapelib import Router, demux


def check(control):
    show = start_cluster()
    time.sleep(3)
    m.Camera(show, 'one', sound='libopus -ac 2')
    two = m.Camera(show, 'two', sound=f'libopus -ac {2 if control else 1}')
    router = Router(show, '--destination', 'program=one')
    m.wait_aligned(show, 'one', 'two')
    path = router.read('program')
    time.sleep(5)
    need(router.route('program', 'two')[0] == 0, 'the route was refused')
    time.sleep(5)
    got = need(demux(read(path)), 'nothing came')
    sent = {packet.data[-40:] for packet in demux(read(two.sent[0])) if packet.pid == 0x101}
    heard = sum(packet.data[-40:] in sent for packet in got)
    return heard > 100, f'{heard} frames of the new camera\'s sound came in 5 s'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
