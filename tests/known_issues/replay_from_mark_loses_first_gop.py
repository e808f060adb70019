#!/usr/bin/python3
"""When: Replays from a keyframe's own instant.
Then: That GOP sometimes gets gaps, though it is saved.

A replay whose `start` is the instant of a keyframe gets that keyframe.

A replay machine notes the instants of keyframes from its live groups, and later starts 150 replays at such marks.
The camera has 8 Mbps. Control: each replay starts 1 ms before its mark.

Likely cause, when it was found: the store first sends the frame BEFORE the start. While only that is in hand,
holds_overtaken_entries() is true (src/playout/barrier/camera_release.cpp), and the sweep lifts the watermark to
`sealed + 1 us` (complete_schedule.cpp). That seals the start's own instant, with nothing to say that its frame has
come. The frame is then "at or before sealed".
"""
import collections
import time

from clientlib import Cameras, Plain, READY, start_cluster, start_gateway, steady
from faultlib import main, need

REPLAYS = 150


def check(control):
    show = start_cluster()
    _, path = start_gateway(show)
    Cameras(steady('stage', gop=60, size=lambda seq: 14_000 if seq % 60 else 170_000, genlocked=True)).wait_aligned()
    live, marks = Plain(path).watch(['stage']), []
    while len(marks) < 10:
        live.send(READY)
        marks += [frame for frame in need(live.next(5), 'no live group came').frames if frame.key]
    live.close()
    time.sleep(2)
    spoilt, reasons = 0, collections.Counter()
    for number in range(REPLAYS):
        mark = marks[number % len(marks)]
        replay, frames = Plain(path).watch(['stage'], start=mark.instant_ns - (10**6 if control else 0)), []
        replay.send(READY * 8)
        while not frames:
            group = need(replay.next(10), 'no group came')
            replay.send(READY)
            frames = group.frames
            for gap in group.gaps:
                reasons[gap.reason] += gap.last_seq - max(gap.first_seq, mark.seq) + 1
        spoilt += frames[0].seq != mark.seq
        replay.close()
    return not spoilt, f'{spoilt} of {REPLAYS} replays missed their first keyframe; frames in gaps: {dict(reasons)}'


main(check, namespace=True)
