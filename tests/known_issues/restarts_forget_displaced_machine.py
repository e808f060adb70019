#!/usr/bin/python3
"""When: A cut-off machine dies, a spare takes its camera, and the nodes are restarted one at a time before it is back.
Then: The running recorder calls its spooled frames `source_ended`, though they are saved seconds later.

Control: no node is restarted.
"""
import time

from faultlib import Cluster, kill, main, need
from storelib import Audit, Encoder, capture_machine, replay


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up(agent=False)

    def start_first():
        return show.start('agent', '--name', 'capture', '--data', show.path('first'), on='capture')

    agent = start_first()
    show.start('agent', '--name', 'spare', '--socket', show.path('spare.sock'), '--data', show.path('spare'))
    recorder = show.watch(['stage'], '--complete')
    time.sleep(2)
    first = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
    time.sleep(3)
    network.cut('capture', 'here')
    time.sleep(6)
    first.stop()
    time.sleep(1.5)
    kill(agent)
    spare = Encoder(show.path('spare.sock'), ['stage']).wait_aligned()
    time.sleep(4)
    for name in '' if control else 'abc':
        show.kill(name)
        show.start_node(name)
        show.wait_ready(name)
        time.sleep(1)
    time.sleep(4)
    network.heal('capture', 'here')
    start_first()
    time.sleep(10)
    need(spare.stop().wait_acked(5), "the spare's frames were not saved")
    time.sleep(5)
    audit = Audit(recorder.stop().groups())
    saved = set(replay(show, ['stage'], first.taken, patience=3).released) & set(first.taken)
    need(len(saved) > len(first.acked) + 200, 'the backlog was not saved')
    fates = audit.fates(saved)
    return set(fates) == {'released'}, f"of the first machine's {len(saved)} saved frames, the recorder has {fates}"


main(check, namespace=True, seconds=130)
