#!/usr/bin/env python3
"""When: Sends messages of the greatest length on many links, with any key.
Then: The node holds 46 MB for each link, and keeps it.

A viewer's key, which may open 4,096 links, must not make a node hold tens of megabytes for each.

The nodes have memory_mb = 64. A faulty client opens 30 status links, and on each sends most of a message of the
greatest lengths, which no such link has a use for. --control sends a Heartbeat in its place.

Likely cause, when it was found: MessageReader allows every link the largest body and payload, whatever its role and
purpose, and counts no total (src/platform/io/message_reader.cpp). A control link's limit of 1 MiB is tested only
once the whole message is in (src/node/server/control_session.cpp).
"""
import struct
import time

import faultlib as F
import guardlib as G


def check(control):
    cluster = F.Cluster()
    settings = F.with_setting(F.read(cluster.settings).decode(), 'node', 'memory_mb', 64)
    with open(cluster.settings, 'w') as file:
        file.write(settings)
    node = cluster.up(agent=False).nodes['a']
    before, links = G.usage(node)[0], []
    for _ in range(30):
        links.append(link := G.Link(cluster.address['a'], cluster.path('keys/viewer.key')).send(G.hello(5, 'viewer')))
        link.send(G.message(G.HEARTBEAT) if control else struct.pack('<II', G.HEARTBEAT | (2**24 - 1) << 8, 30 << 20))
        for _ in range(0 if control else 45):
            link.send(bytes(1 << 20))
    time.sleep(1)
    held = G.usage(node)[0] - before
    for link in links:
        link.close()
    time.sleep(10)
    return (
        held < 300,
        f'30 links made the node grow by {held} MB, and {G.usage(node)[0] - before} MB stayed after they closed',
    )


G.private_network()
F.main(check)
