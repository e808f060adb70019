#!/usr/bin/python3
"""When: An output's ample link is out for 1 to 2 s.
Then: Cameras are `shed`, for up to 3 s after it is back.

What four live outputs send is lost for 1 to 2.3 s, several times. Their links have a thousand times the room that
their cameras need, so no gap may say `shed`.

Control: no outage.

Likely cause, when it was found: the stores' queues grow while their packets go unacknowledged.
`Shedding::measure_links` (src/playout/barrier/shedding.cpp) takes that wait for a shortage, and excuses it only for
12 round trips after a link stood still, which on a LAN is about nothing, while TCP's backed-off resends take up to
seconds.
"""
import collections
import time

from faultlib import Cluster, NODES, Network, Watch, _ip, main, need, wait_for

TRUCKS = [f'truck{number}' for number in range(4)]


def check(control):
    network = Network(*TRUCKS)
    network.address.update(dict.fromkeys(NODES, network.address['here']))
    show = Cluster(network=network).up()
    _, cameras = show.generate(8, 0.5, '--genlocked')
    outputs = [Watch(process := show.start('watch', *cameras, '--json', on=truck), process.out) for truck in TRUCKS]
    need(
        wait_for(lambda: all(output.cameras() >= set(cameras) for output in outputs), 25), 'the cameras did not go live'
    )
    for seconds in (1, 1.4, 1.7, 2, 2.1, 2.3):
        for truck in TRUCKS * (not control):
            _ip(
                network.prefix[truck],
                f"neigh replace {network.address['here']} lladdr 02:00:00:00:00:ff nud permanent dev eth0",
            )
        time.sleep(seconds)
        for truck in TRUCKS * (not control):
            _ip(network.prefix[truck], f"neigh del {network.address['here']} dev eth0")
        time.sleep(6)
    reasons = collections.Counter()
    for gap in (gap for output in outputs for group in output.groups() for gap in group.get('gaps', ())):
        reasons[gap['reason']] += int(gap.get('last_seq') or gap['first_seq']) - int(gap['first_seq']) + 1
    return not reasons['shed'], f'frames in gaps: {dict(reasons)}'


main(check, namespace=True)
