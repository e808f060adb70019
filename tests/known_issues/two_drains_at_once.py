#!/usr/bin/python3
"""When: Drains two of three nodes at once.
Then: Both succeed, and the history is on one disk.

Two `drain` commands that start together do not both succeed, if that leaves one node.

Control: the second starts 2 s later, and is refused.

Likely cause, when it was found: the guard is in the command, on a look that is already old
(src/apps/cli/drain_command.cpp); the node takes the order unchecked (control_session.cpp). With fewer than two peers
that stay, it then settles for one copy elsewhere (src/node/store/repair.cpp). One fix there mends
drain_while_one_stops too.
"""
import time

from faultlib import exit_code, main, note
from oplib import Show


def check(control):
    show = Show().up()
    saved = show.save_show(6, 0.5, 5, '--genlocked')
    first = show.start('drain', 'b')
    time.sleep(2 if control else 0)
    codes = [exit_code(drain, 25) for drain in (show.start('drain', 'c'), first)]
    time.sleep(5)
    running = [name for name in 'abc' if show.nodes[name].poll() is None]
    note(str(show.problems()))
    return len(running) >= 2, f'the drains exited with {codes}; {len(saved)} frames are left on {running}'


main(check)
