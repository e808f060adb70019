#!/usr/bin/python3
"""Status says that a recorder "has given way to live outputs", in a cluster that has none and whose nodes are idle.

The recorder's own link carries half of its camera. The operator is told to "close outputs or add a node, and it will
catch up", which cannot help, and `framealign_output_yielding` is 1. Each problem's line should have its cause.

Likely cause: SendScheduler::Flow takes any refusal by wire_takes() for having yielded, even when the estimate of the
wire comes from that one flow's own narrow path and no other flow is waiting.
In the control the link is not limited.
"""
import subprocess
import time

import faultlib
from faultlib import FFMPEG, PLAIN_TS, Network, _find, need, note, spawn
from oplib import Show


def check(control):
    network = Network('truck')
    network.address.update(dict.fromkeys('abc', network.address['here']))
    show = Show(network=network, ring_gb=0.5).up()
    noise = '-f lavfi -i testsrc2=s=320x180:r=30,noise=alls=99:allf=t -t 2 -c:v libx264 -preset ultrafast -g 30'
    subprocess.run([*FFMPEG, *noise.split(), *'-b:v 8M -maxrate 8M -bufsize 1M'.split(), show.path('noise.mp4')])
    if not control:
        shape = 'qdisc add dev port1 root tbf rate 4mbit burst 16kb latency 30ms'
        need(subprocess.run([_find('tc'), *shape.split()]).returncode == 0, 'tc failed')
    show.start('record', 'stage', '--to', 'iso', '--name', 'iso', on='truck')
    encoder = spawn(
        [*FFMPEG, '-re', '-stream_loop', -1, '-i', show.path('noise.mp4'), '-c', 'copy', *PLAIN_TS, '-'],
        stdout=subprocess.PIPE,
    )
    show.start('ingest', 'stage', '--declared-delay-ms', 50, '--free-running', stdin=encoder.stdout)
    time.sleep(20)
    looks = [show.status() for _ in range(50)]
    outputs = [output for look in looks for output in look['outputs']]
    need(len(outputs) == len(looks), 'the recorder is not the only output')
    need(control or outputs[-1]['behind_ms'] > 7000, 'the recorder kept up')
    note(f'status: {show.problems()}')
    blamed = sum(any(problem['cause'] == 'recorder_yielded' for problem in look['problems']) for look in looks)
    return blamed == 0, f'{blamed} of {len(looks)} looks said that the only output had given way to others'


faultlib.main(check, tools=('ffmpeg', 'tc'), namespace=True, seconds=120)
