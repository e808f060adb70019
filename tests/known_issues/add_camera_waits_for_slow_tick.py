#!/usr/bin/python3
"""When: Adds a camera to a live output that has only a slow one.
Then: It waits for the slow camera's next tick.

A camera that is added to a live output begins at its first keyframe after 150 ms, whatever else the output has.

The output holds a scoreboard with one picture every 5 s, and adds a 60 fps camera whose every frame is a keyframe.
Control: the scoreboard has 30 pictures a second.

Likely cause, when it was found: LiveSchedule::start_for_camera (src/playout/barrier/live_schedule.cpp) rounds the
start up to tick_after(pace()), and pace() is the fastest rate among the cameras that are ALREADY active.
next_instant() caps that period at 50 ms; this does not.
"""
import time
from fractions import Fraction

from clientlib import Cameras, start_cluster, steady
from faultlib import main, need

import framealign


def check(control):
    start_cluster()
    cameras = Cameras(steady('score', fps=30 if control else Fraction(1, 5), gop=1), steady('stage', gop=1))
    time.sleep(12)
    need(not cameras.handles['stage'].problem(), 'the camera is not aligned')
    waits = []
    for _ in range(4):
        with framealign.Subscriber(['score']) as subscriber:
            def until(camera):
                end = time.monotonic() + 15
                while time.monotonic() < end:
                    if any(frame.camera == camera for frame in getattr(subscriber.next(0.1), 'frames', [])):
                        return True
            need(until('score'), 'the scoreboard never came')
            asked = time.monotonic()
            subscriber.add_camera('stage')
            need(until('stage'), 'the camera never came')
            waits.append(round(time.monotonic() - asked, 2))
    return min(waits) < 0.6, f'seconds from add_camera() to its first picture: {waits}'


main(check, namespace=True)
