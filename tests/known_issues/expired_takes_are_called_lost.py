#!/usr/bin/python3
"""When: Replays takes that have left the history.
Then: They are called `lost`, and not `expired`.

A camera has three takes, which then leave the history, and a fourth. Nothing fails. A replay that starts before the
first take must call them `expired`, and not `lost`.

Control: they stay in the history.

Likely cause, when it was found: `judge_answers` (src/playout/barrier/give_up_policy.cpp) passes the hole before the
first run that is left with `GapReason::lost`, whatever the horizon; only `judge_loss` asks `next_has_expired`.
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
    bulk, _ = show.generate(12, 1 if control else 30, '--duration-s', 18, '--genlocked')
    need(exit_code(bulk, 45) == 0, 'the rest of the show was not saved')
    last = take(0)
    need(control or set(copies(show, NODES, early)) == {0}, 'the early takes have not left the history')
    replay = show.watch(['stage'], '--rewind', round(time.time() - began, 1))
    time.sleep(12)
    audit = Audit(replay.stop().groups())
    need('released' in audit.fates(last), 'the replay did not reach the last take')
    fates = audit.fates(early)
    return (
        set(fates) <= {'released', 'expired'},
        f'of {len(early)} saved frames after its start, the replay has {fates}',
    )


main(check, seconds=140)
