#!/usr/bin/python3
"""When: A firewall lets an output's clock probes reach only the conductor.
Then: `check` finds no fault with the output, but after that node's failure the output has no clock.

Control: there is no firewall.

Cause: an output probes only one node, and its report says nothing of its clock.
"""
import subprocess
import time

import faultlib
from faultlib import Network, Watch, main, need, wait_for
from oplib import Show, log_of


def check(control):
    network = Network('truck')
    network.address.update(dict.fromkeys('abc', network.address['here']))
    show = Show(network=network).up()
    time.sleep(3)
    conductor = show.status()['conductor']
    if not control:
        ports = ', '.join(show.address[name].split(':')[1] for name in 'abc' if name != conductor)
        rule = f'ip saddr {network.address["truck"]} udp dport {{ {ports} }} drop'
        table = f'table inet wall {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}'
        need(subprocess.run([faultlib._find('nft'), table]).returncode == 0, 'nft failed')
    _, cameras = show.generate(2, 0.2)
    process = show.start('watch', *cameras, '--json', '--name', 'switcher', on='truck')
    need(wait_for(Watch(process, process.out).frames, 30), 'the output did not go live')
    time.sleep(10)
    passes = 'ok    outputs' in show.run('check')[1]
    need(show.status()['conductor'] == conductor, 'the conductor changed')
    show.kill(conductor)
    lost = bool(wait_for(lambda: 'no node answers clock probes' in str(log_of(process)), 90, 1))
    return not (passes and lost), f'`check` passed the output: {passes}; it lost its clock: {lost}'


main(check, tools=('nft',), namespace=True, seconds=170)
