#!/usr/bin/python3
"""When: A gateway's recorder runs over 1.5 s behind its live client.
Then: Their shared cameras cross the network twice.

A live client and a recorder want one camera from a gateway, so it must cross the network once.

The recorder also has a camera of 0.2 fps. Control: that one has 30 fps.

Likely cause, when it was found: SharedCamera keeps a frame for only kSharedFrameLife, 1.5 s
(src/playout/gateway/shared_camera.cpp), and the recorder waits for its slowest camera. By reading, one encoder that
buffers 2 s, or an absent camera (4.5 s), makes all of that recorder's cameras cross twice.
"""
import time

from clientlib import Cameras, Plain, READY, start_cluster, steady
from faultlib import Network, main, need, read, together


def check(control):
    show = start_cluster(network=Network('a', 'b', 'c', 'out'))
    path = show.path('gateway.sock')
    gateway = show.start('gateway', '--listen', f'unix:{path}', '--name', 'gateway', on='out')
    Cameras(
        steady('stage', 30, size=40_000, genlocked=True),
        steady('slides', 30 if control else '1/5', gop=1, genlocked=True),
    )
    time.sleep(9)

    def received():
        return next(
            int(line.split()[1])
            for line in read(f'/proc/{gateway.pid}/net/dev').decode().splitlines()
            if 'eth0' in line
        )

    def client(cameras, complete):
        link, end, size = Plain(path).watch(cameras, complete=complete), time.time() + 30, 0
        link.send(READY * 8)
        while time.time() < end:
            if group := link.next(1):
                link.send(READY)
                size += sum(len(frame.data) for frame in group.frames)
        return size

    before = received()
    live, recorder = together(lambda: client(['stage'], False), lambda: client(['stage', 'slides'], True))
    need(min(live, recorder) > 20e6, 'too little came')
    times = (received() - before) / max(live, recorder)
    return times < 1.25, f'the camera crossed the network {times:.2f} times'


main(check, namespace=True)
