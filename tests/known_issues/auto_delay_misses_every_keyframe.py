#!/usr/bin/python3
"""When: Uses an automatic delay with keyframes that come later than other frames.
Then: The camera never has a picture.

An automatic delay leaves room for a camera that is regular, but whose keyframes take longer than its other frames.

Its frames leave 20 ms after capture, and each keyframe, once in 2 s, 250 ms after. Control: a keyframe once a
second.

Likely cause, when it was found: SteadyAge::value (src/playout/barrier/auto_delay.cpp) takes the lower quartile of
each second's worst age, so whatever comes less often than three seconds in four counts as a stall. Keyframes are the
frames that matter.
"""
import threading
import time

from clientlib import start_cluster
from faultlib import main, need

import framealign


def publish(gop):
    camera, start = framealign.Publisher().open_camera('stage', genlocked=True), framealign.now_ns()
    for number in range(60 * 80):
        exposure, key = start + number * 10**9 // 60, number % gop == 0
        time.sleep(max(exposure + (250e6 if key else 20e6) - framealign.now_ns(), 0) / 1e9)
        if number % 30 == 0:
            camera.anchor(number * 1500, exposure)
        camera.send(b'frame', number * 1500, key=key)


def check(control):
    start_cluster()
    threading.Thread(target=publish, args=(60 if control else 120,), daemon=True).start()
    time.sleep(8)
    frames = gaps = 0
    with framealign.Subscriber(['stage'], delay='auto') as subscriber:
        start = time.monotonic()
        while (now := time.monotonic() - start) < 55:
            if (group := subscriber.next(0.1)) and now > 35:
                frames += len(group.frames)
                gaps += sum(gap.last_seq - gap.first_seq + 1 for gap in group.gaps)
    need(frames + gaps > 1000, 'the camera did not run')
    return frames > gaps, f'once the delay had settled, {frames} frames were released and {gaps} were in gaps'


main(check, namespace=True)
