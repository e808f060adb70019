#!/usr/bin/env python3
"""When: A recorder waits for a dead machine, and then a node dies.
Then: Saved frames of its working cameras expire.

A recorder waits for a dead capture machine, and so trails at the end of the history. Then one node of three dies.
The recorder must lose no frame of its other cameras. It takes about 4 minutes, and 3 GB of disk.

With one node down, the rings hold about 2 minutes of this show. The recorder's link has twice what it needs. The
control leaves the node alive.

Likely cause, when it was found: the recorder keeps only the rings' oldest eighth as its margin (`at_risk`,
node/store/ring.cpp; `forfeit_through`, playout/barrier/give_up_policy.cpp). 5 s after a node's death, repair writes
a third of the history again, at up to 300 MB/s (node/store/repair_link.cpp), and takes no account of a recorder that
has yet to read what this overwrites. The history's end so jumps ahead much faster than a recorder on a link of the
documented size can read.
"""
import os
import subprocess
import time

import faultlib
from faultlib import Cluster, NODES, Network, Watch, kill, main, need, note, time_of_day, wait_for

faultlib.LIMIT_S = 330


def check(control):
    network = Network('recorder', *NODES, 'capture')
    shaper = 'tc qdisc add dev port1 root tbf rate 120mbit burst 128k latency 30ms'  # the cameras need 56
    need(subprocess.run(shaper.split()).returncode == 0, 'tc cannot shape the link')
    cluster = Cluster(ring_gb=1, network=network).up()
    socket = cluster.path('other.sock')
    other = cluster.start('agent', '--name', 'other', '--socket', socket)
    need(wait_for(lambda: os.path.exists(socket), 10), 'the second agent did not start')
    _, good = cluster.generate(14, 4, '--genlocked', '--buffer-ms', 30, prefix='good')
    encoder, dead = cluster.generate(1, 0.3, '--genlocked', '--buffer-ms', 30, '--socket', socket, prefix='dead')
    process = cluster.start('watch', *good, *dead, '--json', '--complete', on='recorder')
    recorder = Watch(process, process.out)
    need(wait_for(lambda: len(recorder.cameras()) == 15, 25), 'the recorder did not get every camera')
    time.sleep(3)
    kill(other, encoder)
    time.sleep(3)
    stuck_at = time_of_day(recorder.groups()[-1])
    need(wait_for(lambda: time_of_day(recorder.groups()[-1]) > stuck_at + 10, 240, 1), 'the recorder never moved on')
    note(f'the recorder trails by {time.time() - time_of_day(recorder.groups()[-1]):.0f} s')
    time.sleep(20)  # by now every ring has gone round
    seen = len(recorder.groups())
    if not control:
        cluster.kill('b')
    time.sleep(30)
    note(f'the recorder trails by {time.time() - time_of_day(recorder.groups()[-1]):.0f} s')
    groups = recorder.groups()[seen:]
    gaps = [gap for group in groups for gap in group['gaps'] if gap['camera'] in good]
    got = sum(len(group['frames']) for group in groups)
    need(got > 5000 or gaps, 'the recorder hardly moved')
    lost = sum(gap['last_seq'] - gap['first_seq'] + 1 for gap in gaps if gap['last_seq'] is not None)
    return not gaps, (f"{lost} frames of {len({gap['camera'] for gap in gaps})} working cameras are in gaps "
                      f"{sorted({gap['reason'] for gap in gaps})}, and {got} were released")


main(check, tools=['tc'], namespace=True)
