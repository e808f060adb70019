#!/usr/bin/python3
"""A guest's eight pages each ask for 36 replay tiles. The multiview has one pool of them for all keys, so another
operator's replay says "busy".

--control gives the guest one page.
"""
import contextlib
import http.client
import json
import os
import threading
import time

from faultlib import Cluster, free_port, main, need

TILES = 36


def open_page(port, password, camera, starts_us):
    """What comes for it, as it grows."""
    feeds = [{'id': number, 'camera': camera, 'full': True, 'from': start} for number, start in enumerate(starts_us, 1)]
    plan = json.dumps({'session': os.urandom(4).hex(), 'until': 4 * 10**15, 'feeds': feeds})
    link = http.client.HTTPConnection('127.0.0.1', port, timeout=30)
    link.request('GET', '/stream', headers={'Authorization': f'Bearer {password}', 'Framealign-Page': plan})
    answer, got = link.getresponse(), bytearray()

    def take():
        with contextlib.suppress(OSError, http.client.HTTPException):
            while piece := answer.read1(1 << 16):
                got.extend(piece)

    threading.Thread(target=take, daemon=True).start()
    return got


def check(control):
    cluster, port = Cluster().up(), free_port()
    cluster.test_picture('cam')
    cluster.start('multiview', '--listen', f'127.0.0.1:{port}')
    guest, director = (cluster.run('multiview', '--password', '--key', cluster.issue_key(name, 'output'))[1].strip()
                       for name in ('guest', 'director'))
    now_us = cluster.watch_live(['cam']).stop().groups()[-1]['instant_ns'] // 1000
    time.sleep(3)
    for page in range(1 if control else 8):
        open_page(port, guest, 'cam', [now_us + (1 + page * TILES + tile) * 10**8 for tile in range(TILES)])
    time.sleep(4)
    got = open_page(port, director, 'cam', [now_us])
    time.sleep(8)
    need(got, 'the page got nothing at all')
    return len(got) > 100_000, f"the operator's replay got {len(got)} bytes in 8 s; it says busy: {b'busy' in got}"


main(check, tools=('ffmpeg',))
