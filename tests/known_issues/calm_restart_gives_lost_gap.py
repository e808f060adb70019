#!/usr/bin/python3
"""When: Restarts an encoder, with no fault.
Then: A live output and `finish` report `lost` frames, though none is.

An encoder is stopped, and started again 3 s later. Nothing fails, and every frame is released. No gap may say
`lost`.

Control: the encoder is not restarted.

Likely cause, when it was found: a camera that is opened again gets a new tenure, and `note_new_agent`
(src/playout/barrier/camera_release_gaps.cpp) takes any new tenure for a displaced agent whose runs may yet turn up,
even after the old run's `end` and a Release. `name_unheard_runs` then names them.
"""
import time

from faultlib import Cluster, main, need, note
from storelib import Audit, Encoder


def check(control):
    show = Cluster().up()
    output = show.watch(['stage'], '--name', 'switcher')
    time.sleep(8)
    saved = set()
    for _ in range(1 if control else 2):
        take = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
        time.sleep(2)
        need(take.stop().wait_acked(5), 'the take was not saved')
        saved |= set(take.acked)
        time.sleep(3)
    time.sleep(3)
    audit = Audit(output.stop().groups())
    need(set(audit.fates(saved)) == {'released'}, f'not all was released: {audit.fates(saved)}')
    code, words = show.run('finish', '--timeout', 10)
    note(f'finish exits with {code}: {words.strip()}')
    return not audit.gaps, f'all {len(saved)} frames were released, and the gaps are {dict(audit.gaps)}'


main(check)
