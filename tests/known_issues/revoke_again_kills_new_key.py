#!/usr/bin/python3
"""When: Issues a key under a revoked name, and runs `key revoke` again as advised.
Then: The new key is revoked too, and its machine goes off air.

Running `key revoke NAME` again, as it advises, does not revoke the key that has replaced the stolen one.

One node is away, so `revoke` exits with 1 and says "Run this again to check". The machine gets a new key of its
name. The node returns, and the command is run again. Control: the new key has another name.

Likely cause, when it was found: `mark_revoked` revokes every record of that name, the valid one too
(src/apps/cli/key_command.cpp). There is no way to only spread the list.
"""
import time

from faultlib import main, need
from oplib import Show


def check(control):
    show = Show().up(agent=False)
    show.issue_key('agent-stage', 'agent')
    show.kill('c')
    code, out = show.tell('key', 'revoke', 'agent-stage')
    need(code == 1, 'revoke did not ask to be run again')
    code, out = show.tell('key', 'issue', 'agent-stage-b' if control else 'agent-stage', '--role', 'agent')
    need(code == 0, 'no new key')
    show.start_node('c')
    show.wait_ready('c')
    agent = show.start_machine('stage', '--key', out.strip())
    _, cameras = show.generate(2, 0.2, '--socket', agent.socket)
    live = show.watch_live(cameras)
    code, _ = show.tell('key', 'revoke', 'agent-stage')
    time.sleep(4)
    before = len(live.frames())
    time.sleep(5)
    got = len(live.frames()) - before
    show.tell('key', 'list')
    return got > 400, f'the second `revoke` exited with {code}; then {got} of 600 frames went out in 5 s'


main(check)
