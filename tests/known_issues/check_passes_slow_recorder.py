#!/usr/bin/python3
"""`check` says "Ready for the show", though a recorder writes a third as fast as its cameras, and falls behind.

Such a recorder will lose frames as `expired` in the show. The manual says that `check` says what to change unless every
output has "no backlog". Here the recorder uses the Python library, and sleeps for its slow disk.

Likely cause: PathCheck gives a recorder unlimited time, and examine_trail() says nothing until the recorder is half of
the history behind. Nothing looks at whether it is losing ground. In the control it does not sleep.
"""
import os
import sys
import time

import faultlib
from faultlib import need, spawn
from oplib import Show

RECORDER = """
import sys, time, framealign
with framealign.Subscriber(sys.argv[2:], complete=True, name='iso') as subscriber:
    for group in subscriber:
        time.sleep(float(sys.argv[1]))
"""


def behind_s(show):
    return next(output['behind_ms'] for output in show.status()['outputs'] if output['name'] == 'iso') / 1000


def check(control):
    show = Show().up()
    _, cameras = show.generate(4, 0.5, '--genlocked')
    show.watch_live(cameras)
    environment = {**os.environ, 'FRAMEALIGN_SETTINGS': show.settings}
    spawn([sys.executable, '-c', RECORDER, 0 if control else 3 / 60, *cameras], env=environment)
    time.sleep(20)
    earlier = behind_s(show)
    time.sleep(25)
    code, _ = show.tell('check')
    later = behind_s(show)
    lag = f'the recorder was {earlier:.0f} s and then {later:.0f} s behind'
    need((later > earlier + 10) != control, lag)
    return (code == 0) == control, f'{lag}, and check exited with {code}'


faultlib.main(check)
