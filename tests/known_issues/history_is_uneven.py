#!/usr/bin/python3
"""When: Runs `check --history` with over three nodes and unequal cameras.
Then: It passes a history that the busiest ring does not hold.

If `check --history` passes, the rings hold that much with one node down.

Five nodes carry one camera of 24 Mbps and four of 2. The longest --history that `check` passes is found, and one
node is stopped. A recorder that is then away for only 70% of that time must lose nothing. Control: three nodes.

Likely cause, when it was found: each node's load is taken to be the mean, total x 2 / nodes
(src/apps/status/overview.cpp), but a camera goes whole to two nodes, chosen by a hash of its name. The busiest ring
wraps first. Status knows each camera's holders and each node's intake. The error shrinks with many equal cameras.
"""
import time

from faultlib import main, need, note, wait_for
from oplib import Show, limit, stop_all

RECORDER = ('--complete', '--cursor', 'place', '--name', 'recorder')


def check(control):
    seats = 'abc' if control else 'abcde'
    show = Show(seats)
    show.up(*seats).wait_ready(*seats)
    cameras = show.generate(1, 24, '--genlocked', prefix='main')[1] + show.generate(4, 2, '--genlocked')[1]
    show.watch_live(cameras).stop()
    time.sleep(5)
    minutes = next(
        (each for each in (2, 1.75, 1.5, 1.25, 1, 0.75) if show.run('check', '--history', each)[0] == 0), None
    )
    if control:  # so short a history is a problem in itself, and `check` never passes
        minutes = 1
    need(minutes, '`check` never passed')
    note(f'the history is taken to be {minutes} minutes')
    need(stop_all([show.nodes['c']]) == [0], 'c did not stop')
    time.sleep(10)
    first = show.watch(cameras, *RECORDER)
    need(wait_for(lambda: first.cameras() >= set(cameras), 20), 'the recorder got nothing')
    first.stop()
    away = 0.7 * 60 * minutes
    time.sleep(away)
    second = show.watch([], *RECORDER)
    time.sleep(12)
    second.stop()
    lost = 0
    for camera in cameras:
        numbers = {frame['seq'] for frame in first.frames() + second.frames() if frame['camera'] == camera}
        need(max(numbers) - min(numbers) > 60 * away, f'the recorder did not catch up with {camera}')
        lost += max(numbers) - min(numbers) + 1 - len(numbers)
    reasons = sorted({gap['reason'] for group in second.groups() for gap in group.get('gaps', ())})
    return (
        not lost,
        f'with a history of {60 * minutes:.0f} s, a recorder that was away {away:.0f} s lost {lost} frames {reasons}',
    )


limit(260)
main(check, namespace=True)
