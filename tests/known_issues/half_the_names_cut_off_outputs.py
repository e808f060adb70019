#!/usr/bin/env python3
"""When: Uses over 32,768 camera names, with any agent's key.
Then: An output that names an unknown camera loses all of its cameras.

A node takes 65,536 cameras. After 33,792 names have come and gone, outputs must still get the live ones.

An agent whose key covers only `old-*` sends 33 batches of 1,024 thin cameras, a second each, and stops. A switcher
has been watching four live cameras of another agent. It now adds a camera that has not started yet, and `serve` is
started on a live camera (it always asks for that camera's sound too). --control sends 28 batches.

Likely cause, when it was found: a reader may create a name only while the node knows under 32,768
(src/node/store/store.cpp), and written names count toward that. They are never forgotten, even when their frames are
overwritten (store.cpp). The refusal of one Subscribe closes the reader's whole link
(src/node/store/reader_session.cpp), at every node, and each new link subscribes again.
"""
import os
import time

import faultlib as F
import guardlib as G


def check(control):
    import framealign

    cluster = F.Cluster().up()
    key = cluster.path('old.key')
    F.need(
        cluster.run('key', 'issue', 'old', '--role', 'agent', '--cameras', 'old-*', '--output', key)[0] == 0, 'no key'
    )
    _, stage = cluster.generate(4, 0.2, '--genlocked', prefix='stage')
    cluster.test_picture('picture')

    def batch(number):
        path = cluster.path(f'{number}.sock')
        agent = cluster.start('agent', '--name', 'old', '--socket', path, '--key', key)
        F.need(F.wait_for(lambda: os.path.exists(path), 10, 0.05), 'no agent')
        encoder, _ = cluster.generate(
            1024, 0.001, '--fps', 1, '--duration-s', 1, '--socket', path, prefix=f'old-{number}'
        )
        F.need(F.exit_code(encoder, 40) == 0, 'a batch was not saved')
        agent.terminate()
        F.exit_code(agent, 10)

    batches = list(range(28 if control else 33))
    for first in range(0, len(batches), 3):
        F.together(*(lambda number=number: batch(number) for number in batches[first:first + 3]))
    F.note(f'{1024 * len(batches)} names have come and gone')
    cluster.watch_live([*stage, 'picture']).stop()
    switcher = framealign.Subscriber(stage, name='switcher', settings=cluster.settings)

    def take(seconds):
        end, frames = time.monotonic() + seconds, 0
        while time.monotonic() < end:
            if group := switcher.next(0.1):
                frames += len(group.frames)
        F.note(f'{frames} frames in {seconds} s; its problem: {switcher.problem()!r}')
        return frames

    take(4)
    F.need(take(5) > 900, 'the switcher did not play even before it added a camera')
    switcher.add_camera('stage-4')
    serve = cluster.start('serve', 'picture', '--to', '-')
    take(3)
    frames = take(10)
    switcher.close()
    served = len(F.read(serve.out))
    return (
        frames > 1800 and served > 200_000,
        (
            f'after adding a camera the switcher got {frames} of 2400 frames of its live ones, and serve sent'
            f' {served} bytes'
        ),
    )


G.private_network()
F.LIMIT_S = 300
F.main(check, tools=('ffmpeg',))
