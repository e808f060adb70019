#!/usr/bin/python3
"""When: An agent crashes, a spare takes its camera, and the recorder is closed after the take.
Then: It has none of the spare's frames, and calls them `late`, though they were timely.

Control: the first agent is stopped with SIGTERM.
"""
import time

from faultlib import Cluster, main, need
from storelib import Audit, Encoder, capture_machine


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
    agent.terminate() if control else agent.kill()
    first.stop()
    agent.wait()
    time.sleep(1)
    spare = Encoder(show.path('spare.sock'), ['stage']).wait_aligned()
    time.sleep(10)
    need(spare.stop().wait_acked(5), "the spare's frames were not saved")
    time.sleep(6)
    fates = Audit(recorder.stop().groups()).fates(spare.acked)
    return 'late' not in fates, f"of the spare's timely, acknowledged frames, the recorder has {fates}"


main(check, namespace=True, seconds=130)
