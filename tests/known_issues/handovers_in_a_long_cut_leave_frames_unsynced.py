#!/usr/bin/python3
"""The conductor is restarted nine times while a machine is cut off for 135 s. Each handover adds its doubt, so the
middle of the cut stays `unsynced`, though the era and the clock are unchanged.

--control leaves the conductor running.
"""
import time

from faultlib import NODES, Network, main, need, wait_for
from netlib import frames_in_gaps
from oplib import Show

CUT_S = 135


def check(control):
    network = Network(*NODES, 'capture')
    show = Show(network=network).up()
    _, cameras = show.generate(1, 0.2, '--genlocked')
    show.watch_live(cameras).stop()
    recorder = show.watch(cameras, '--complete', '--patience', 2 * CUT_S)
    need(wait_for(recorder.frames, 20), 'the output did not begin')
    era, healed_at = show.status()['era'], time.monotonic() + CUT_S
    after_the_cut = recorder.frames()[-1]['seq'] + (CUT_S + 10) * 60
    for node in NODES:
        network.cut('capture', node)
    for _ in range(0 if control else 9):
        time.sleep(12)
        show.restart(wait_for(lambda: show.status().get('conductor'), 10))
    time.sleep(max(healed_at - time.monotonic(), 0))
    for node in NODES:
        network.heal('capture', node)
    need(wait_for(lambda: recorder.frames()[-1]['seq'] > after_the_cut, 60), 'the output did not catch up')
    need(show.status()['era'] == era, 'the era changed')
    unsynced = frames_in_gaps(recorder.groups()).get('unsynced', 0)
    return unsynced < 100, f'a complete output names {unsynced} frames unsynced'


main(check, namespace=True, seconds=260)
