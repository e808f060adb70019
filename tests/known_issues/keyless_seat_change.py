#!/usr/bin/python3
"""When: Retires a seat of a cluster without keys.
Then: Every node refuses its own ring at its next start.

A cluster without keys starts again after a seat was retired, and its heir put in the settings, as the manual says.

Control: the same cluster with keys.

Likely cause, when it was found: a keyless cluster's identity is a hash of its seats' names and addresses
(src/apps/cli/node_command.cpp).
"""
import time

from faultlib import main, need, note
from oplib import Show, log_of, stop_all


def check(control):
    show = Show()
    if not control:
        for role in ('node', 'agent', 'output', 'viewer', 'admin'):
            show.set('keys', role, '')
    show.up()
    show.add_node('d')
    show.wait_ready('d')
    saved = show.save_show(6, 0.2, 5, '--genlocked')
    need(show.tell('drain', 'c')[0] == 0, 'the drain failed')
    show.put_in_settings('c', 'd')
    need(stop_all([show.agent] + [show.nodes[name] for name in 'abd']) == [0] * 4, 'a process did not stop')
    for name in 'abd':
        show.start_node(name)
    time.sleep(6)
    refused = [name for name in 'abd' if show.nodes[name].poll() is not None]
    for name in refused:
        note(log_of(show.nodes[name])[-1])
    lost = saved if len(refused) == 3 else show.missing(saved)
    return (
        not refused and not lost,
        f'{len(refused)} of 3 nodes refuse to start; {len(lost)} of {len(saved)} frames are out of reach',
    )


main(check)
