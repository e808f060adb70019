#!/usr/bin/python3
"""When: Runs `check --history` with small rings or small frames.
Then: It passes up to a quarter more history than the rings hold.

The history that `check --history` passes is there, with one node down.

A small show on three nodes with fixed rings. The script finds the most minutes that `check` passes, kills a node,
and after 95% of that time asks for the frames since then. Control: after 40%.

Likely cause, when it was found: the history is ring bytes over payload bytes (src/apps/status/overview.cpp). That
leaves out each frame's header and index, each batch's padding to a block, and that a ring reuses a whole segment of
32 MiB at once. The last matters only for small rings; by reading, the others grow as frames get smaller, whatever
the ring's size.
"""
import os
import time

from faultlib import identity, main, need, note
from oplib import Show, limit, stop_all


def check(control):
    show = Show(ring_gb=0.3).up()
    encoders, cameras = show.generate(
        int(os.environ.get('CAMERAS', 4)), float(os.environ.get('MBPS', 2)), '--genlocked'
    )
    live = show.watch_live(cameras)
    time.sleep(5)
    rate = sum(camera['mbps'] for camera in show.status()['cameras']) * 1e6 / 8
    seconds = show.status()['nodes'][0]['ring_bytes'] / rate
    while show.run('check', '--history', seconds / 60)[0] != 0:
        seconds *= 0.96
        need(seconds > 100, '`check` never passed')
    note(f'`check --history {seconds / 60:.2f}` passes: {seconds:.0f} s')
    show.kill('c')
    began, first = time.monotonic(), len(live.frames())
    time.sleep(10)
    wanted = set(map(identity, live.frames()[first + 1000:]))
    live.stop()
    while time.monotonic() - began < seconds * (0.4 if control else float(os.environ.get('PART', 0.95))):
        time.sleep(1)
    stop_all([encoders])
    elapsed = time.monotonic() - began
    lost = wanted - show.replay(cameras, wanted.issubset, patience=4)
    note(show.run('status')[1].splitlines()[1])
    return (
        not lost,
        (
            f'`check` passed {seconds:.0f} s of history; {elapsed:.0f} s after the failure, '
            f'{len(lost)} of {len(wanted)} frames from the 10 s after it are gone'
        ),
    )


limit(500)
main(check)
