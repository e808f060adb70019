#!/usr/bin/python3
"""When: One of a library recorder's machines dies for good.
Then: The recorder gets nothing of its other cameras, for as long as the history.

Control: that machine is shut down properly.

Cause: a complete output keeps its groups in order, and waits for what the machine may have spooled.
"""
import time

from faultlib import kill, main, need
from oplib import Show, stop_all
from storelib import Encoder


def check(control):
    show = Show().up()
    agent = show.start_machine('doomed')
    encoder = Encoder(agent.socket, ['doomed']).wait_aligned()
    Encoder(show.path('agent.sock'), ['healthy']).wait_aligned()
    recorder = show.watch_live(['doomed', 'healthy'], '--complete')
    if control:
        need(encoder.stop().wait_acked(10), 'the camera was not saved')
        stop_all([agent])
    kill(agent)
    time.sleep(15)
    before = len(recorder.frames())
    time.sleep(20)
    count = len(recorder.frames()) - before
    return count > 600, f'from 15 to 35 s after the death, the recorder got {count} of 1200 frames'


main(check)
