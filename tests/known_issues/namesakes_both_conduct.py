#!/usr/bin/python3
"""When: Runs a seat and its replacement under one name, after wiping the nodes that knew of the change.
Then: Two nodes can conduct at once.

Seat c is replaced at another address. Then a and the old c are cut off from b and the new c, a is wiped, and the old c
is started again. Control: a keeps running, and so knows which c has the vote.

Cause: to a and the old c, this looks just like a cluster whose seat a has been wiped while b and nobody else is down.
"""
import subprocess
import time

import faultlib
from faultlib import free_port, main, need, note, wait_for
from oplib import Show, log_of


def conducts(node):
    lines = [line for line in log_of(node) if 'conducting' in line]
    return bool(lines) and 'no longer' not in lines[-1]


def check(control):
    show = Show().up(agent=False)
    show.kill('c')
    old_address, show.address['c'] = show.address['c'], f'127.0.0.1:{free_port()}'
    words = ('--name', 'c', '--data', show.path('spare'), '--ring-gb', show.ring_gb, '--listen', show.address['c'])
    new_c = show.start('node', *words, '--advertise', show.address['c'], log='node-new-c')
    show.wait_ready('c')
    time.sleep(3)
    near, far = (
        '{ ' + ', '.join(address.split(':')[1] for address in side) + ' }'
        for side in ((show.address['a'], old_address), (show.address['b'], show.address['c']))
    )
    rules = (
        f'table inet wall {{ chain in {{ type filter hook input priority 0; udp sport {near} udp dport {far} drop;'
        f' udp sport {far} udp dport {near} drop; }}; }}'
    )
    need(subprocess.run([faultlib._find('nft'), rules]).returncode == 0, 'nft failed')
    need(wait_for(lambda: conducts(show.nodes['b']) or conducts(new_c), 10), 'b and the new c chose no conductor')
    if not control:
        show.lose_disk('a')
        show.start_node('a')
    show.start_node('c')
    time.sleep(15)
    leaders = [name for name, node in {**show.nodes, 'the new c': new_c}.items() if conducts(node)]
    note(f'conducting: {leaders}')
    return len(leaders) == 1, f'{len(leaders)} nodes conduct'


main(check, tools=('nft',), namespace=True)
