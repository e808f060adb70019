#!/usr/bin/python3
"""When: Restarts all nodes.
Then: Outputs get a `lost` gap of run 0, though nothing is lost.

A recorder has a camera whose take has ended. All nodes restart with their disks, and the next take follows.

Control: the nodes keep running.

Cause: stores that have all restarted cannot prove that their disks are not older copies, which would lack a whole take
(`note_restarts` in src/playout/barrier/feeds.cpp).
"""
import time

from faultlib import Cluster, NODES, main, need
from storelib import Audit, Encoder


def check(control):
    show = Cluster().up()
    recorder = show.watch(['stage'], '--complete')
    time.sleep(2)

    def take():
        encoder = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
        time.sleep(2)
        need(encoder.stop().wait_acked(10), 'a take was not saved')
        time.sleep(6)
        return encoder.acked

    take()
    if not control:
        show.kill(*NODES)
        time.sleep(3)
        for name in NODES:
            show.start_node(name)
        show.wait_ready(*NODES)
    second = take()
    groups = recorder.stop().groups()
    need('released' in Audit(groups).fates(second), 'the second take was not recorded')
    blanket = [gap for group in groups for gap in group.get('gaps', []) if int(gap['run']) == 0]
    return not blanket, f'gaps of run 0: {blanket}'


main(check, seconds=120)
