#!/usr/bin/python3
"""When: A cut-off agent crashes on a machine with under 4 GB of disk free.
Then: Its whole backlog is lost, though it would have fitted.

The agent's folder has 500 MB free. It is cut off for 8 s with a thin camera, killed, and started again. Control: the
folder is on the usual disk.

Likely cause, when it was found: a spool grows only while that leaves 4 GB for the machine's other work
(src/platform/io/file_disk.cpp, `kLeftFreeBytes`), and it starts with no segment.
"""
import os
import subprocess
import time

from faultlib import Cluster, cleanups, kill, main, need
from storelib import Encoder, capture_machine, copies


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up(agent=False)
    os.mkdir(data := show.path('small'))
    if not control:
        mounted = subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=500m,mode=700', 'small', data])
        need(mounted.returncode == 0, 'cannot mount a small disk')
        cleanups.append(lambda: subprocess.run(['umount', '-l', data]))

    def start():
        return show.start('agent', '--name', 'capture', '--data', data, on='capture')

    agent = start()
    encoder = Encoder(show.path('agent.sock'), ['cam']).wait_aligned()
    network.cut('capture', 'here')
    time.sleep(6)
    owed = set(encoder.taken) - set(encoder.acked)
    time.sleep(2)
    kill(agent)
    encoder.stop()
    network.heal('capture', 'here')
    start()
    time.sleep(10)
    need(len(owed) > 300, 'the cut did not stop the frames')
    lost = copies(show, 'abc', owed).get(0, 0)
    return lost == 0, f'{lost} of {len(owed)} frames that had waited over 2 s are on no node'


main(check, namespace=True)
