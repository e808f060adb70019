#!/usr/bin/python3
"""When: A node pauses while a gateway's other client has a short delay.
Then: A client at the default delay loses timely frames.

A gateway's client gets its timely frames through a node's pause, whatever delay another client has chosen.

Six cameras leave their encoders 1.26 s after capture, so they are timely for a switcher with the default delay. A
monitor on the same gateway watches them with a delay of 60 ms. Each node is paused for 2 s, twice, in turn. A
library with the default delay runs alongside, to show that the frames were to be had. Control: there is no monitor.

Likely cause, when it was found: the shortest delay leads, and the others' requests wait for the leader
(src/playout/gateway/shared_camera.cpp). For the leader these frames are over 1 s overdue, so the surviving store
holds back its notices until the leader's next Advance, up to 150 ms (src/node/store/reader_subscription.cpp). That
is more than the switcher's whole margin of 100 ms.
"""
import os
import signal
import time

from clientlib import Cameras, Plain, READY, start_cluster, start_gateway, steady
from faultlib import main, need, together

import framealign

MONITOR_DELAY = float(os.environ.get('MONITOR_DELAY', 0.06))


def check(control):
    show = start_cluster()
    _, path = start_gateway(show)
    names = [f'camera-{number}' for number in range(6)]
    cameras = Cameras(*[steady(name, buffer=1.26, genlocked=True) for name in names]).wait_aligned()
    time.sleep(3)
    start = time.monotonic()

    def withheld(next_group):
        frames = 0
        while (now := time.monotonic() - start) < 45:
            if (group := next_group()) and now > 3:
                frames += sum(gap.last_seq - gap.first_seq + 1 for gap in group.gaps)
        return frames

    def plain(delay):
        client = Plain(path).watch(names, delay=delay)
        client.send(READY * 32)
        return withheld(lambda: (group := client.next(0.2)) and (client.send(READY) or group))

    def library():
        with framealign.Subscriber(names) as subscriber:
            return withheld(lambda: subscriber.next(0.2))

    def pause_nodes():
        time.sleep(5)
        for name in 'abcabc':
            show.nodes[name].send_signal(signal.SIGSTOP)
            time.sleep(2)
            show.nodes[name].send_signal(signal.SIGCONT)
            time.sleep(4.5)

    switcher, alongside, *_ = together(
        lambda: plain(1.4), library, pause_nodes, lambda: control or plain(MONITOR_DELAY)
    )
    need(
        max(stamp.sent - stamp.captured for name in names for stamp in cameras.sent[name]) < 1.29e9,
        'an encoder was held up',
    )
    need(not alongside, 'the library missed frames too; the machine may be busy')
    return not switcher, f"the gateway's switcher missed {switcher} timely frames, and the library {alongside}"


main(check, namespace=True)
