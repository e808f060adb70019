#!/usr/bin/python3
"""A complete output is paused, and another starts from a copy of its cursor under the same name. That looks like a
resume, so the copy takes the hold, and the nodes keep nothing for the first.

--control gives the copy another name.
"""
import shutil
import signal
import time

from faultlib import Cluster, main, need, wait_for


def check(control):
    cluster = Cluster().up()
    _, cameras = cluster.generate(1, 0.2)
    original = cluster.watch(cameras, '--complete', '--cursor', 'original', '--name', 'archive')
    need(wait_for(lambda: len(original.frames()) > 300, 40), 'the output did not begin')
    original.process.send_signal(signal.SIGSTOP)
    shutil.copy(cluster.path('original'), cluster.path('copy'))
    time.sleep(20)
    copy = cluster.watch(cameras, '--complete', '--cursor', 'copy', '--name', 'other' if control else 'archive')
    need(wait_for(lambda: len(copy.frames()) > 1800, 40), 'the copy did not catch up')
    holds = cluster.status()['holds']
    return len(holds) == 2, f'two outputs have {len(holds)} holds'


main(check, seconds=120)
