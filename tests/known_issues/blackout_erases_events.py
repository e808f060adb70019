#!/usr/bin/python3
"""When: All nodes lose power.
Then: Status forgets its events.

Control: the nodes restart in turn.

Cause: the events are only in the nodes' memory.
"""
import signal
import time

from faultlib import NODES, main, need, wait_for
from oplib import Show


def check(control):
    show = Show().up()
    process, cameras = show.generate(1, 0.2, '--genlocked')
    show.watch_live(cameras).stop()
    process.send_signal(signal.SIGSTOP)

    def events():
        return {event['began_ms'] for event in show.status().get('events', ()) if cameras[0] in event['text']}
    began = min(need(wait_for(events, 15), 'the stall made no event'))
    process.send_signal(signal.SIGCONT)
    time.sleep(8)
    for nodes in NODES if control else [NODES]:
        show.kill(*nodes)
        for node in nodes:
            show.start_node(node)
        show.wait_ready(*NODES)
        time.sleep(4)
    kept = any(abs(other - began) < 2000 for other in events())
    return kept, f"the camera's stall is {'still' if kept else 'no longer'} listed"


main(check)
