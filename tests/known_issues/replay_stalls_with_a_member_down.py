#!/usr/bin/python3
"""When: Replays from before the history with one node down and one new.
Then: No frame and no gap comes.

A replay that starts before the history gives the saved frames, while one of four nodes stays down and another is
new.

A fourth node joins, and node c dies for good. A show is saved on the other three. The fourth is then replaced by an
empty one. Every frame is on a or b, so a replay from before the show must give them all within 30 s. Control: the
replay starts 2 s into the show, and must give every frame from its next keyframes on.

Likely cause, when it was found: with one member missing and one catching up, `heard_enough` is false
(src/playout/barrier/give_up_policy.cpp), so it waits for earlier runs that may be on the absent node. The two nodes
that ran all along could say that no such run was ever theirs to see. If doubt remains, the wait must not cost the
frames that are there.
"""
import time

from faultlib import Cluster, free_port, identity, main, need, note, wait_for
from storelib import Encoder, copies


def check(control):
    show = Cluster().up()
    show.address['d'] = f'127.0.0.1:{free_port()}'
    show.start_node('d', '--listen', show.address['d'])
    show.wait_ready('d')
    show.kill('c')
    time.sleep(6)
    cameras = [f'cam{number}' for number in range(12)]
    encoder = Encoder(show.path('agent.sock'), cameras).wait_aligned()
    began = time.time()
    time.sleep(10)
    need(encoder.stop().wait_acked(10), 'the show was not acknowledged')
    saved = set(encoder.acked)
    show.lose_disk('d')
    show.start_node('d', '--listen', show.address['d'])
    time.sleep(8)
    held = copies(show, 'ab', saved)
    note(f'{len(saved)} frames are saved; by copies on a and b: {held}')
    need(not held.get(0), 'some frames are on neither disk')

    watch = show.watch(cameras, '--rewind', round(time.time() - began) + (-2 if control else 40))
    # The control starts in mid-show, so it is owed each camera's last 6 s.
    last = {camera: max(frame[2] for frame in saved if frame[0] == camera) for camera in cameras}
    owed = {frame for frame in saved if not control or frame[2] > last[frame[0]] - 6 * 60}

    def lacking():
        return owed - {(camera, int(run), seq) for camera, run, seq, _ in map(identity, watch.frames())}

    wait_for(lambda: not lacking(), 30, 1)
    return not lacking(), f'after 30 s a replay lacks {len(lacking())} of {len(owed)} saved frames'


main(check, namespace=True, seconds=130)
