#!/usr/bin/python3
"""When: A recorder is cut off, or stalls, just as a take starts.
Then: It lacks the take's first GOP, which is saved.

A recorder's link is cut for 8 s. Just then a camera whose encoder buffers 2 s sends the first frame of a take. The
recorder must catch up with every frame.

Control: the first frame comes 1.5 s into the cut.

Likely cause, when it was found: `kEncoderAllowance` (src/playout/barrier/timing.h) allows 2 s "until a cut is
noticed", but an output's link takes over 3 s to time out (src/cluster/links/node_link.cpp). Until then `StorePoll`
counts the old answers, and `judge_answers` (give_up_policy.cpp) goes on giving the idle camera up by the present
time.
"""
import time

from faultlib import Cluster, NODES, Network, Watch, main, need, wait_for
from storelib import Audit, Encoder, replay


def check(control):
    network = Network('truck')
    network.address.update(dict.fromkeys(NODES, network.address['here']))
    show = Cluster(network=network).up()
    Encoder(show.path('agent.sock'), ['wide']).wait_aligned()
    process = show.start('watch', 'stage', '--json', '--complete', '--heartbeats', on='truck')
    recorder = Watch(process, process.out)
    need(wait_for(recorder.groups, 15), 'the recorder did not start')
    time.sleep(2)
    take = Encoder(show.path('agent.sock'), ['stage'], age_ms=2000)
    time.sleep(0.4 if control else 1.9)
    network.cut('truck', 'here')
    time.sleep(8)
    network.heal('truck', 'here')
    time.sleep(3)
    need(take.stop().wait_acked(5), 'the take was not saved')
    time.sleep(5)
    saved = set(replay(show, ['stage'], take.acked, patience=3).released)
    need(len(saved) > 500, f'a replay gave only {len(saved)} frames')
    fates = Audit(recorder.stop().groups()).fates(saved)
    return (
        set(fates) == {'released'},
        f'of {len(saved)} acknowledged frames that a replay gives, the recorder has {fates}',
    )


main(check, namespace=True)
