#!/usr/bin/python3
"""When: One of two capture machines is cut off for 30 s, with fixed rings that hold about 33 s of both.
Then: A recorder of only that machine's cameras gets `late` gaps for saved frames that the rings still hold.

Control: the cut lasts 15 s.

Likely cause, not traced: it moves on as its place nears the history's end, though it has no other camera to save.
"""
import time

from faultlib import Cluster, main, need, note
from storelib import Audit, Encoder, capture_machine, on_disk


def check(control):
    network = capture_machine()
    show = Cluster(ring_gb=0.4, network=network).up()
    show.start('agent', '--name', 'other', '--socket', show.path('other.sock'))
    cameras = [f'cut{index}' for index in range(6)]
    recorder = show.watch(cameras, '--complete')
    time.sleep(3)
    cut = Encoder(show.path('agent.sock'), cameras, size=33000, fps=30).wait_aligned()
    other = Encoder(show.path('other.sock'), [f'on{index}' for index in range(12)], size=33000, fps=30).wait_aligned()
    time.sleep(14)
    began = time.time()
    network.cut('here', 'capture')
    time.sleep(15 if control else 30)
    network.heal('here', 'capture')
    time.sleep(14)
    cut.stop()
    other.stop()
    need(cut.wait_acked(10), 'the backlog was not saved')
    time.sleep(5)
    audit = Audit(recorder.groups())
    missed = [frame for frame in cut.acked if audit.fate(frame) != 'released']
    held = set().union(*(on_disk(show, name) for name in 'abc'))
    if missed:
        times = [cut.sent[frame[0], cut.taken[frame]][0] - began for frame in missed]
        note(f'{audit.fates(missed)}, captured {min(times):.1f} to {max(times):.1f} s into the cut')
    kept = len(held.intersection(missed))
    return not kept, f'the recorder lacks {len(missed)} saved frames, of which the rings still hold {kept}'


main(check, namespace=True, seconds=110)
