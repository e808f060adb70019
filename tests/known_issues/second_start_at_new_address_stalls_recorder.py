#!/usr/bin/python3
"""When: An agent crashes, and its machine gets another address, with no reboot. The agent is started before the
network is back, and is restarted once more.
Then: Recorders stand still, though the last agent has the same spool and nothing is left to save.

Control: the agent is started only once, when the network is back.

Likely cause: `SpoolOnDisk::pass_to` overwrites the note of who had the spool as soon as it is locked. The agent that
reached no node takes the name of its predecessor with it, so nobody answers for the first.
"""
import time

from faultlib import Cluster, Network, exit_code, kill, main, need, wait_for
from storelib import Encoder


def check(control):
    network = Network('capture', 'readdressed')
    network.address.update(dict.fromkeys('abc', network.address['here']))
    show = Cluster(network=network).up()
    recorder = show.watch(['stage'], '--complete')
    time.sleep(2)
    first = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
    need(wait_for(recorder.frames, 15), 'the recorder got nothing')
    kill(show.agent)
    first.stop()
    network.cut('here', 'readdressed')
    if not control:
        between = show.start('agent', '--name', 'capture', on='readdressed')
        time.sleep(2)
        between.terminate()
        exit_code(between, 5)
        kill(between)
    time.sleep(2)
    network.heal('here', 'readdressed')
    show.start('agent', '--name', 'capture', on='readdressed')
    second = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
    time.sleep(25)
    need(len(second.acked) > 1000, 'the show does not run')
    runs = {run for _, run, _ in list(second.acked)}
    got = sum(int(frame['run']) in runs for frame in recorder.frames())
    return got > 0, f'25 s after its return, the recorder had {got} of its {len(second.acked)} new saved frames'


main(check, namespace=True)
