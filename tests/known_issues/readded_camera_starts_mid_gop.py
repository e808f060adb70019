#!/usr/bin/python3
"""When: Drops a camera, and adds it straight back.
Then: It starts without a keyframe.

A camera starts on a keyframe each time that it is `added`, and an instant picture starts from one.

A replay and a live output with instant_picture each drop a 30 fps camera and, on seeing `dropped`, add it again, as
an operator does who cuts away and straight back. Control: they wait half a second before adding it again.

Likely cause, when it was found: CameraRelease::subscribe (src/playout/barrier/camera_release.cpp) never resets
`progress.broken_from`. It winds back for an instant picture ("the decoder of a camera that was dropped is gone")
only if owes_nothing(), and the closed window is not yet retired.
"""
import time

from clientlib import Cameras, start_cluster, steady
from faultlib import main, need, together

import framealign


def cut_away_and_back(control, field, **options):
    """For each `added` after the first: whether the first frame for the new decoder was a keyframe."""
    starts, waiting, add_at, drop_at = [], False, None, None
    with framealign.Subscriber(['wide', 'close'], **options) as subscriber:
        end = time.monotonic() + 40
        while len(starts) < 11 and time.monotonic() < end:
            if not (group := subscriber.next(0.1)):
                continue
            waiting |= 'close' in group.added
            if 'close' in group.dropped:
                add_at = group.instant_ns + (5e8 if control else 0)
            first = next((frame for frame in getattr(group, field) if frame.camera == 'close'), None)
            if waiting and first:
                starts.append(first.key)
                waiting, drop_at = False, group.instant_ns + 2e8
            if drop_at and group.instant_ns >= drop_at and any(frame.camera == 'close' for frame in group.frames):
                subscriber.drop_camera('close')
                drop_at = None
            if add_at and group.instant_ns >= add_at:
                subscriber.add_camera('close')
                add_at = None
    need(len(starts) == 11, 'too few cuts were made')
    return starts[1:].count(False)


def check(control):
    start_cluster()
    Cameras(steady('wide', genlocked=True), steady('close', fps=30, genlocked=True)).wait_aligned()
    time.sleep(6)
    replay, live = together(
        lambda: cut_away_and_back(control, 'frames', rewind=4),
        lambda: cut_away_and_back(control, 'to_decode', instant_picture=True),
    )
    return (
        replay + live == 0,
        f'of 10 cuts back, {replay} began mid-GOP at the replay, and {live} in the live to_decode',
    )


main(check, namespace=True)
