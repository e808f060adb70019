#!/usr/bin/python3
"""When: A firewall lets a machine's clock probes reach only the conductor.
Then: `check` says ready, but that node's failure takes the machine off air.

`check` does not say "Ready" for a capture machine whose clock probes reach only the node that conducts now.

A firewall drops UDP between the capture machine and the two other nodes, as when their rules open only TCP. If
`check` says that the show is ready, it must stay on air when the conductor fails. Control: no firewall.

Likely cause, when it was found: an agent reports only that its clock is certified, not which nodes answer its probes
(ClockReport; src/apps/status/preshow.cpp). `diagnose_reach` looks only at TCP links (diagnosis.cpp), and "one node
down" only counts nodes (preshow.cpp).
"""
import subprocess
import time

import faultlib
from faultlib import main, need, note, wait_for
from oplib import Show, limit


def check(control):
    show = Show()
    show.set('clock', 'probe_from', '127.0.0.9')  # only so that the firewall can tell the machine from the others
    show.up(agent=False)
    time.sleep(3)
    conductor = show.status()['conductor']
    if not control:
        ports = ', '.join(show.address[name].split(':')[1] for name in 'abc' if name != conductor)
        rules = (
            'table inet wall { chain in { type filter hook input priority 0; '
            f'ip saddr 127.0.0.9 udp dport {{ {ports} }} drop; }}; }}'
        )
        need(subprocess.run([faultlib._find('nft'), rules]).returncode == 0, 'nft failed')
    show.start_agent()
    _, cameras = show.generate(4, 0.2, '--genlocked')
    live = show.watch_live(cameras, '--name', 'switcher')
    time.sleep(15)
    if not wait_for(lambda: show.run('check')[0] == 0, 20):
        show.tell('check')
        need(not control, '`check` never passed')
        return True, '`check` refuses'
    need(show.status()['conductor'] == conductor, 'the conductor changed')
    show.kill(conductor)
    began, count, last_frame, dark = time.monotonic(), len(live.frames()), time.monotonic(), 0
    while time.monotonic() - began < 95 and dark < 15:
        time.sleep(0.5)
        if len(live.frames()) > count:
            count, last_frame = len(live.frames()), time.monotonic()
        dark = max(dark, time.monotonic() - last_frame)
    note(str(show.problems()))
    if dark > 2:
        return (
            False,
            (
                f'`check` said ready; {last_frame - began:.0f} s after one node failed, all of the machine\'s cameras'
                ' went dark'
            ),
        )
    return True, 'on air for 95 s after the failure'


limit(220)
main(check, tools=('nft',), namespace=True)
