#!/usr/bin/python3
"""When: Drops a camera in the first 400 ms of an automatic delay.
Then: It comes back by itself.

A camera that is dropped just after an output with an automatic delay has opened stays dropped.

Control: the same with a fixed delay.

Likely cause, when it was found: LiveSchedule::jump_to_target (src/playout/barrier/live_schedule.cpp) subscribes
every feed in active() again. A dropped feed stays in active() until the first group is finished, and no group comes
while the output is listening.
"""
import time

from clientlib import Cameras, start_cluster, steady
from faultlib import main, need

import framealign


def check(control):
    start_cluster()
    Cameras(steady('a', genlocked=True), steady('b', genlocked=True)).wait_aligned()
    time.sleep(2)
    counts = []
    for _ in range(5):
        with framealign.Subscriber(['a', 'b'], delay=0.3 if control else 'auto') as subscriber:
            end = time.monotonic() + 0.1
            while time.monotonic() < end:
                subscriber.next(0.02)
            subscriber.drop_camera('b')
            frames, end = [], time.monotonic() + 3
            while time.monotonic() < end:
                frames += getattr(subscriber.next(0.1), 'frames', [])
        need(sum(frame.camera == 'a' for frame in frames) > 60, 'the kept camera did not play')
        counts.append(sum(frame.camera == 'b' for frame in frames))
    return max(counts) < 5, f'frames of the dropped camera in the 3 s after drop_camera(): {counts}'


main(check, namespace=True)
