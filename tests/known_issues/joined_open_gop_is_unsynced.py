#!/usr/bin/python3
"""When: `ingest --declared-delay-ms` joins a UDP stream of H.264 with open GOPs and a fixed pattern of B-frames.
Then: The camera is `unsynced` for 10 s after its first keyframe, and the log blames the encoder's frame rate.

In the control the GOPs are closed.
"""
import shlex
import socket
import subprocess
import time

import faultlib
import medialib as m
from faultlib import need


def check(control):
    cluster = faultlib.Cluster().up()
    stream = subprocess.check_output(shlex.split(
        f'{m.FFMPEG} -f lavfi -i testsrc2=s=160x90:r=30:d=16 -c:v libx264 -preset veryfast -b:v 200k -g 32 '
        f'-x264-params scenecut=0:b-adapt=0:open-gop={int(not control)} {m.TS} -'))
    port = faultlib.free_port()
    cluster.start('ingest', 'crane', '--from', f'udp://127.0.0.1:{port}', '--declared-delay-ms', 100, '--free-running')
    watch = cluster.watch(['crane'])
    time.sleep(4)
    starts = [at for at in range(0, len(stream), 188) if stream[at + 1:at + 3] == b'\x41\0'][10:]
    out, began = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.time()
    for number, (start, end) in enumerate(zip(starts, [*starts[1:], len(stream)])):
        time.sleep(max(began + number / 30 - time.time(), 0))
        for at in range(start, end, 1316):
            out.sendto(stream[at:min(at + 1316, end)], ('127.0.0.1', port))
    first = need(watch.frames(), 'it was never live')[0]['seq']
    return first < 90, f'the first live frame was number {first} of its run'


faultlib.main(check, tools=('ffmpeg',), namespace=True)
