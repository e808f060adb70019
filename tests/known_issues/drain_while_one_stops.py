#!/usr/bin/python3
"""When: Drains a node while another shuts down.
Then: `drain` succeeds, with frames on one disk.

`drain` does not let a node leave with frames on one disk, when another node is stopped while it hands over.

Three nodes, after a show. `drain c` begins, and 1.5 s later b gets SIGTERM, as when its machine shuts down. Control:
b gets SIGKILL, and the drain rightly waits.

Likely cause, when it was found: a leaving node leaves draining members out of its peers (src/node/store/repair.cpp),
and with fewer than two peers it settles for ONE copy elsewhere (`held_elsewhere`, repair.cpp). A node that is only
restarting counts as draining. The rule of two others is checked only once, by the command (drain_command.cpp).
"""
import signal
import time

from faultlib import exit_code, main, need, note, read, wait_for
from oplib import Show, log_of


def check(control):
    show = Show().up()
    show.save_show(6, 0.5, 5, '--genlocked')
    drain = show.start('drain', 'c')
    need(wait_for(lambda: any('draining' in line for line in log_of(show.nodes['c'])), 10, 0.05), 'no drain')
    time.sleep(1.5)
    show.nodes['b'].send_signal(signal.SIGKILL if control else signal.SIGTERM)
    code = exit_code(drain, 20)
    note(f'drain: {code}, {read(drain.out)}; node c: {exit_code(show.nodes["c"], 3)}')
    time.sleep(5)
    for text in show.problems():
        note(text)
    single = sum(node.get('single_copy_frames', 0) for node in show.status()['nodes'])
    return code != 0 or single == 0, f'drain exited with {code}; {single} frames are on one disk'


main(check)
