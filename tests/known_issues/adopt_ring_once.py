#!/usr/bin/python3
"""When: Starts nodes once with `--adopt-ring` after `key rotate`.
Then: They can refuse to start the next time.

After `key rotate`, starting each node once with --adopt-ring is enough, as the manual and the command say.

The keys are rotated after a show. Each node is started once with --adopt-ring until it is ready, and stopped. It
must then start as its unit starts it, with no flag, and give the history back. Control: a short show is saved while
the flag is on.

Likely cause, when it was found: adopting writes nothing. The new label reaches the disk only with the next batch of
frames (src/node/store/ring.cpp).
"""
import os

from faultlib import exit_code, kill, main, need, note, read
from oplib import Show, limit


def stop_nodes(show):
    for node in show.nodes.values():
        node.terminate()
    for node in show.nodes.values():
        need(exit_code(node, 20) == 0, 'a node did not stop')


def check(control):
    show = Show().up()
    saved = show.save_show(4, 0.5, 8)
    need(show.tell('key', 'rotate', 'new-keys')[0] == 0, 'rotate failed')
    kill(show.agent)
    stop_nodes(show)
    os.rename(show.path('keys'), show.path('old-keys'))
    os.rename(show.path('new-keys'), show.path('keys'))
    for name in 'abc':
        show.start_node(name, '--adopt-ring')
    show.wait_ready(*'abc')
    need(not show.missing(saved), 'the history was not adopted')
    if control:
        show.start_agent()
        show.save_show(12, 0.5, 8, prefix='trial')
    stop_nodes(show)
    for name in 'abc':
        show.start_node(name)
    for name in 'abc':
        show.settle(name, 10)
    refused = [name for name, node in show.nodes.items() if node.poll() is not None]
    for name in refused:
        note(read(show.nodes[name].out[:-4] + '.err').decode().splitlines()[-1])
    if refused:
        return False, f'{len(refused)} of 3 nodes refuse to start after their one run with --adopt-ring'
    lost = show.missing(saved)
    return not lost, f'all nodes start, and {len(lost)} of {len(saved)} frames are missing'


limit(150)
main(check, namespace=True)
