#!/usr/bin/python3
"""When: A live application is busy for 200 ms.
Then: It is left with B-frames whose reference never comes.

A live application whose camera has B-frames is busy for 200 ms, a dozen times. No frame may come without one that it
needs, in `frames` or in `to_decode`.

Control: it is never busy.

Likely cause, when it was found: `offer_pending_references` (src/playout/barrier/camera_release_gaps.cpp) hands over
such references only at the close. `carry_out` gives up a reference that it has in hand, and that a released B-frame
needs, like any other frame that is too old.
"""
import time

from faultlib import Cluster, main, need
from take import Take

import framealign


def check(control):
    show = Cluster().up()
    Take(show.path('agent.sock'), 'stage', 32, b_frames=2)  # GOPs of 30: I B B P B B P ... P P P
    given, shown, stalls = set(), [], 0
    with framealign.Subscriber(['stage'], settings=show.settings) as subscriber:
        for group in subscriber:
            given.update(frame.seq for frame in group.frames + group.to_decode)
            shown += [frame.seq for frame in group.frames]
            if group.frames and len(shown) % 47 == 0:
                stalls += 1
                if stalls == 14:
                    break
                time.sleep(0 if control else 0.2)
    b_frames = [seq for seq in shown[:-10] if seq % 30 < 27 and seq % 30 % 3]
    need(len(b_frames) > 300, 'too few B-frames came')
    bare = [seq for seq in b_frames if seq + 3 - seq % 3 not in given]
    return not bare, f'{len(bare)} of {len(b_frames)} B-frames came without their later reference: seqs {bare}'


main(check)
