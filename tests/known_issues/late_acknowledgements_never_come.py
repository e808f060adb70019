#!/usr/bin/python3
"""When: An encoder closes its camera during a cut that lasts over 2 minutes more.
Then: Its frames are saved afterwards, but it is never told, so `fa_finish` waits out its timeout.

A camera runs for 3 s of a cut and is closed. The link returns 130 s later. Control: it returns after 10 s.

Likely cause, when it was found: the agent stops listening for a closed camera's acknowledgements after 2 minutes
(src/agent/capture/camera_feed.cpp, `kAcknowledgementPatience`). Without that limit, the two `trickling-agent` scenarios
run on past the 10 minutes for which the checker lets a recorder wait.
"""
import time

from faultlib import Cluster, main, need
from storelib import Encoder, capture_machine, copies


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up()
    encoder = Encoder(show.path('agent.sock'), ['cam']).wait_aligned()
    network.cut('capture', 'here')
    time.sleep(3)
    encoder.stop()
    time.sleep(10 if control else 130)
    network.heal('capture', 'here')
    encoder.wait_acked(15)
    untold = set(encoder.taken) - set(encoder.acked)
    need(min(copies(show, 'abc', encoder.taken)) >= 2, 'the frames were not saved')
    return not untold, f'{len(untold)} of {len(encoder.taken)} frames are on two disks, and were never acknowledged'


main(check, namespace=True, seconds=200)
