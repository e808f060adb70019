#!/usr/bin/python3
"""When: Publishes a frame of 20 MiB every 2 s.
Then: It stays in the publisher until the next call, and is `late`.

A frame that send() has accepted reaches the agent in time, even if the encoder's next call is seconds away.

A stills camera sends a picture of 20 MiB every 2 s, 1 ms after its exposure, and sleeps in between. Control: between
pictures it keeps calling problem(), which lets the library write.

Likely cause, when it was found: Publisher::push (src/apps/client/publisher.cpp) writes for 5 ms and leaves the rest
queued. Nothing writes until the next call. The C interface has no flush or poll, nothing tells the caller, and only
subscribers are told to come back soon.
"""
import collections
import os
import time
from fractions import Fraction

from clientlib import start_cluster
from faultlib import main, need

import framealign

PICTURES = 8


def check(control):
    show = start_cluster(ring_gb=0.5)
    watch, picture = show.watch(['stills']), os.urandom(20 << 20)
    with framealign.Publisher() as publisher:
        camera = publisher.open_camera('stills', Fraction(1, 2))
        start = framealign.now_ns() + 10**9
        for number in range(-4, PICTURES + 2):  # small pictures before and after
            exposure = start + (number + 4) * 2 * 10**9
            while (wait := (exposure - framealign.now_ns()) / 1e9) > 0:
                time.sleep(min(wait, 0.002) if control else wait)
                if control:
                    camera.problem()
            camera.anchor((number + 4) * 180000, exposure)
            need(
                camera.send(picture if 0 <= number < PICTURES else b'small', (number + 4) * 180000, key=True),
                'no agent',
            )
        need(publisher.finish(), 'the pictures were not saved')
    time.sleep(2)
    watch.stop()
    need(any(frame['bytes'] == 5 for frame in watch.frames()), 'not even the small pictures were live')
    live = sum(frame['bytes'] == len(picture) for frame in watch.frames())
    reasons = collections.Counter(gap['reason'] for group in watch.groups() for gap in group['gaps'])
    return live == PICTURES, f'{live} of {PICTURES} large pictures reached a live output; gaps: {dict(reasons)}'


main(check, namespace=True)
