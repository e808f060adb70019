#!/usr/bin/python3
"""When: A camera starts just after a node goes silent.
Then: At a short delay its first GOP is `late`.

A node has just lost power, and new cameras start. An output with a delay of 300 ms must get their first GOPs.

Control: no node fails.

Likely cause, when it was found: CameraNameLease::all_agree (src/agent/uplink/camera_name_lease.cpp) holds a new
camera's frames for kWaitForOthers, 700 ms, while any connected store is quiet, though two have granted the name.
"""
import signal
import time

from clientlib import Cameras, start_cluster, steady
from faultlib import main, need


def check(control):
    show = start_cluster()
    Cameras(steady('old', genlocked=True)).wait_aligned()
    names = [f'new-{n}' for n in range(6)]
    watch = show.watch(['old', *names], '--delay', 300)

    def need_old():
        return need('old' in watch.cameras(), 'the old camera is not live')

    time.sleep(4)
    need_old()
    time.sleep(1.6 - time.clock_gettime(time.CLOCK_MONOTONIC_RAW) % 1)
    if not control:
        show.nodes['b'].send_signal(signal.SIGSTOP)
    Cameras(*(steady(name, gop=60, genlocked=True) for name in names))
    time.sleep(5)
    first = {
        name: min((frame['seq'] for frame in watch.frames() if frame['camera'] == name), default=None) for name in names
    }
    reasons = {gap['reason'] for group in watch.groups() for gap in group.get('gaps', ()) if gap['camera'] in names}
    return set(first.values()) == {0}, f'the first frames that came: {list(first.values())}; gaps: {reasons}'


main(check, namespace=True)
