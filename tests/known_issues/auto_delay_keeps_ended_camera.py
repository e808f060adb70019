#!/usr/bin/python3
"""When: The slowest camera of an automatic delay ends.
Then: The delay never comes down.

An automatic delay comes down once the slow camera that needed it has ended.

Cameras buffer 20 and 600 ms. The slow one closes, and the output keeps its name. Control: the output drops it.

Likely cause, when it was found: SteadyAge::next_second (src/playout/barrier/auto_delay.cpp) ages its list only in
seconds that had a frame, so the last figure stands for good.
"""
import time

from clientlib import Cameras, stamp_of, start_cluster, steady
from faultlib import main, need

import framealign


def delay_after(subscriber, seconds):
    end, ages = time.monotonic() + seconds, []
    while time.monotonic() < end:
        frames = getattr(subscriber.next(0.1), 'frames', [])
        ages += [framealign.now_ns() - stamp_of(frame.data).captured for frame in frames if frame.camera == 'stage']
    return min(need(ages[-30:], 'no frames came')) // 10**6


def check(control):
    start_cluster()
    _, drone = [Cameras(steady(name, buffer=buffer, genlocked=True)).wait_aligned()
                for name, buffer in (('stage', 0.02), ('drone', 0.6))]
    time.sleep(2)
    with framealign.Subscriber(['stage', 'drone'], delay='auto') as subscriber:
        before = delay_after(subscriber, 4)
        need(drone.stop(), 'the slow camera was not saved')
        if control:
            subscriber.drop_camera('drone')
        after = delay_after(subscriber, 60)
    return after < before - 200, f'the delay was {before} ms, and {after} ms a minute after the slow camera had ended'


main(check, namespace=True)
