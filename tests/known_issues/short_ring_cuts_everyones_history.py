#!/usr/bin/python3
"""When: Replaces nodes in turn while another node has a shorter ring.
Then: Older frames are not copied and are lost, though all say ready and safe.

One node of four has a short ring, as it has when its disk is too full for the ring to grow. The camera 'stage' is
not on that node, and its own nodes' rings never wrap. Its two nodes are drained or replaced in turn, waiting for
/readyz. Every acknowledged frame of it must still be there.

Control: the fourth ring is as long as the others.

Likely cause, when it was found: `Repair::round` (src/node/store/repair.cpp) takes the highest horizon of any member,
and `entries_within` then neither copies nor counts anything older, for any camera. The census that `/readyz`,
`drain`, `finish` and `single_copy_frames` rest on is the same count. So the cluster protects only its shortest
ring's history, though replays and stalled recorders use more.
"""
import time

from faultlib import Cluster, NODES, free_port, main, need, note
from storelib import Encoder, copies, replay, xxh3

MEMBERS = (*NODES, 'd')


def ranking(camera):
    return sorted(MEMBERS, key=lambda node: -xxh3(node.encode(), xxh3(camera.encode())))


def check(control):
    show = Cluster(ring_gb=0.7).up()
    show.address['d'] = f'127.0.0.1:{free_port()}'
    show.ring_gb = 0.7 if control else 0.3
    show.start_node('d', '--listen', show.address['d'])
    show.ring_gb = 0.7
    show.wait_ready(*MEMBERS)
    stage = next(name for number in range(99) if ranking(name := f'stage{number}')[-1] == 'd')
    other = next(name for number in range(99) if 'd' in ranking(name := f'other{number}')[:2])
    encoder = Encoder(
        show.path('agent.sock'), [stage, other], size=lambda camera, _: 2000 if camera == stage else 300000
    )
    encoder.wait_aligned()
    time.sleep(24)
    need(encoder.stop().wait_acked(10), 'the show was not saved')
    saved = {frame for frame in encoder.acked if frame[0] == stage}
    first = replay(show, [stage], saved, patience=2).fates(saved)
    note(f'copies on disk {copies(show, MEMBERS, saved)}; a replay gives {first}')
    for name in ranking(stage)[:2]:
        show.lose_disk(name)
        show.start_node(name)
        show.wait_ready(*MEMBERS)
        code, _ = show.run('finish', '--timeout', 10)
        note(
            f'{name} is replaced; all are ready; finish exits with {code}; copies on disk'
            f' {copies(show, MEMBERS, saved)}'
        )
    left = copies(show, MEMBERS, saved)
    return (
        min(left) >= 2,
        f'of {len(saved)} acknowledged frames, {left.get(0, 0)} are on no disk and {left.get(1, 0)} on one',
    )


main(check)
