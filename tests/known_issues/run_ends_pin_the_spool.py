#!/usr/bin/python3
"""When: A camera restarts often on a cut-off machine.
Then: The spool grows past `backlog_mb`.

With `backlog_mb`, the spool stays near that size, also if a camera restarts often.

An agent with backlog_mb = 40 and 46 Mbps of cameras is cut off for 70 s. One camera restarts every 2 s. The spool
grows in steps of 64 MiB and keeps a spare, so up to 210 MB is taken as right. Control: no camera restarts.

Likely cause, when it was found: `Outbox::drop_oldest` never drops a run's `end` entry (src/agent/uplink/outbox.cpp).
That entry is spooled like a frame, and a segment is reused only when all its entries are gone (spool.cpp). One
restart in each 32 MiB of input is enough.
"""
import os
import time

from faultlib import Cluster, main, need
from storelib import Encoder, capture_machine, set_setting, spool_of


def check(control):
    network = capture_machine()
    show = Cluster(network=network)
    set_setting(show, 'agent', 'backlog_mb', 40)
    show.up()
    Encoder(show.path('agent.sock'), [f'cam{number}' for number in range(4)], size=24000,
            restart=lambda camera, number: not control and camera == 'cam0' and number % 120 == 0).wait_aligned()
    network.cut('capture', 'here')
    sizes = []
    for _ in range(5):
        time.sleep(14)
        sizes.append(round(os.path.getsize(spool_of(show)) / 1e6))
    need(sizes[0] > 0, 'nothing was spooled')
    return sizes[-1] <= 210, f'with backlog_mb = 40, the spool had {sizes} MB at steps of 14 s'


main(check, namespace=True, seconds=120)
