#!/usr/bin/python3
"""The first router of a pair has just been cut off from the nodes, and `route` is given both. The first still says that
it takes orders, until its links time out. The route fails there, and the second is not tried.

--control cuts nothing.
"""
from faultlib import NODES, Cluster, Network, main
from routerlib import route, start_pair


def check(control):
    network = Network(*NODES, 'capture', 'first', 'second')
    cluster = Cluster(network=network).up()
    routers = start_pair(cluster, ('first', 'second'))
    if not control:
        for node in NODES:
            network.cut('first', node)
    is_routed = route(cluster, routers, 'program', 'goal') == 'program shows goal'
    return is_routed, 'the route is made' if is_routed else 'the route fails'


main(check, tools=('ffmpeg',), namespace=True)
