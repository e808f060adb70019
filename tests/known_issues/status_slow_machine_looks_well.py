#!/usr/bin/python3
"""When: All of a machine's encoders buffer 2 s.
Then: Status shows the machine with over a second to spare.

Control: they buffer 20 ms, and there must be time to spare.

Likely cause: src/agent/uplink/uplink.cpp leaves late frames out of the figure, and
src/apps/status/diagnosis_machines.cpp blames only the cameras.
"""
import time

from faultlib import main, need, wait_for
from oplib import Show


def check(control):
    show = Show().up()
    show.generate(4, 0.2, '--genlocked', '--buffer-ms', 20 if control else 2000)
    states = ['on_air' if control else 'late'] * 4
    need(wait_for(lambda: [camera['state'] for camera in show.status()['cameras']] == states, 30), f'not {states}')
    time.sleep(5)
    status = show.status()
    spare = [link['spare_ms'] for link in status['machines'][0]['links'] if link['spare_ms'] is not None]
    named = any(each['subject'] == 'machine' for problem in status['problems'] for each in problem['concerns'])
    looks_well = not named and min(spare, default=0) > 0
    return looks_well == control, f'a problem concerns the machine: {named}; its links have {spare} ms to spare'


main(check)
