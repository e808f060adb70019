#!/usr/bin/python3
"""When: A camera begins inside a cut of over 75 s, and a take ends in that cut.
Then: The take lacks it, and names nothing.

A recorder names a camera that no node knows. It begins 1 s into its machine's cut, and the recorder is closed 90 s
later. The frames are saved afterwards, so its last group should cover them with a gap of run 0.

Control: the recorder is closed after 20 s.

Cause: for an unknown camera, stores tell of a silent machine for only 75 s (src/node/store/agent_roll.cpp).
"""
import time

from faultlib import Cluster, main, need
from storelib import Encoder, capture_machine


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up()
    recorder = show.watch(['stage'], '--complete')
    time.sleep(8)
    network.cut('capture', 'here')
    time.sleep(1)
    take = Encoder(show.path('agent.sock'), ['stage'], size=200)
    time.sleep(20 if control else 90)
    gaps = [gap for group in recorder.stop().groups() for gap in group.get('gaps', [])]
    network.heal('capture', 'here')
    time.sleep(10)
    need(take.stop().wait_acked(20) and take.acked, 'the take was not saved')
    return bool(gaps), f'{len(take.acked)} frames were saved, and the recorder had these gaps: {gaps}'


main(check, namespace=True, seconds=180)
