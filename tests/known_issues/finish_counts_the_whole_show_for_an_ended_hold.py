#!/usr/bin/python3
"""A show's recording cannot begin, and is removed after 4 s. The camera runs for much longer. `finish` says that the
recording lacks every frame of the camera's take, also those from before it was asked for and after it was removed. So
the operator cannot tell a few seconds from the whole show.

docs/running.md: `finish` "lists what each output lacks".
Likely cause: ShowHolds::withdraw_hold leaves an ended hold with no progress, and shortfall_of (shortfall.cpp) counts
all of each run that may overlap it.

--control keeps the recording in the show. `finish` then names it with no count.
"""
import os
import re
import signal
import time

from faultlib import main, need
from oplib import Show, camera_block, record_block, stop_all


def check(control):
    show = Show()
    camera = camera_block('wide', 'capture')
    show.write_show(camera + record_block(['wide'], 'final'))
    os.makedirs(show.path('final', 'rehearsal'))
    show.up()
    gateway, began = show.start_gateway(), time.monotonic()
    time.sleep(4)
    if not control:
        show.write_show(camera)
        gateway.send_signal(signal.SIGHUP)
    wanted_s = time.monotonic() - began + (20 if control else 0)
    time.sleep(20)
    need(stop_all([show.agent]) == [0], 'the agent did not stop')
    code, said = show.tell('finish', '--timeout', 6, '--show', 'show.toml')
    need(code == 1 and 'iso' in said, 'finish did not name the recording')
    count = max(map(int, re.findall(r'lacks (\d+) frames', said)), default=0)
    return count <= 30 * (wanted_s + 5), f'it was wanted for {wanted_s:.0f} s at 30 fps, and finish counts {count}'


main(check, tools=('ffmpeg',))
