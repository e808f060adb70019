#!/usr/bin/python3
"""Every node is down for 20 s. Afterwards no event of the status says so, since no node saw it.

--control kills only one node.
"""
import json
import re
import time

from faultlib import NODES, Cluster, main, need


def check(control):
    cluster = Cluster().up()
    cluster.watch_live(cluster.generate(2, 0.2)[1])
    victims = NODES[:1] if control else NODES
    cluster.kill(*victims)
    time.sleep(20)
    cluster.up(*victims, agent=False)
    time.sleep(15)
    status = cluster.status()
    need(status.get('conductor'), 'the cluster did not come back')
    events = json.dumps(status['events'])
    return bool(re.search(r'node[^"]* down', events)), f'the events are {events}'


main(check, seconds=120)
