#!/usr/bin/python3
"""When: A plain client pauses for 2 s, and then says Goodbye.
Then: Status calls it missing.

A plain client that ends with a Goodbye is not a problem in status, even if it took no group in its last 2 s.

A recorder takes groups, spends 2 s closing its files, and says Goodbye. Control: it says Goodbye at once.

Likely cause, when it was found: ClientSession::rest_if_stalled (src/playout/gateway/client_session.cpp) destroys the
output with no goodbye, and handle(Goodbye) says one only `if (output_)`. Elsewhere: handle(Watch) on a resting
client.
"""
import time

from clientlib import Cameras, Plain, READY, start_cluster, start_gateway, steady
from faultlib import main, need


def check(control):
    show = start_cluster()
    _, path = start_gateway(show)
    Cameras(steady('stage', genlocked=True)).wait_aligned()
    client, end = Plain(path, 'tidy-recorder').watch(['stage'], complete=True), time.monotonic() + 4
    while time.monotonic() < end:
        client.send(READY)
        need(client.next(5), 'no group came')
    time.sleep(0 if control else 2)
    client.close()
    time.sleep(15)
    status = show.status()
    need('tidy-recorder' in str(status.get('outputs')), 'status never saw the client')
    problems = [problem for problem in status['problems'] if 'tidy-recorder' in str(problem)]
    return not problems, f'15 s after its Goodbye, status has {len(problems)} problems about the client: {problems}'


main(check, namespace=True)
