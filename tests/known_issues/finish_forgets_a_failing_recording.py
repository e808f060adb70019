#!/usr/bin/python3
"""When: A recording cannot make its folder, and fails all through the show. The agent is stopped, and then the gateway.
Then: `finish` says safe and lists no gap, though nothing was recorded.

Control: the gateway still runs, and `finish` says not safe.

Likely cause: a stopping gateway clears each failure and reports each task as retired, and `has_run` accepts a gateway
that outlasted the cameras.
"""
import time

from faultlib import main, need
from oplib import Show, camera_block, record_block, stop_all


def check(control):
    show = Show().up(agent=False)
    open(show.path('disk'), 'w').close()  # no folder can be made in it
    show.write_show(camera_block('cam', 'stage') + record_block(['cam'], 'disk/iso'))
    gateway = show.start_gateway()
    stage = show.start_machine('stage')
    show.watch_live(['cam'], seconds=40).stop()
    time.sleep(3)
    need(stop_all([stage]) == [0], 'the agent did not save all')
    time.sleep(3)
    if not control:
        need(stop_all([gateway]) == [0], 'the gateway did not stop')
    code, _ = show.tell('finish', '--timeout', 12, seconds=40)
    return code != 0, f'`finish` exited with {code}, and nothing was recorded'


main(check, tools=('ffmpeg',), namespace=True)
