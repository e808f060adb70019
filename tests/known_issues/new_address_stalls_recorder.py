#!/usr/bin/python3
"""When: A capture machine crashes, and is back 2 s later under another address, with its name, its disk and its camera.
Then: Recorders stand still for 5 minutes, with all their cameras.

Control: it keeps its address.

Cause: stores take it for a spare, and only a spooled frame would prove otherwise.
"""
import time

from faultlib import Cluster, Network, kill, main, need, note
from storelib import Encoder, problems


def check(control):
    network = Network('capture', 'readdressed')
    network.address.update(dict.fromkeys('abc', network.address['here']))
    show = Cluster(network=network).up()
    recorder = show.watch(['stage'], '--complete')
    time.sleep(2)
    first = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
    time.sleep(3)
    kill(show.agent)
    first.stop()
    time.sleep(2)
    show.start('agent', '--name', 'capture', on='capture' if control else 'readdressed')
    second = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
    time.sleep(25)
    need(len(second.acked) > 1000, 'the show does not run')
    note(f'status says: {problems(show)}')
    runs = {run for _, run, _ in second.acked}
    got = sum(int(frame['run']) in runs for frame in recorder.frames())
    return got > 0, f'25 s after its return, the recorder had {got} of its {len(second.acked)} new saved frames'


main(check, namespace=True)
