#!/usr/bin/python3
"""When: A spare takes the camera of a machine that is only cut off, and that machine returns.
Then: A healthy recorder that waited for it is blamed with `slow_output` for hundreds of its frames.

Control: the first machine's encoder stops before the spare's begins.
"""
import time

from faultlib import Cluster, main, need, note
from storelib import Audit, Encoder, capture_machine


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up(agent=False)

    def start_first():
        return show.start('agent', '--name', 'capture', '--data', show.path('first'), on='capture')

    start_first()
    show.start('agent', '--name', 'spare', '--socket', show.path('spare.sock'), '--data', show.path('spare'))
    recorder = show.watch(['stage'], '--complete')
    time.sleep(2)
    first = Encoder(show.path('agent.sock'), ['stage']).wait_aligned()
    time.sleep(3)
    network.cut('capture', 'here')
    time.sleep(6)
    if control:
        first.stop()
        time.sleep(1.5)
    spare = Encoder(show.path('spare.sock'), ['stage']).wait_aligned()
    time.sleep(8)
    network.heal('capture', 'here')
    time.sleep(10)
    first.stop()
    need(spare.stop().wait_acked(5), "the spare's frames were not saved")
    time.sleep(5)
    audit = Audit(recorder.stop().groups())
    note(f"the spare's frames: {audit.fates(spare.acked)}")
    fates = audit.fates(first.acked)
    return 'slow_output' not in fates, f"of the first machine's acknowledged frames, the recorder has {fates}"


main(check, namespace=True, seconds=130)
