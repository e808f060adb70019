#!/usr/bin/python3
"""When: A machine with most of the show's bytes is cut off for 36 s. The rings hold 48 s, and another machine goes on.
Then: A waiting recorder gets `late` gaps for the backlog's end, though that is saved at about half the history's age.

Control: the cut lasts 22 s.

Likely cause: the backlog and the live frames that come while it drains fill the ring before `note_if_it_crowds` has
counted half a ring. By then `at_risk_` is also newer than the backlog, so nothing is kept apart.
"""
import time

from faultlib import main, need, wait_for
from oplib import Show
from storelib import Audit, Encoder, capture_machine


def check(control):
    network = capture_machine()
    show = Show(network=network, ring_gb=0.31).up()
    other = show.start_machine('other')
    cut = Encoder(show.path('agent.sock'), [f'cut-{n}' for n in range(6)], size=45000, fps=30).wait_aligned()
    live = Encoder(other.socket, [f'live-{n}' for n in range(3)], size=15000, fps=30).wait_aligned()
    recorder = show.watch(cut.cameras + live.cameras, '--complete')
    time.sleep(4)
    began = time.time()
    network.cut('capture', 'here')
    time.sleep(22 if control else 36)
    network.heal('capture', 'here')
    need(wait_for(lambda: len(cut.acked) > len(cut.taken) - 200, 50), 'the backlog was not saved')
    need(all([encoder.stop().wait_acked(10) for encoder in (cut, live)]), 'not all was saved')
    time.sleep(6)
    audit = Audit(recorder.stop().groups())
    sent = {frame: cut.sent[frame[0], number][0] for frame, number in cut.taken.items()}
    lost = [frame for frame in sent if sent[frame] > began and audit.fate(frame) != 'released']
    ages = [cut.acked[frame] - sent[frame] for frame in lost] or [0]
    need(min(ages) < 36, 'the backlog was saved too slowly')
    return not lost, f'the recorder lacks {audit.fates(lost)}, saved {min(ages):.0f} to {max(ages):.0f} s after capture'


main(check, namespace=True, seconds=150)
