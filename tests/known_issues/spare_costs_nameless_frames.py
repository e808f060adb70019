#!/usr/bin/python3
"""When: An agent starts while it is cut off and dies, and a spare has its camera by the time that it is back.
Then: The frames in its spool are given up. They count as dropped, but no gap names them.

An agent takes frames for 8 s without a name, and is killed. Another agent then has the camera, and the first starts
again. The frames from before the spare began must be saved. Control: the spare has stopped by then.

Likely cause, when it was found: such frames get runs only from an agent that has the camera's name, and are discarded
once it has been refused for 5 s (src/agent/uplink/uplink.cpp, `maintain_drafts`). They would need a tenure before the
spare's, with times that precede all of the spare's frames.
"""
import os
import time

from faultlib import Cluster, kill, main, need
from storelib import Encoder, capture_machine, ring_records


def check(control):
    network = capture_machine()
    show = Cluster(network=network).up(agent=False)
    network.cut('capture', 'here')
    show.start_agent()
    first = Encoder(show.path('agent.sock'), ['cam'], size=1000)
    time.sleep(8)
    kill(show.agent)
    first.stop()
    show.start('agent', '--name', 'spare', '--socket', show.path('spare.sock'))
    spare = Encoder(show.path('spare.sock'), ['cam'], size=1001).wait_aligned()
    if control:
        need(spare.stop().wait_acked(10), 'the spare saved nothing')
    network.heal('capture', 'here')
    show.start_agent()
    time.sleep(15)
    records = [record for name in 'abc' for record in ring_records(os.path.join(show.disk(name), 'ring'))]
    saved = len({(run, index) for _, run, index, _, size, _ in records if size == 1000})
    return saved > 300, f'{saved} of about 400 spooled frames were saved'


main(check, namespace=True)
