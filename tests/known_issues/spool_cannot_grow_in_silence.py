#!/usr/bin/python3
"""When: An agent's disk fails.
Then: Nothing is spooled, and nobody is told.

If the agent's disk has failed, so that frames cannot be spooled, somebody is told.

The agent's disk dies during a show (every call on its spool gives EIO). Then two nodes cannot write, so frames wait
for 12 s. The agent still reaches the nodes. Its log or status must now differ from what they say when its disk
works, which a twin agent on a good disk shows. Control: the disk dies only after an earlier outage has made the
spool grow.

Likely cause, when it was found: a spool starts as one block, so its first use must grow it. `FileDisk::grow_by`
throws the error away (src/platform/io/file_disk.cpp). `Spool::open_segment` names a problem only if the disk has no
room (src/agent/uplink/spool.cpp), and so tries again in silence for ever. A quota would do the same.
"""
import os
import re
import time

from faultlib import Cluster, main, need, note, read, wait_for
from storelib import Encoder, fail_calls, mend, problems


def check(control):
    show = Cluster().up(agent=False)

    def start(name):
        agent = show.start('agent', '--name', name, '--socket', show.path(f'{name}.sock'), '--data', show.path(name))
        need(wait_for(lambda: os.path.exists(show.path(f'{name}.sock')), 10), 'an agent did not start')
        return agent

    def outage(seconds):
        for node in 'bc':
            tracers.append(fail_calls(show.nodes[node], os.path.join(show.disk(node), 'ring'), 'pwrite64'))
        time.sleep(seconds)

    def end_outage():
        while tracers:
            mend(tracers.pop())

    def spool(name):
        return next(entry.path for entry in os.scandir(show.path(name)) if entry.name.endswith('.spool'))

    names, tracers = ('m1', 'm2'), []
    agents = {name: start(name) for name in names}
    for name in names:
        Encoder(show.path(f'{name}.sock'), [f'{name}-cam']).wait_aligned()
    if control:
        outage(4)
        end_outage()
        time.sleep(4)
    fail_calls(agents['m1'], spool('m1'), 'pread64,pwrite64,fdatasync,fsync,fallocate,ftruncate')
    outage(12)
    need(os.path.getsize(spool('m2')) > 1e6, 'the twin did not spool')

    status = problems(show)
    said = {}
    for name in names:
        lines = [line[24:] for line in read(agents[name].out[:-3] + 'err').decode().splitlines() if 'info:' not in line]
        lines += [line for line in status if name in line]
        said[name] = {re.sub(r'\d+', '', line) for line in lines}
        note(f'of {name}: {sorted(said[name])}')
    told = said['m1'] - said['m2']
    return bool(told), f'{len(told)} lines of the log or status are special to the agent whose spool cannot be written'


main(check, tools=['strace'], namespace=True)
