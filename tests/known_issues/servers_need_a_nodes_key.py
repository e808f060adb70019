#!/usr/bin/python3
"""A router, a multiview and a gateway on TCP serve readers of an output key's cameras, but none runs with that key.
Only a node's key can check other keys, so their machines must hold one. The cure is a new kind of key.

--control gives them a node's key.
"""
from faultlib import Cluster, exit_code, free_port, main, need


def check(control):
    cluster = Cluster().up(agent=False)
    key = cluster.issue_key('truck', 'node' if control else 'output')
    servers = {name: cluster.start(name, '--listen', f'127.0.0.1:{free_port()}', '--key', key)
               for name in ('router', 'multiview', 'gateway')}
    refused = [name for name, server in servers.items() if exit_code(server, 3) is not None]
    need(cluster.status(), 'the cluster does not answer')
    return not refused, f'these do not run: {refused}'


main(check)
