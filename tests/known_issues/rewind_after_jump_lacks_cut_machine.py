#!/usr/bin/python3
"""When: All nodes restart while a machine is cut off. A replay that keeps unaligned frames starts later in that cut.
Then: Its `unsynced` gap names that machine's frames, but it is not given the first seconds of them.

Control: the replay starts before the cut, and is given the same frames.

Cause: stores start a reader by the frames' instants, and that machine's are of the era before the jump.
"""
import os
import time

from faultlib import NODES, Cluster, main, need
from storelib import Encoder, capture_machine

import framealign


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up()
    os.environ['FRAMEALIGN_SETTINGS'] = show.settings
    encoder = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
    time.sleep(5)
    network.cut('capture', 'here')
    cut = time.time()
    show.kill(*NODES)
    for name in NODES:
        show.start_node(name)
    time.sleep(20)
    network.heal('capture', 'here')
    time.sleep(5)
    need(encoder.stop().wait_acked(10), 'the take was not saved')
    owed = {frame[1:] for frame in encoder.acked if encoder.sent['stage', encoder.taken[frame]][0] > cut + 9}
    start, given, gaps = cut - 2 if control else cut + 8, set(), []
    with framealign.Subscriber('stage', rewind=time.time() - start, keep_unaligned=True) as replay:
        end = time.time() + 8
        while time.time() < end:
            if group := replay.next(1):
                given.update((frame.run, frame.seq) for frame in group.frames + group.unaligned)
                gaps += group.gaps
    need(given, 'the replay gave nothing')
    lacking = owed - given
    named = sum(any(g.run == run and g.first_seq <= seq <= (g.last_seq or seq) for g in gaps) for run, seq in lacking)
    return not lacking, f'the replay lacks {len(lacking)} of {len(owed)} frames from after its start, and names {named}'


main(check, namespace=True)
