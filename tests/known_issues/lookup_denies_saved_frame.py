#!/usr/bin/env python3
"""When: Has 16 Lookups of 30 MiB frames open at a gateway.
Then: Saved frames are said not to be held.

A client may have 16 Lookups open, and a frame may have 30 MiB. A gateway must not then say that a saved frame is not
held.

A camera sends one frame of 30 MiB, which is acknowledged. A plain client looks it up 16 times at once, up to three
times over. --control asks 4 times at once.

Likely cause, when it was found: the answers pass the 192 MiB at which a node closes a link
(src/cluster/links/sessions.cpp). The gateway never asks that node again (src/playout/barrier/frame_finder.cpp), and
after 5 s it sends "some did not answer" as `held` = false (src/playout/gateway/client_session.cpp).
"""
import os
import struct
import time

import faultlib as F
import guardlib as G


def check(control):
    import framealign

    cluster = F.Cluster(ring_gb=0.5).up()
    cluster.start('gateway', '--listen', 'unix:' + cluster.path('gateway.sock'))
    recorder = cluster.watch(['still'], '--complete')
    publisher = framealign.Publisher(settings=cluster.settings)
    camera, large, began = publisher.open_camera('still', 10), os.urandom(30 << 20), framealign.now_ns()
    for number in range(130):
        time.sleep(max(0, (began + number * 10**8 - framealign.now_ns()) / 1e9))
        camera.anchor(number * 9000, began + number * 10**8)
        camera.send(large if number == 100 else b'small', number * 9000, key=True)
    F.need(publisher.finish(15), 'the frames were not saved')
    frame = F.need(
        F.wait_for(lambda: [each for each in recorder.frames() if each['bytes'] == len(large)], 10), 'no large frame'
    )[0]

    count, held, denied = 4 if control else 16, 0, 0
    for _ in range(3):
        link = G.Link(cluster.path('gateway.sock')).send(
            G.hello(4, 'desk'),
            G.watch([]),
            *(
                G.message(
                    G.LOOKUP,
                    struct.pack('<Q', ticket) + G.text('still') + struct.pack('<QQ', int(frame['run']), frame['seq']),
                )
                for ticket in range(count)
            ),
        )
        answers, end = [], time.monotonic() + 15
        while len(answers) < count and not link.closed and time.monotonic() < end:
            answers += [body[8] for kind, body, _ in link.receive(1) if kind == G.FOUND]
        link.close()
        held, denied = held + sum(answers), denied + answers.count(0)
    F.need(held + denied, 'no Lookup was answered')
    return (
        held == 3 * count,
        (
            f'of {3 * count} Lookups of a saved frame, {held} got it, {denied} were told that it is not held, and the'
            ' rest got no answer'
        ),
    )


G.private_network()
F.main(check)
