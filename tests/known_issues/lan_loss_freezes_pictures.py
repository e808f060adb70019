#!/usr/bin/python3
"""When: A LAN loses 2 to 5% of a live output's packets.
Then: Timely frames are withheld, mostly as `shed`, and pictures have frozen for 13 s.

The output has 150 Mbps at the default delay, on a link with no limit. Control: no loss.

Likely cause, not traced: loss is taken for a link that is too small (src/playout/barrier/shedding.cpp).
"""
import time

from faultlib import NODES, Watch, main, need, wait_for
from netlib import LossyNetwork, frames_in_gaps
from oplib import Show


def check(control):
    network = LossyNetwork('truck')
    network.address.update(dict.fromkeys(NODES, network.address['here']))
    show = Show(network=network).up()
    _, cameras = show.generate(10, 15, '--genlocked')
    output = Watch(process := show.start('watch', *cameras, '--json', on='truck'), process.out)
    need(wait_for(lambda: output.cameras() >= set(cameras), 30), 'the cameras did not go live')
    time.sleep(3)
    before = len(output.groups())
    for percent in (2, 5):
        network.lose({} if control else {'truck': percent})
        time.sleep(12)
    network.lose({})
    time.sleep(3)
    gaps = frames_in_gaps(output.groups()[before:])
    need('late' not in gaps and 'unsynced' not in gaps, f'the cameras were held up: {gaps}')
    return not gaps, f'frames in gaps: {gaps}'


main(check, tools=('nft',), namespace=True)
