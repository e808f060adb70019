#!/usr/bin/python3
"""A seat dies and passes to d. A second seat's files are overwritten in place from a backup that is older than that,
which keeps the inode that a node knows its disk by. Those two start, cut off from the rest, and elect a conductor.

--control leaves the second seat's disk alone.
"""
import json
import subprocess
import time

from faultlib import NODES, Cluster, Network, free_port, main, need, together, wait_for


def check(control):
    network = Network(*NODES, 'd')
    cluster = Cluster(network=network).up(agent=False)
    cluster.address['d'] = f"{network.address['d']}:{free_port()}"
    cluster.start_node('d', '--listen', cluster.address['d'])
    cluster.wait_ready('d')
    conductor = cluster.status().get('conductor')
    need(conductor, 'there is no conductor')
    replaced, restored = (node for node in NODES if node != conductor)
    subprocess.run(['cp', '-a', '--sparse=always', cluster.disk(restored), cluster.path('backup')], check=True)
    cluster.kill(replaced)
    need(wait_for(lambda: any(node['name'] == 'd' and node['seat'] for node in cluster.status()['nodes']), 60, 1),
         'the seat did not pass')
    time.sleep(3)
    cluster.kill(restored)
    if not control:
        subprocess.run(['cp', '-aT', cluster.path('backup'), cluster.disk(restored)], check=True)
    for node in (replaced, restored):
        for other in (conductor, 'd'):
            network.cut(node, other)
        cluster.start_node(node)

    def conductor_at(node):
        answer = cluster.run('status', '--json', '--nodes', cluster.address[node], on=node)[1]
        return json.loads(answer or '{}').get('conductor')

    def conductors():
        return set(together(lambda: conductor_at(replaced), lambda: conductor_at(conductor))) - {'', None}

    wait_for(lambda: len(conductors()) == 2, 25)
    found = conductors()
    need(found, 'no node conducts')
    return len(found) == 1, f'these conduct at once: {sorted(found)}'


main(check, namespace=True, seconds=150)
