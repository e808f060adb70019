#!/usr/bin/python3
"""When: A recording cannot make its folder all through the show. `finish` says to mend it, and the operator does.
Then: The recording begins at the present, and has no picture. `finish` says safe and lists no gap, though the history
still has the whole show.

Control: the folder can be made from the start.

Likely cause: `asked_from` is kept only in the recording's own folder, so each try of the supervisor's begins anew.
`finish` asks only that a recorder has passed the show's end, and not where it began.
"""
import os
import time

from faultlib import main, need, wait_for
from oplib import Show, camera_block, files_of, pictures_in, record_block, reference, stop_all


def check(control):
    show = Show().up(agent=False)
    if not control:
        open(show.path('disk'), 'w').close()  # no folder can be made in it
    show.write_show(camera_block('cam', 'stage') + record_block(['cam'], 'disk/iso'))
    gateway = show.start_gateway()
    time.sleep(2)
    stage = show.start_machine('stage')
    show.watch_live(['cam'], seconds=40).stop()
    time.sleep(8)
    need(stop_all([stage]) == [0], 'the agent did not save all')
    time.sleep(3)
    if not control:
        need(show.tell('finish', '--timeout', 3)[0] == 1, '`finish` did not notice the failure')
        os.remove(show.path('disk'))
    need(wait_for(lambda: os.path.exists(show.path('disk/iso')), 35), 'the recording did not begin')
    code, said = show.tell('finish', '--timeout', 20, seconds=40)
    stop_all([gateway])
    recorded, saved = pictures_in(*files_of(show.path('disk/iso'), 'cam')), reference(show, 'cam', 120)
    need(saved, 'nothing was saved')
    right = code != 0 or 'iso' in said or len(recorded) >= len(saved)
    return right, f'`finish` exited with {code}; the recording has {len(recorded)} of {len(saved)} pictures'


main(check, tools=('ffmpeg',), namespace=True, seconds=120)
