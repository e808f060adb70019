#!/usr/bin/env python3
"""When: Opens 200 idle connections to a page's port, with no password.
Then: `/healthz` and the multiview answer nobody for 25 s.

Connections that say nothing must not keep a node's /healthz, or the multiview, from answering others.

200 connections, with no password, are opened to each port and left idle. Then one ordinary request is timed at each.
--control opens none.

Likely cause, when it was found: 8 threads each block for up to 1 s on one connection, in order of arrival
(src/apps/web/web_server.cpp, web_stream.cpp). A reader that does not take its answer holds a thread for 5 s
(web_stream.cpp).
"""
import socket
import time
import urllib.request

import faultlib as F
import guardlib as G


def timed(port, path, idle):
    held = [socket.create_connection(('127.0.0.1', port)) for _ in range(idle)]
    began = time.monotonic()
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        f'http://127.0.0.1:{port}{path}', timeout=60
    ).read()
    for connection in held:
        connection.close()
    return time.monotonic() - began


def check(control):
    cluster = F.Cluster().up(agent=False)
    port = F.free_port()
    cluster.start('multiview', '--listen', f'127.0.0.1:{port}')
    time.sleep(3)
    idle = 0 if control else 200
    health, page = F.together(
        lambda: timed(int(cluster.address['a'].split(':')[1]) + 1000, '/healthz', idle), lambda: timed(port, '/', idle)
    )
    return max(health, page) < 5, f'/healthz answered after {health:.1f} s, and the multiview after {page:.1f} s'


G.private_network()
F.main(check)
