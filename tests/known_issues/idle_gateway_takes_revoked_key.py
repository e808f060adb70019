#!/usr/bin/python3
"""When: Calls an idle gateway on TCP with a revoked key.
Then: It is welcomed, and thrown out only at its first Watch.

A gateway on TCP that has no clients refuses a key after `key revoke` has succeeded.

Control: the gateway has a client at the time.

Likely cause, when it was found: a gateway with no show file and no client has no link to a node, so it hears of no
revocation (src/playout/gateway/gateway.cpp). The router waits for `knows_revocations()`.
"""
import time

import guardlib as g
from faultlib import free_port, main, need
from oplib import Show


def check(control):
    show = Show().up()
    _, cameras = show.generate(1, 0.2)
    show.watch_live(cameras).stop()
    key = show.issue_key('thief', 'output')
    address = f'127.0.0.1:{free_port()}'
    show.set('keys', 'revoked', show.path('revoked-elsewhere'))
    show.start('gateway', '--name', 'truck', '--listen', address)
    time.sleep(2)
    if control:
        other = g.Link(address, show.path('keys', 'output.key')).send(
            g.hello(4, 'other'), g.watch(cameras), g.message(g.READY)
        )
        other.gather(3, ready=True)
    need(show.tell('key', 'revoke', 'thief')[0] == 0, 'revoke failed')
    time.sleep(3)
    thief = g.Link(address, key).send(g.hello(4, 'thief'))
    first = thief.gather(2)
    welcomed = any(kind == g.WELCOME for kind, _, _ in first)
    later = thief.send(g.watch(cameras, complete=True, rewind=10**10), g.message(g.READY) * 60).gather(5, ready=True)
    frames = sum(kind == g.FRAME for kind, _, _ in later)
    return (
        not welcomed,
        f'welcomed: {welcomed}; it got {frames} frames, and the goodbye {g.goodbye_in(first + later)!r}',
    )


main(check)
