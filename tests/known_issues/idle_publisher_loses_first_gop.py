#!/usr/bin/python3
"""When: The agent restarts while a publisher is between takes.
Then: The next take's first GOP is refused.

A publisher that was idle while its agent restarted loses nothing of a take that begins well afterwards.

Between two takes the agent is restarted. The second take begins 6 s after it is back. Control: no restart.

Likely cause, when it was found: the library learns of the closed link only in its next call, and
Publisher::on_closed (src/apps/client/publisher.cpp) then waits 100 ms before it tries again, however long ago the
link died. send() does not try at once either.
"""
import time

from clientlib import start_cluster
from faultlib import exit_code, main, need

import framealign


def take(publisher):
    """How many of its 240 frames send() left out."""
    camera, start, left_out = publisher.open_camera('stage', genlocked=True), framealign.now_ns(), 0
    for number in range(240):
        exposure = start + number * 10**9 // 60
        time.sleep(max(exposure - framealign.now_ns(), 0) / 1e9)
        if number % 60 == 0:
            camera.anchor(number * 1500, exposure)
        left_out += not camera.send(b'frame', number * 1500, key=number % 120 == 0)
    return left_out, publisher.finish()


def check(control):
    show = start_cluster()
    with framealign.Publisher() as publisher:
        need(take(publisher) == (0, True), 'the first take was not saved')
        if not control:
            show.agent.terminate()
            need(exit_code(show.agent, 15) is not None, 'the agent did not stop')
            show.start_agent()
        time.sleep(6)
        left_out, _ = take(publisher)
    return not left_out, f'{left_out} of 240 frames were left out, with an agent that had been up for 6 s'


main(check, namespace=True)
