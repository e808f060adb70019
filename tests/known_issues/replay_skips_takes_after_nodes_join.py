#!/usr/bin/python3
"""When: Adds three nodes, and replays while they fill.
Then: A camera's earlier takes are left out, with false reasons.

Three nodes are added to three, as the manual says, and nothing fails. A replay, and a recorder that goes on from its
cursor, must still get every saved frame.

The new nodes' links carry 40 Mbps, so that copying this small history takes half a minute, as a real one takes
minutes. Control: only two nodes are added.

Likely cause, when it was found: `GiveUpPolicy::judge_answers` (src/playout/barrier/give_up_policy.cpp) gives up on
`heard_enough` alone, without `everyone_is_asked`. That is true once the three candidates answer, even if all three
say `catching_up`. `Feeds::newcomers_for` looks further down the ranking for only 3 s after a join.
"""
import subprocess
import time

from faultlib import Cluster, NODES, Network, _find, exit_code, main, need, note, wait_for
from storelib import Audit, Encoder, replay, xxh3


def ranking(camera):
    return sorted('abcdef', key=lambda node: -xxh3(node.encode(), xxh3(camera.encode())))


def check(control):
    added = 'de' if control else 'def'
    network = Network('d', 'e', 'f')
    network.address.update(dict.fromkeys(NODES, network.address['here']))
    for port in (1, 2, 3):
        need(
            subprocess.run(
                [_find('tc'), *f'qdisc add dev port{port} root tbf rate 40mbit burst 64k latency 5ms'.split()]
            ).returncode
            == 0,
            'no tbf',
        )
    show = Cluster(network=network, ring_gb=0.5).up()
    # One name in twenty prefers the three new nodes.
    cameras = [next(name for number in range(999) if set(ranking(name := f'stage{number}')[:3]) == set('def'))]
    cursor = show.path('cursor')
    before = show.watch(cameras, '--complete', '--cursor', cursor, '--heartbeats')
    need(wait_for(before.groups, 15), 'the recorder did not start')
    before.stop()

    take = Encoder(show.path('agent.sock'), cameras).wait_aligned()
    time.sleep(3)
    need(take.stop().wait_acked(10), 'the take was not saved')
    saved = set(take.acked)
    bulk, _ = show.generate(20, 16, '--duration-s', 6, prefix='other')
    need(exit_code(bulk, 25) == 0, 'the rest of the show was not saved')
    saved = set(replay(show, cameras, saved, patience=2).released)
    need(len(saved) > 150, f'before the join, a replay gave only {len(saved)} frames')

    for name in added:
        show.address[name] = f'{network.address[name]}:7400'
        show.start_node(name, '--listen', show.address[name])
    later = Encoder(show.path('agent.sock'), cameras)  # the camera's next take
    time.sleep(5)
    note(f"nodes: {[(node['name'], node['state']) for node in show.status()['nodes']]}")
    outputs = {'replay': show.rewind(cameras), 'recorder': show.watch([], '--complete', '--cursor', cursor)}
    need(wait_for(lambda: all(map(show.ready, added)), 45), 'the new nodes did not become ready')
    note('the new nodes are ready')
    later.stop()
    time.sleep(6)
    fates = {name: Audit(output.stop().groups()).fates(saved) for name, output in outputs.items()}
    note(fates)
    need(
        replay(show, cameras, saved, patience=3).fates(saved) == {'released': len(saved)},
        'a later replay lacks frames too',
    )
    return (
        all(set(fate) == {'released'} for fate in fates.values()),
        f'of {len(saved)} saved frames, which a later replay gives: {fates}',
    )


main(check, tools=['tc'], namespace=True, seconds=130)
