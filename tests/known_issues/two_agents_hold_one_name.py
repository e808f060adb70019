#!/usr/bin/python3
"""When: Starts a camera's name on a second machine while the first is cut off.
Then: Both take frames, and outputs get gaps for one machine's.

Control: the second machine's camera has another name.

Likely cause: a spare must get the name while the first agent cannot know, and a camera has one ordered log.
"""
import time

from faultlib import NODES, Network, main, need, wait_for
from oplib import Show
from storelib import Encoder, replay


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
    first.wait_acked(20)
    second.stop()
    second.wait_acked(10)
    frames = {*first.taken, *second.taken}
    fates = replay(show, sorted({frame[0] for frame in frames}), frames).fates(frames)
    return set(fates) == {'released'}, f"a replay has the two machines' frames as {fates}"


main(check, namespace=True, seconds=120)
