#!/usr/bin/python3
"""When: Starts a second node under a running node's name.
Then: It says ready, but is no member, and nothing reports the clash.

A further node whose /readyz is 200 is part of the cluster, or else status says why it is not.

It has the name of a node that runs, as a cloned machine does. Control: it has a name of its own.

Likely cause, when it was found: /readyz looks for any node of its name that is up in the cluster's overview, and
finds the other one (src/apps/status/site.cpp, `Site::ready`). Members are keyed by name alone
(src/cluster/conductor/members.cpp), as is the node's own test of membership (conductor.cpp `member_index`).
"""
import time

from faultlib import free_port, main
from oplib import Show


def check(control):
    show = Show().up()
    show.add_node('d')
    show.wait_ready('d')
    _, cameras = show.generate(8, 0.2, '--genlocked')
    show.watch_live(cameras).stop()
    address = show.address['twin'] = f'127.0.0.1:{free_port()}'
    show.start(
        'node', '--name', 'e' if control else 'd', '--listen', address, '--data', show.path('other'), '--ring-gb', 0.3
    )
    time.sleep(12)
    ready, problems, code = show.ready('twin'), show.problems(), show.run('check')[0]
    listed = address in [node['address'] for node in show.status()['nodes']]
    return (
        listed or not ready or bool(problems),
        f'/readyz is 200: {ready}; status lists it: {listed}; problems: {problems}; `check` exited with {code}',
    )


main(check)
