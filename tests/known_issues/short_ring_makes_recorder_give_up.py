#!/usr/bin/python3
"""When: A machine is cut off while one node has a shorter ring.
Then: A recorder calls frames `expired` that the other nodes hold.

One node of three has a short ring, as it has when its disk is too full for the ring to grow. A machine whose camera
is kept on the other two is cut off for 25 s, which their rings hold several times over. A recorder must lose
nothing.

Control: the third ring is as long as the others.

Likely cause, when it was found: `StorePoll::collect` (src/playout/barrier/store_poll.cpp) and `at_risk`
(give_up_policy.cpp) take the highest `at_risk` and `horizon` of all stores that are asked, even of one that holds
none of this recorder's cameras. `judge_loss` then forfeits up to there. The agent's `skip_ahead_of_recorders` uses
the same maximum.
"""
import time

from faultlib import Cluster, NODES, main, need
from storelib import Audit, Encoder, capture_machine, replay, xxh3


def ranking(camera):
    return sorted(NODES, key=lambda node: -xxh3(node.encode(), xxh3(camera.encode())))


def check(control):
    network = capture_machine()
    show = Cluster(network=network, ring_gb=1.3)
    show.start_node('a'), show.start_node('b')
    show.ring_gb = 1.3 if control else 0.3
    show.start_node('c')
    show.wait_ready(*NODES)
    show.start_agent()
    show.start('agent', '--name', 'other', '--socket', show.path('other.sock'))
    stage = next(name for number in range(99) if ranking(name := f'stage{number}')[-1] == 'c')
    other = next(name for number in range(99) if ranking(name := f'other{number}')[0] == 'c')
    busy = Encoder(show.path('other.sock'), [other], size=330000)
    recorder = show.watch([stage], '--complete')
    time.sleep(3)
    take = Encoder(show.path('agent.sock'), [stage]).wait_aligned()
    time.sleep(6)
    network.cut('capture', 'here')
    time.sleep(25)
    network.heal('capture', 'here')
    time.sleep(5)
    busy.stop()
    need(take.stop().wait_acked(10), 'the take was not saved')
    time.sleep(4)
    saved = set(replay(show, [stage], take.acked, patience=3).released)
    need(len(saved) > 2000, f'a replay gave only {len(saved)} frames')
    fates = Audit(recorder.stop().groups()).fates(saved)
    return (
        set(fates) == {'released'},
        f'of {len(saved)} acknowledged frames that a replay gives, the recorder has {fates}',
    )


main(check, namespace=True)
