#!/usr/bin/python3
"""When: Installs every node afresh, with the same keys.
Then: Revoked keys work again, until another `key revoke`.

Control: the nodes keep their `revoked-keys` folder.

Cause: a revocation is only a file on each machine.
"""
import json
import shutil

from faultlib import NODES, main, need
from oplib import Show


def check(control):
    show = Show()
    show.set('keys', 'revoked', show.path('revoked-on-nodes'))
    show.up(agent=False)
    key = show.issue_key('guest', 'viewer')

    def answering():
        nodes = json.loads(show.run('status', '--json', '--key', key)[1] or '{}').get('nodes', ())
        return sum(node['state'] != 'down' for node in nodes)
    need(answering() == 3, 'the key did not work')
    need(show.tell('key', 'revoke', 'guest')[0] == 0 and answering() == 0, 'revoke failed')
    show.lose_disk(*NODES)
    if not control:
        for folder in ('revoked-on-nodes', 'keys/revoked-keys'):
            shutil.rmtree(show.path(folder), ignore_errors=True)
    show.up(agent=False)
    count = answering()
    return count == 0, f'{count} nodes answer the revoked key'


main(check)
