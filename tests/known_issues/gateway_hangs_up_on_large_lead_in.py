#!/usr/bin/python3
"""When: A gateway's client asks for a group of over 192 MiB.
Then: The gateway hangs up.

A plain client that reads 1 Gbit/s, twice what its cameras send, gets the same instant picture as the library.

Sixteen cameras of 33 Mbps have keyframes 4 s apart. A replay with instant_picture starts 3.9 s into a GOP. Control:
it starts 1 s into the GOP.

Likely cause, when it was found: ClientSession::send (src/playout/gateway/client_session.cpp) queues a whole group at
once, and Sessions (src/cluster/links/sessions.cpp, kMaxQueuedBytes) closes any link with over 192 MiB queued.
Elsewhere (by reading): seven frames of 30 MiB in one group, or four with decode_order.
"""
import time

from clientlib import Cameras, Closed, Plain, READY, start_cluster, start_gateway, steady
from faultlib import main, need

import framealign


def check(control):
    show = start_cluster(ring_gb=0.7)
    _, path = start_gateway(show)
    names = [f'camera-{number}' for number in range(16)]

    def size(seq):
        return 137_500 if 240 <= seq < 360 else 100  # only the third GOP has its full size

    cameras = Cameras(*[steady(name, fps=30, gop=120, size=size, genlocked=True) for name in names])
    time.sleep(16)
    need(cameras.stop(30), 'the frames were not saved')

    def rewind():
        return (framealign.now_ns() - cameras.origin) / 1e9 - (9 if control else 11.9)

    with framealign.Subscriber(names, rewind=rewind(), instant_picture=True) as library:
        lead_in = sum(len(frame.data) for frame in need(library.next(20), 'the library got no group').to_decode)
    need(lead_in > 40e6, 'the library got no instant picture')
    outcomes = []
    for _ in range(4):
        client, frames = Plain(path).watch(names, rewind=rewind(), instant_picture=True), 0
        client.bytes_per_second = 125e6
        try:
            client.send(READY * 8)
            for _ in range(30):
                frames += len(need(client.next(20), 'no group came').frames)
                client.send(READY)
            outcomes.append('played')
        except (Closed, ConnectionError) as error:
            outcomes.append(f'hung up on ({error})')
        client.close()
    return (
        set(outcomes) == {'played'},
        f'the library got a lead-in of {lead_in / 1e6:.0f} MB; the plain client: {outcomes}',
    )


main(check, namespace=True)
