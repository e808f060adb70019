#!/usr/bin/python3
"""When: A camera that matches a recording's pattern begins inside a cut, and `record` is stopped over 75 s into it.
Then: It exits with 0, and says nothing of that camera.

Control: it is stopped after 20 s, and fails.

Cause: nodes list a silent machine for only 75 s, or every later recording would fail once any machine had died.
"""
import signal
import time

from faultlib import Cluster, exit_code, main
from storelib import Encoder, capture_machine


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up()
    record = show.start('record', 'player-*', '--to', show.path('iso'))
    time.sleep(8)
    network.cut('capture', 'here')
    time.sleep(1)
    Encoder(show.path('agent.sock'), ['player-1'], size=200)
    time.sleep(20 if control else 85)
    record.send_signal(signal.SIGINT)
    code = exit_code(record, 30)
    return code != 0, f'`record` exited with {code}'


main(check, namespace=True, seconds=160)
