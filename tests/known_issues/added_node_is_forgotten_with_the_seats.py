#!/usr/bin/python3
"""Every seat is wiped while an added node is down. No disk that runs lists that node, so the seats say ready, though
it may hold the only copies of frames.

--control keeps one seat's disk.
"""
import time

from faultlib import NODES, Cluster, free_port, main, need, wait_for


def check(control):
    cluster = Cluster().up()
    cluster.address['d'] = f'127.0.0.1:{free_port()}'
    cluster.start_node('d', '--listen', cluster.address['d'])
    cluster.wait_ready('d')
    time.sleep(3)
    cluster.kill('d')
    wiped = NODES[1:] if control else NODES
    cluster.lose_disk(*wiped)
    for node in wiped:
        cluster.start_node(node)
    time.sleep(10)
    nodes = wait_for(lambda: cluster.status().get('nodes'), 20)
    need(nodes, 'there is no status')
    names = sorted(node['name'] for node in nodes)
    return 'd' in names, f'the members are {names}'


main(check)
