#!/usr/bin/python3
"""When: The recording gateway is stopped in mid-show, as by a shutdown. After the show the nodes are restarted in turn.
Then: `finish` says safe, though the recording lacks the rest of the show.

Control: the nodes are not restarted.

Likely cause: the show's roll and its runners' reports are only in the nodes' memory, and not in the logbook.
"""
import time

from faultlib import main, need
from oplib import Show, camera_block, files_of, pictures_in, record_block, reference, stop_all


def check(control):
    show = Show().up(agent=False)
    show.write_show(camera_block('cam', 'stage') + record_block(['cam'], 'iso'))
    gateway = show.start_gateway()
    stage = show.start_machine('stage')
    show.watch_live(['cam'], seconds=40).stop()
    time.sleep(3)
    need(stop_all([gateway]) == [0], 'the gateway did not stop')
    time.sleep(10)
    need(stop_all([stage]) == [0], 'the agent did not save all')
    for node in () if control else 'abc':
        show.restart(node)
        show.wait_ready(node)
        time.sleep(3)
    code, _ = show.tell('finish', '--timeout', 10)
    recorded, saved = pictures_in(*files_of(show.path('iso'), 'cam')), reference(show, 'cam', 120)
    need(len(saved) > len(recorded), 'the recording lacks nothing')
    return code == 1, f'`finish` exited with {code}; the recording has {len(recorded)} of {len(saved)} pictures'


main(check, tools=('ffmpeg',), namespace=True, seconds=120)
