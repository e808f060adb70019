#!/usr/bin/python3
"""When: A firewall drops UDP between the two seats that do not conduct.
Then: `check` says ready, but the conductor's failure takes the show off air.

`check` does not say that one node may fail, if the other two seats cannot hear each other.

A firewall drops UDP between the two seats that are not conducting. If `check` says that the show is ready, it must
stay on air when the conductor fails. Control: no firewall.

Likely cause, when it was found: "a majority is left" counts the seats that answer `check` itself
(src/apps/status/preshow.cpp). Seats call each other all the time (src/cluster/conductor/conductor.cpp,
`call_peers`), but a node's report does not say whose votes it hears. Only agents' and outputs' links are examined
(diagnosis.cpp, `diagnose_reach`).
"""
import subprocess
import time

import faultlib
from faultlib import main, need, note, wait_for
from oplib import Show, limit

WATCHED_S = 95


def check(control):
    show = Show().up()
    _, cameras = show.generate(4, 0.5, '--genlocked')
    live = show.watch_live(cameras, '--name', 'switcher')
    conductor = show.status()['conductor']
    one, other = (show.address[name].split(':')[1] for name in 'abc' if name != conductor)
    if not control:
        rules = (
            f'table inet wall {{ chain in {{ type filter hook input priority 0; udp sport {one} udp dport {other} drop;'
            f' udp sport {other} udp dport {one} drop; }}; }}'
        )
        need(subprocess.run([faultlib._find('nft'), rules]).returncode == 0, 'nft failed')
    time.sleep(20)
    if not wait_for(lambda: show.run('check')[0] == 0, 20):
        show.tell('check')
        need(not control, '`check` never passed')
        return True, '`check` refuses'
    need(show.status()['conductor'] == conductor, 'the conductor changed')
    show.kill(conductor)
    note(f'`check` passed, and the conductor {conductor} is killed')
    began, count, last_frame, dark = time.monotonic(), len(live.frames()), time.monotonic(), 0
    while time.monotonic() - began < WATCHED_S and dark < 15:
        time.sleep(0.5)
        if len(live.frames()) > count:
            count, last_frame = len(live.frames()), time.monotonic()
        dark = max(dark, time.monotonic() - last_frame)
    if dark > 2:
        return (
            False,
            (
                f'`check` said ready; {last_frame - began:.0f} s after one node failed, all {len(cameras)} cameras went'
                ' dark'
            ),
        )
    return True, f'on air for {WATCHED_S} s after the failure'


limit(220)
main(check, tools=('nft',), namespace=True)
