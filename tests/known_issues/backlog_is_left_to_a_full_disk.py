#!/usr/bin/python3
"""A recording's disk fills up while one machine is cut off. The gateway is restarted with a new `to` and the same
cameras. The machine comes back, and saves its backlog. No folder gets the start of that: the new recording leaves it to
the old one, which cannot write. Only making room on the old disk gets it out of the nodes.

docs/show.md: "each camera's new files begin where its old ones stop".
Likely cause: ShowHolds::hand_over leaves a silent machine's backlog to any folder that still has a record.state
(ShowRunner::folder_is_there), though its disk is full or read-only.

--control cuts no machine off.
"""
import os
import subprocess
import time

from faultlib import Network, cleanups, main, need, note, wait_for
from oplib import Show, camera_block, files_of, pictures_in, record_block, reference, stop_all


def check(control):
    network = Network('capture')
    network.address.update(dict.fromkeys('abc', network.address['here']))
    show = Show(network=network)
    disk = show.path('disk')
    os.mkdir(disk)
    cleanups.append(lambda: subprocess.run(['umount', '-l', disk], capture_output=True))
    need(subprocess.run(['mount', '-t', 'tmpfs', '-o', 'size=16m', 'disk', disk]).returncode == 0, 'mount failed')
    cameras, began = camera_block('wide', 'stage') + camera_block('side', 'capture'), time.time()
    show.write_show(cameras + record_block(['*'], 'disk/first'))
    show.up(agent=False)
    gateway = show.start_gateway()
    time.sleep(3)
    show.start_agent()
    stage = show.start_machine('stage')
    need(wait_for(lambda: files_of(show.path('disk', 'first'), 'side'), 40), 'the recording did not begin')
    time.sleep(3)
    if not control:
        network.cut('here', 'capture')
    time.sleep(10)
    subprocess.run(['dd', 'if=/dev/zero', f'of={disk}/other', 'bs=4k'], capture_output=True)
    time.sleep(4)
    stop_all([gateway], 40)
    show.write_show(cameras + record_block(['*'], 'second'))
    show.start_gateway()
    need(wait_for(lambda: files_of(show.path('second'), 'wide'), 30), 'the new recording did not begin')
    if not control:
        network.heal('here', 'capture')
    time.sleep(12)
    need(stop_all([show.agent, stage]) == [0, 0], 'the agents did not stop')
    show.tell('finish', '--timeout', 8)
    note(show.status()['holds'])
    whole = reference(show, 'side', round(time.time() - began))
    need(len(whole) > 600, 'too little was saved')
    folders = show.path('disk', 'first'), show.path('second')
    recorded = set(pictures_in(*(path for folder in folders for path in files_of(folder, 'side'))))
    lacked = sum(picture not in recorded for picture in whole)
    return lacked == 0, f'{lacked} of {len(whole)} pictures are in neither folder'


main(check, tools=('ffmpeg',), namespace=True, seconds=200)
