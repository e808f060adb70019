#!/usr/bin/python3
"""When: Retires a seat as the manual says, and restarts one node.
Then: `check` says ready, but one failure takes the show off air.

After a seat is retired as the manual says, `check` is right about whether one node may fail.

Add node d, `drain c`, and put d in the settings in c's place. Node a is then restarted, and is ready. If `check`
says that the show is ready, it must stay on air when b fails. Control: a is restarted before the settings are
changed.

Likely cause, when it was found: a seat's vote counts only if its hash of the *configured* names matches
(src/cluster/conductor/seats.cpp, election.cpp). Running nodes keep hash(a,b,c) with d as heir; a restarted one has
hash(a,b,d). Nothing logs or reports the mismatch, and `check` counts seats by name from any one node's list
(src/apps/status/tracker.cpp, preshow.cpp).
"""
import time

from faultlib import main, need, note, wait_for
from oplib import Show, limit

WATCHED_S = 95


def check(control):
    show = Show().up()
    _, cameras = show.generate(4, 0.5, '--genlocked')
    live = show.watch_live(cameras, '--name', 'switcher')
    show.add_node('d')
    show.wait_ready('d')
    need(show.tell('drain', 'c')[0] == 0, 'drain failed')
    if not control:
        show.put_in_settings('c', 'd')
    show.restart('a')
    show.wait_ready('a', 'b', 'd')
    if control:
        show.put_in_settings('c', 'd')
    note('a has been restarted, and /readyz is 200 at a, b and d')
    if not wait_for(lambda: show.run('check')[0] == 0, 40):
        show.tell('check')
        need(not control, '`check` never passed')
        return True, '`check` refuses'
    show.tell('check')
    show.kill('b')
    note('b is killed')
    began, count, last_frame, dark = time.monotonic(), len(live.frames()), time.monotonic(), 0
    while time.monotonic() - began < WATCHED_S and dark < 15:
        time.sleep(0.5)
        if len(live.frames()) > count:
            count, last_frame = len(live.frames()), time.monotonic()
        dark = max(dark, time.monotonic() - last_frame)
    note(f'status: {show.problems()[:3]}')
    if dark > 2:
        show.tell('promote', 'a')
        return (
            False,
            (
                f'`check` said ready; {last_frame - began:.0f} s after one node failed, all {len(cameras)} cameras '
                f'went dark, and stayed so for the {dark:.0f} s watched'
            ),
        )
    return True, f'on air for {WATCHED_S} s after the failure; the longest wait for a frame was {dark:.1f} s'


limit(220)
main(check, namespace=True)
