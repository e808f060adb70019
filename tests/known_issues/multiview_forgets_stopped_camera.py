#!/usr/bin/python3
"""When: Stops a camera, restarts every process in turn, and replays it on the multiview.
Then: "No such camera", though the history has it.

Control: nothing restarts.

Likely cause: src/apps/multiview/viewer.cpp offers only the cameras that running processes remember.
"""
import time

from faultlib import NODES, main, need
from oplib import Show, stop_all
from pagelib import TOOLS, Wall


def check(control):
    show = Show().up()
    show.test_picture('a')
    encoder = show.test_picture('b')
    wall = Wall(show).wait('live', 'a', 'b')
    time.sleep(2)
    timecode = wall.tile('a')['timecode']
    time.sleep(3)
    encoder.terminate()
    time.sleep(3)
    if not control:
        stop_all([show.agent])
        show.start_agent()
        for node in NODES:
            show.restart(node)
            show.wait_ready(*NODES)
        wall.restart()
        time.sleep(3)
    need(show.replay(['b'], lambda frames: len(frames) > 200), 'the history lacks the camera')
    wall.wait('live', 'a').go_to(timecode).wait('paused', 'a')
    return wall.reaches('paused', 'b', seconds=10), f"the tile is {wall.tile('b')['state']}"


main(check, tools=TOOLS, seconds=150)
