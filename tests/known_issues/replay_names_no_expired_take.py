#!/usr/bin/python3
"""When: Restarts the nodes in turn, and replays from before the history.
Then: Takes that have expired get no gap.

A camera has three takes, which then leave the history, and a fourth. The nodes are restarted in turn, with their
disks. A replay that starts before the first take must give or name every saved frame, if only by a gap of run 0.

Control: the nodes are not restarted.

Likely cause, when it was found: overwritten runs are known only from `StoredCamera::run_ends`, in memory. The
fallback gap of run 0 needs `Feed::unheard_since`, which only a cursor or a cut sets (src/playout/barrier/feeds.cpp,
barrier.cpp `resume`). The barrier knows that its window starts before the stores' horizon, but `no_run_between`
(give_up_policy.cpp) passes the hole without looking at that.
"""
import time

from faultlib import Cluster, NODES, exit_code, main, need
from storelib import Audit, Encoder, copies


def check(control):
    show = Cluster().up()

    def take(pause):
        encoder = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
        time.sleep(1.5)
        need(encoder.stop().wait_acked(5), 'a take was not saved')
        time.sleep(pause)
        return set(encoder.acked)

    take(0)  # until the beat is fitted
    began = time.time() + 1
    time.sleep(2)
    early = take(2.5) | take(2.5) | take(0)
    bulk, _ = show.generate(12, 30, '--duration-s', 18, '--genlocked')
    need(exit_code(bulk, 45) == 0, 'the rest of the show was not saved')
    last = take(0)
    need(set(copies(show, NODES, early)) == {0}, 'the early takes have not left the history')
    for name in NODES * (not control):
        show.nodes[name].terminate()
        need(exit_code(show.nodes[name], 10) is not None, 'a node did not stop')
        show.start_node(name)
        show.wait_ready(*NODES)
    replay = show.watch(['stage'], '--rewind', round(time.time() - began, 1))
    time.sleep(12)
    audit = Audit(replay.stop().groups())
    need('released' in audit.fates(last), 'the replay did not reach the last take')
    fates, blanket = audit.fates(early), audit.gaps.get(('stage', 0))
    return (
        'silent' not in fates or blanket,
        f'of {len(early)} saved frames after its start, the replay has {fates}; gaps of run 0: {blanket}',
    )


main(check, seconds=140)
