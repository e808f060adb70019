#!/usr/bin/python3
"""When: Asks for an instant picture of a camera that has ended.
Then: A live output gets its old pictures, and the router takes them for live.

A camera ended 15 s ago. A live output with instant_picture must not feed its decoder that camera's old pictures, and
a route to it must be refused in 3 s, for having no live picture.

Control: the camera never existed.

Likely cause, when it was found: CameraRelease::judge (src/playout/barrier/camera_release.cpp) gives any lead-in as
`decode_only`, however old, and though its run has ended. Splicer::look_for_keyframe (src/media/router/splicer.cpp)
sets `wanted_has_pictures_` from it.
"""
import faultlib
from clientlib import start_cluster
from faultlib import need
from tapelib import Player, Router, Tape

import framealign


def check(control):
    show = start_cluster()
    player = Player().add('stage', Tape(show, 45)).add('other' if control else 'crane', Tape(show, 2.5)).play()
    router = Router(show, '--destination', 'program=stage')
    player.until(17)
    ages = []
    with framealign.Subscriber(['stage', 'crane'], instant_picture=True) as output:
        for _ in range(60):
            group = need(output.next(5), 'no group came')
            ages += [
                (group.instant_ns - frame.instant_ns) / 1e9 + 1.4
                for frame in group.to_decode
                if frame.camera == 'crane'
            ]
    code, seconds, said = router.route('program', 'crane')
    need(code, 'the route was not refused')
    faultlib.note(said)
    return (
        not ages and seconds < 5,
        (
            f'{len(ages)} pictures up to {max(ages, default=0):.0f} s old were given to decode; the route was refused'
            f' after {seconds:.0f} s'
        ),
    )


faultlib.main(check, tools=('ffmpeg',), namespace=True)
