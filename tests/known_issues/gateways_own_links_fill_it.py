#!/usr/bin/python3
"""When: A program leaks 3,000 clients of one gateway, which is under the limit for one key.
Then: The gateway turns everyone else away.

Control: it leaks 20.

Cause: each client's output has its own links to the nodes, which count toward the gateway's 8,192 connections and its
key's 4,096.
"""
import resource
import time

from clientlib import READY, Closed, Plain, start_cluster, start_gateway
from faultlib import main, need

LEAKED = 3000


def gets_frames(path, cameras):
    try:
        client = Plain(path, 'switcher').watch(cameras)
        client.send(READY * 32)
        end = time.monotonic() + 15
        while time.monotonic() < end:
            if (group := client.next(1)) and group.frames:
                return True, 'it got frames'
            client.send(READY * bool(group))
        return False, f'it got no frame: {client.troubles[-1:]}'
    except (Closed, ConnectionError) as error:
        return False, f'it was turned away: {error}'


def check(control):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    need(most > 5 * LEAKED, 'too few descriptors are allowed')
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    show = start_cluster()
    _, cameras = show.generate(1, 0.2)
    show.watch_live(cameras).stop()
    _, path = start_gateway(show)
    leaked = []
    for number in range(20 if control else LEAKED):
        try:
            leaked.append(Plain(path, f'leak-{number}').watch(['absent']))
        except ConnectionError:
            break
        time.sleep(0.002)
    leaked[0].close()  # select() takes only a low descriptor
    return gets_frames(path, cameras)


main(check)
