#!/usr/bin/python3
"""When: A capture machine reboots, and is back under another address, with its name, its disk and its camera.
Then: Recorders stand still for 5 minutes, with all their cameras.

Control: it keeps its address.

Cause: nothing tells it from a spare that was made from its image, unless it has a spooled frame.
"""
import time
from pathlib import Path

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
    notes = list(Path(show.folder).rglob('*.agent'))
    need(notes, 'the agent left no note')
    boot = Path('/proc/sys/kernel/random/boot_id').read_text().strip()
    for each in notes:
        each.write_text(each.read_text().replace(boot, 'earlier'))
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
