#!/usr/bin/python3
"""An agent crashes and restarts while its machine is cut off, and then saves its spool. A live output has called
those frames `source_ended`, as if they did not exist, where `late` would be true.

--control leaves the agent running.
"""
import time

from faultlib import NODES, Cluster, Network, kill, main, need


def check(control):
    network = Network(*NODES, 'capture')
    cluster = Cluster(network=network).up()
    _, cameras = cluster.generate(1, 0.2)
    live = cluster.watch_live(cameras)
    for node in NODES:
        network.cut('capture', node)
    time.sleep(8)
    if not control:
        kill(cluster.agent)
        cluster.start_agent()
    time.sleep(4)
    for node in NODES:
        network.heal('capture', node)
    time.sleep(10)
    ends = [gap for group in live.stop().groups() for gap in group['gaps'] if gap['reason'] == 'source_ended']
    replay = cluster.rewind(cameras)
    time.sleep(6)
    need(len(replay.frames()) > 1000, 'too little was saved')
    saved = sum(frame['run'] == end['run'] and frame['seq'] >= end['first_seq']
                for frame in replay.stop().frames() for end in ends)
    return not saved, f'{saved} saved frames were called source_ended'


main(check, namespace=True)
