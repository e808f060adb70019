#!/usr/bin/python3
"""When: A camera restarts over 256 times in one cut.
Then: Its earliest frames are saved, but never acknowledged.

A camera restarts its timeline 300 times while its machine is cut off for 15 s. Once the link is back, every frame
that reaches two disks must be acknowledged to the encoder.

Control: 150 restarts.

Likely cause, when it was found: `CameraFeed::pump` (src/agent/capture/camera_feed.cpp) keeps 256 finished takes, and
drops the oldest though it still owes acknowledgements. By reading, `tick` drops them all in the same way when a
closed camera has waited 2 minutes (`kAcknowledgementPatience`).
"""
import time

from faultlib import Cluster, NODES, main
from storelib import Encoder, capture_machine, copies


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up()
    cut = []
    encoder = Encoder(
        show.path('agent.sock'), ['stage'], restart=lambda _, number: bool(cut) and number % (6 if control else 3) == 0
    )
    encoder.wait_aligned()
    network.cut('capture', 'here')
    cut.append(True)
    time.sleep(15)
    cut.clear()
    network.heal('capture', 'here')
    time.sleep(8)
    encoder.stop().wait_acked(10)
    unanswered = set(encoder.taken) - set(encoder.acked)
    return (
        not unanswered,
        (
            f'{len(unanswered)} of {len(encoder.taken)} frames were never acknowledged; '
            f'their copies on disk: {copies(show, NODES, unanswered)}'
        ),
    )


main(check, namespace=True)
