#!/usr/bin/python3
"""When: Routes away from a camera that never came.
Then: `route` reports the cut a whole GOP before readers get a picture.

A reader waits on a destination whose camera is not there, and the operator routes it to one that is.

When `route` returns, the cut must have been made: the reader gets that keyframe. Control: the first camera is there.

Likely cause, when it was found: the Channel's TsBatcher (src/media/out/ts_batcher.cpp, `warmed_up`) begins its 300
ms wait for sound at the first frame that it sees, and drops what comes meanwhile, the cut's keyframe included.
"""
import time

import faultlib
from clientlib import start_cluster
from faultlib import need, wait_for
from medialib import errors
from tapelib import Player, Router, Tape, X264, demux


def check(control):
    show = start_cluster()
    stage, crane = Tape(show, 25), Tape(show, 25, codec=X264 + ' -bf 0 -g 120')
    player = Player().add('stage' if control else 'other', stage).add('crane', crane).play()
    router = Router(show, '--destination', 'program=stage')
    player.until(3)
    path = router.read('program')
    player.until(8)
    need('joined' in errors(router.process), 'the reader did not join')
    need(router.route('program', 'crane')[0] == 0, 'the route was refused')
    returned = time.time()
    need(
        wait_for(lambda: any(p.data in crane.number_of for p in demux(faultlib.read(path))), 12, 0.05),
        'no picture came',
    )
    waited = time.time() - returned
    return (
        waited < 1.5,
        (
            f'the first picture came {waited:.1f} s after `route` returned (the reader\'s own latency is 0.3 s; a GOP'
            ' is 4 s)'
        ),
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
