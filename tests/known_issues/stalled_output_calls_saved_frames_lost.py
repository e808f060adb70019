#!/usr/bin/python3
"""When: A live output of a slow camera goes on from its cursor.
Then: Saved frames are called `lost`.

A gap says `lost` only of frames that are on no node that answers.

A live output of a camera whose encoder buffers 2 s is stopped for 3 s, and goes on from its cursor. No node fails.
Each frame that it calls `lost` is then looked for in a replay. Control: the output is not stopped.

Likely cause, when it was found: src/playout/barrier/camera_release_gaps.cpp, name_late_part (`hole.sent_late ?
GapReason::lost`), which uses `lost` for "do not know".
"""
import time

from clientlib import Cameras, start_cluster, steady
from faultlib import main, need

import framealign


def take(subscriber, seconds):
    end = time.monotonic() + seconds
    return [group for group in iter(lambda: subscriber.next(0.1) if time.monotonic() < end else 0, 0) if group]


def check(control):
    start_cluster()
    Cameras(steady('drone', buffer=2, genlocked=True)).wait_aligned()
    gaps, cursor = [], b''
    for _ in range(5):
        with framealign.Subscriber(['drone'], cursor=cursor) as subscriber:
            gaps += [gap for group in take(subscriber, 3) for gap in group.gaps]
            cursor = subscriber.cursor()
        time.sleep(0 if control else 3)
    need(gaps, 'the slow camera got no gaps')
    lost = {seq for gap in gaps if gap.reason == 'lost' for seq in range(gap.first_seq, (gap.last_seq or 0) + 1)}
    with framealign.Subscriber(['drone'], rewind=60) as replay:
        held = {frame.seq for group in take(replay, 3) for frame in group.frames}
    return not lost & held, f'{len(lost)} frames were called lost, and a replay then gave {len(lost & held)} of them'


main(check, namespace=True)
