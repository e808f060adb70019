#!/usr/bin/python3
"""When: A disk gives read errors for 3 s while another node refills.
Then: The node forgets its only copies, and all say ready.

Node b is replaced with an empty disk. While it is refilled, reads of node a's ring give EIO for a few seconds, and
then work again; the file is whole. Once every /readyz is 200, each acknowledged frame must have two copies, and a
replay must give it.

Control: the same errors, but before b is replaced.

Likely cause, when it was found: a failed read comes back as empty bytes (src/platform/io/file_disk.cpp), and
`Store::read` (src/node/store/store.cpp) takes that for damage and calls `forget_copy`. Repair's census counts only
what is in `camera.saved`, so the forgotten frames are no longer short of copies, and the newcomer is released.
"""
import time

from faultlib import Cluster, NODES, main, need, note
from storelib import Encoder, copies, fail_calls, log_of, mend, problems, replay


def check(control):
    show = Cluster().up()
    cameras = [f'cam{number}' for number in range(8)]
    encoder = Encoder(show.path('agent.sock'), cameras, size=8000).wait_aligned()
    time.sleep(8)
    need(encoder.stop().wait_acked(10), 'the show was not saved')
    saved = set(encoder.acked)
    time.sleep(4)
    tracer = fail_calls(show.nodes['a'], show.disk('a') + '/ring', 'pread64')
    if control:
        time.sleep(3)
        mend(tracer)
    show.lose_disk('b')
    show.start_node('b')
    if not control:
        time.sleep(3)
        mend(tracer)
    show.wait_ready(*NODES)
    time.sleep(5)
    code, _ = show.run('finish', '--timeout', 10)
    held = copies(show, NODES, saved)
    note(f'all are ready; finish exits with {code}; problems: {problems(show)}; intact copies on disk: {held}')
    note(f"a's log ends: {log_of(show.nodes['a']).splitlines()[-1]}")
    fates = replay(show, cameras, saved, patience=15).fates(saved)
    return (
        min(held) >= 2 and set(fates) == {'released'},
        (
            f'with all nodes ready, {held.get(1, 0)} of {len(saved)} acknowledged frames have one copy; a replay gives'
            f' {fates}'
        ),
    )


main(check, tools=['strace'])
