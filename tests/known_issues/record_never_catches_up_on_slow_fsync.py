#!/usr/bin/python3
"""When: Records 40 cameras to a disk whose fsync takes 40 ms.
Then: `record` falls ever further behind, until the history runs out.

One `record` has 40 thin cameras, 2 Mbps in all, on a disk whose every fsync takes 40 ms (strace delays them).

Such a disk has time to spare, so the recording should stay some seconds behind and have everything. The control's
takes 5 ms.

Likely cause, when it was found: src/media/out/record.cpp makes a checkpoint for each second of the show's time, also
while it is behind, and lines 223-225 and 28 open, write and fsync each camera's file in turn, on the thread that
reads the frames. So a second of the show always costs (cameras + 1) fsyncs, and being behind never makes the writes
larger.
"""
import contextlib
import os
import shlex
import socket
import subprocess
import threading
import time

import faultlib
from faultlib import need, spawn
from medialib import encoder_command, pictures, wait_aligned

CAMERAS, SECONDS = 40, 60


def check(control):
    cluster = faultlib.Cluster().up()
    names, ports = [f'cam-{index}' for index in range(CAMERAS)], [faultlib.free_port() for _ in range(CAMERAS)]
    for name, port in zip(names, ports):
        cluster.start('ingest', name, '--from', f'udp://127.0.0.1:{port}', '--free-running')
    time.sleep(2)
    encoder = spawn(
        shlex.split(encoder_command(rate='10', size='64x36').replace('200k', '50k')), stdout=subprocess.PIPE
    )

    def fan_out():
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as out:
            while data := os.read(encoder.stdout.fileno(), 7 * 188):
                for port in ports:
                    out.sendto(data, ('127.0.0.1', port))

    threading.Thread(target=fan_out, daemon=True).start()
    wait_aligned(cluster, *names)
    take = cluster.path('take')
    spawn(
        [
            'strace',
            '-D',
            '--seccomp-bpf',
            '-f',
            '-o',
            os.devnull,
            '-e',
            'trace=fsync,fdatasync',
            '-e',
            f'inject=fsync,fdatasync:delay_exit={5000 if control else 40000}',
            faultlib.PROGRAM,
            'record',
            *names,
            '--to',
            take,
        ],
        env=cluster._env,
    )
    began, behind = time.time(), []
    for _ in range(3):
        time.sleep(SECONDS / 3)
        length = need(pictures(take + '/cam-0.mp4'), 'nothing was recorded')[-1][0]
        behind.append(round(time.time() - began - length, 1))
    return (
        behind[-1] < behind[0] + 5,
        f'the files are this many seconds behind the show, after 20, 40 and 60 s: {behind}',
    )


faultlib.LIMIT_S = 130
faultlib.main(check, tools=('ffmpeg', 'strace'), namespace=True)
