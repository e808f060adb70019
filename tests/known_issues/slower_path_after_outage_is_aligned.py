#!/usr/bin/python3
"""When: The path of a camera with a declared delay is out for 9 s, and comes back 110 ms slower.
Then: Its frames are aligned, with times that are 110 ms wrong. The encoder has not restarted.

In the control the outage lasts 2 s. With EARLY=1 there is no outage, and the path slows in the stream's second second
(in the control, its sixth).
"""
import os
import shlex
import socket
import subprocess
import time

import faultlib
import medialib as m
from faultlib import need


def play(extra_delay, seconds):
    """Sends 30 fps over UDP. extra_delay(t) is the path's, or None if that frame is lost. Returns the live frames."""
    cluster = faultlib.Cluster().up()
    stream = subprocess.check_output(shlex.split(
        f'{m.FFMPEG} -f lavfi -i testsrc2=s=64x36:r=30:d={seconds} -c:v libx264 -tune zerolatency -g 30 {m.TS} -'))
    port = faultlib.free_port()
    cluster.start('ingest', 'crane', '--from', f'udp://127.0.0.1:{port}', '--declared-delay-ms', 50, '--free-running')
    watch = cluster.watch(['crane'])
    time.sleep(4)
    starts = [at for at in range(0, len(stream), 188) if stream[at + 1:at + 3] == b'\x41\0']
    out, began = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.time()
    for number, (start, end) in enumerate(zip([0, *starts[1:]], [*starts[1:], len(stream)])):
        if (extra := extra_delay(number / 30)) is not None:
            time.sleep(max(began + number / 30 + extra - time.time(), 0))
            for at in range(start, end, 1316):
                out.sendto(stream[at:min(at + 1316, end)], ('127.0.0.1', port))
    time.sleep(1.5)
    frames = need(watch.frames(), 'it was never live')
    origin = frames[0]['capture_ns'] / 1e9 - frames[0]['seq'] / 30
    return [frame['capture_ns'] / 1e9 - origin for frame in frames]


def check(control):
    if os.environ.get('EARLY'):
        times = play(lambda t: 0.11 if t >= (6 if control else 1.8) else 0, 24)
    else:
        times = play(lambda t: 0 if t < 6 else None if t < (8 if control else 15) else 0.11, 24)
    wrong = [t for t in times if abs((t + 1 / 60) % (1 / 30) - 1 / 60) > 0.006]
    return not wrong, f'{len(wrong)} aligned frames are off the camera\'s grid; live at {m.spans(times, 0)}'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
