#!/usr/bin/python3
"""When: Starts an agent on a full disk.
Then: It exits, though it could run from memory.

An agent on a full disk runs from memory, and says that its spool cannot be used.

The disk of the agent's data folder is filled while the agent is stopped. Its camera must still go live and be saved.
Control: 1 MB is left free, which is also too little to spool anything.

Likely cause, when it was found: `run_agent` fails if `open_disk` does (src/apps/cli/agent_command.cpp), though
`Agent::start` takes a null spool.
"""
import os

from faultlib import Cluster, exit_code, main, note
from storelib import Encoder, log_of, mount, set_setting


def check(control):
    show = Cluster()
    set_setting(show, 'agent', 'data', show.path('small'))
    mount('-t', 'tmpfs', '-o', 'size=8m,mode=700', 'small', show.path('small'))
    show.up()
    show.agent.terminate()
    exit_code(show.agent, 10)
    room = os.statvfs(show.path('small'))
    with open(show.path('small', 'other'), 'wb') as file:
        file.write(bytes(room.f_bavail * room.f_frsize - (control << 20)))
    agent = show.start('agent', '--name', 'capture')
    code = exit_code(agent, 3)
    note(log_of(agent).strip())
    if code is not None:
        return False, f'the agent exits with {code}'
    encoder = Encoder(show.path('agent.sock'), ['cam']).wait_aligned().stop()
    return (
        bool(encoder.wait_acked(5)),
        f'the agent runs, and {len(encoder.acked)} of {len(encoder.taken)} frames were saved',
    )


main(check, namespace=True)
