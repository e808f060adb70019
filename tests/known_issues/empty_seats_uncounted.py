#!/usr/bin/python3
"""When: Retires two of five seats with no spare.
Then: `check` says ready, but one failure takes the show off air.

`check` counts the seats of retired nodes, as the election does.

Five seats, of which two are drained with no node to take them. If `check` says that the show is ready, it must stay
on air when one more node fails. Control: only one is drained.

Likely cause, when it was found: the overview lists only members of the view and nodes that answer
(src/apps/status/tracker.cpp), and the number of seats is taken from that list (preshow.cpp, overview.cpp `seats()`),
not from NodeReport::seats. The election counts all five (election.cpp).
"""
import time

from faultlib import main, need, note, wait_for
from oplib import Show, limit

WATCHED_S = 95


def check(control):
    show = Show('abcde')
    show.up(*'abcde').wait_ready(*'abcde')
    _, cameras = show.generate(4, 0.5, '--genlocked')
    live = show.watch_live(cameras, '--name', 'switcher')
    for name in 'e' if control else 'ed':
        need(show.tell('drain', name)[0] == 0, 'drain failed')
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
