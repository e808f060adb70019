#!/usr/bin/python3
"""A machine of the show never reaches the nodes. A guest, whose key covers none of its cameras, runs an agent under
that machine's name. `finish` then says safe, unless it has `--show`.

Cause: a show file's roll names machines and not their cameras, and a key does not say which machine it is for.

--control gives the guest's agent another name.
"""
import time

from faultlib import main, need
from oplib import Show, camera_block, stop_all


def check(control):
    show = Show()
    show.write_show(camera_block('wide', 'capture') + camera_block('close', 'stage'))
    show.up()
    key = show.path('guest.key')
    words = 'key', 'issue', 'guest', '--role', 'agent', '--cameras', 'guest-*', '--output', key
    need(show.run(*words)[0] == 0, 'key issue failed')
    guest = show.start_machine('visitor' if control else 'stage', '--key', key)
    time.sleep(6)
    need(stop_all([show.agent, guest]) == [0, 0], 'the agents did not stop')
    code, _ = show.tell('finish', '--timeout', 8)
    return code == 1, f'stage has never run, and finish gave {code}'


main(check, tools=('ffmpeg',))
