#!/usr/bin/python3
"""When: A gateway's client sends a Watch that names its cameras over and over, a million names in all.
Then: The gateway stands still, and its other clients lose timely frames.

Control: the Watch names each camera once.

Cause: the barrier searches the cameras that wait to be added for each name, and the gateway counts only distinct ones.
"""
import time

from clientlib import READY, Plain, start_cluster, start_gateway
from faultlib import main, need


def longest_pause(client, seconds):
    longest, last = 0, time.monotonic()
    end = last + seconds
    while last < end:
        need(client.next(60), 'the gateway gave no group')
        client.send(READY)
        now = time.monotonic()
        longest, last = max(longest, now - last), now
    return longest


def check(control):
    show = start_cluster()
    _, cameras = show.generate(1, 0.2)
    show.watch_live(cameras).stop()
    _, path = start_gateway(show)
    switcher = Plain(path, 'switcher').watch(cameras)
    switcher.send(READY * 32)
    longest_pause(switcher, 3)
    need(longest_pause(switcher, 2) < 0.3, 'the machine is too busy')
    names = [str(number) for number in range(4000)]
    other = Plain(path, 'other').watch(names + names[-1:] * (0 if control else 1_000_000))
    pause = longest_pause(switcher, 5)
    other.close()
    return pause < 1, f'the switcher got no group for {pause:.2f} s'


main(check)
