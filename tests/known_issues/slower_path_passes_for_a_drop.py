#!/usr/bin/python3
"""When: Uses a declared delay on a path that slows by whole periods for over 10 s.
Then: Times that are wrong by that much pass as aligned.

A stream of 30 fps whose stamps count frames comes 100 ms later from its sixth second on. In the control it is 110 ms.

Likely cause, when it was found: a camera that drops three frames sends just the same (`Twins.*` in tests/media).
"""
import shlex
import subprocess
import time

import faultlib
import medialib as m
from faultlib import need


def check(control):
    cluster = faultlib.Cluster().up()
    stream = subprocess.check_output(shlex.split(
        f'{m.FFMPEG} -f lavfi -i testsrc2=s=64x36:r=30:d=24 -c:v libx264 -tune zerolatency -g 30 {m.TS} -'))
    ingest = cluster.start('ingest', 'stage', '--declared-delay-ms', 50, '--free-running', stdin=subprocess.PIPE)
    watch = cluster.watch(['stage'])
    time.sleep(4)
    began, number = time.time(), -1
    for packet in (stream[at:at + 188] for at in range(0, len(stream), 188)):
        if packet[1:3] == b'\x41\0':
            number += 1
            step = 0 if number < 180 else 0.11 if control else 0.1
            ingest.stdin.flush()
            time.sleep(max(began + number / 30 + step - time.time(), 0))
        ingest.stdin.write(packet)
    frames = need(watch.frames(), 'it was never live')
    origins = [frame['capture_ns'] / 1e6 - frame['seq'] * 1000 / 30 for frame in frames]
    spread = max(origins) - min(origins)
    return spread < 8.3, f'aligned frames are up to {spread:.0f} ms wrong'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
