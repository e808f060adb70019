#!/usr/bin/python3
"""When: Revokes a stolen key of a node, a router, a multiview or a gateway on TCP.
Then: It holds the cluster's secret, so its holder can still make an admin's key. Only `key rotate` stops that.

Control: the revoked key is a viewer's, which holds only a secret of its own.

Cause: nodes check a key by deriving it from the cluster's secret (src/platform/access/keys.cpp).
"""
import json
import os

from faultlib import main, need, read
from oplib import Show


def check(control):
    show = Show().up(agent=False)
    key = show.issue_key('spare', 'viewer' if control else 'node')
    need(show.tell('key', 'revoke', 'spare')[0] == 0, 'revoke failed')
    fields = dict(line.split(' ', 1) for line in read(key).decode().splitlines())
    os.makedirs(show.path('copy', 'records'), 0o700)
    with open(os.open(show.path('copy', 'cluster.secret'), os.O_CREAT | os.O_WRONLY, 0o600), 'w') as file:
        file.write(fields.get('cluster', fields['secret']))
    made = show.path('made.key')
    show.tell('key', 'issue', 'made', '--role', 'admin', '--folder', show.path('copy'), '--output', made)
    need(os.path.exists(made), 'no key was made')
    nodes = json.loads(show.run('status', '--json', '--key', made)[1] or '{}').get('nodes', ())
    count = sum(node['state'] != 'down' for node in nodes)
    return count == 0, f'{count} nodes answer a key that was made from the revoked one'


main(check)
