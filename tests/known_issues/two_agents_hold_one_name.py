#!/usr/bin/python3
"""When: Starts a camera's name on a second machine while the first is cut off.
Then: Both take frames, and the first one's are never saved.

Control: the second machine's camera has another name.

Likely cause: a name is granted by the nodes that answer, and the stores then refuse the older holder's frames.
"""
import time

from faultlib import NODES, Network, main, need, wait_for
from oplib import Show
from storelib import Encoder


def check(control):
    network = Network('first')
    network.address.update(dict.fromkeys(NODES, network.address['here']))
    show = Show(network=network).up()
    show.start('agent', '--name', 'first', '--socket', show.path('first.sock'), '--data', show.path('own'), on='first')
    first = Encoder(show.path('first.sock'), ['stage']).wait_aligned()
    time.sleep(2)
    network.cut('first', 'here')
    time.sleep(5)
    second = Encoder(show.path('agent.sock'), ['wide' if control else 'stage'])
    need(wait_for(lambda: len(second.acked) > 300, 40), 'the second machine saved nothing')
    first.stop()
    network.heal('first', 'here')
    saved = first.wait_acked(20)
    return saved, f"{len(first.taken) - len(first.acked)} of the first machine's {len(first.taken)} frames are unsaved"


main(check, namespace=True, seconds=120)
